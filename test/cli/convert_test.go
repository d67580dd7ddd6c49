package cli

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/hybrid/swap"
	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/testkit"
)

// lastWithBoundaries is the last release that could part a hybrid table by time.
const lastWithBoundaries = "f8c79249"

// hours is a segment with a row for each hour.
func hours(table string, from, to int64) client.Segment {
	return client.Segment{Table: table, Name: fmt.Sprint(from, "-", to), Start: new(from * hour), End: new(to * hour), Rows: to - from, Replicas: []string{server(0)}}
}

func replacing(name string, pieces ...client.Segment) client.Op {
	op := client.Op{Op: client.OpReplace, Segment: client.Segment{Table: pieces[0].Table}, Drop: []string{name}}
	for _, piece := range pieces {
		piece.Table = ""
		op.Add = append(op.Add, piece)
	}
	return op
}

func stream(name string) client.Segment {
	return client.Segment{Table: "live", Name: name, Growing: true, Replicas: []string{server(0)}}
}

// partedAt48 runs that release, with the table "sales". Each half has a segment across the boundary, and one that is not read.
func partedAt48(t *testing.T) (*cluster.Cluster, shell) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Binary: clustertest.Release(t, lastWithBoundaries), Stores: 1, Routers: 1, Servers: 1})
	var ops []client.Op
	for _, s := range []client.Segment{
		hours("history", 0, 24), hours("history", 24, 50), hours("history", 50, 72), hours("live", 24, 40), hours("live", 40, 60), stream("g0"),
	} {
		ops = append(ops, client.Op{Op: client.OpAdd, Segment: s})
	}
	clustertest.Apply(t, c, append(ops,
		client.Op{Op: client.OpTable, Segment: client.Segment{Table: "live"}, Settings: map[string]string{"retention": "1d"}},
		client.Op{Op: client.OpTable, Segment: client.Segment{Table: "sales"}, Settings: map[string]string{
			"history_table": "history", "live_table": "live", "handover": "time", "boundary": fmt.Sprint(48 * hour),
		}})...)
	clustertest.Settle(t, c)
	return c, in(t, c.Dir())
}

func runThisBuild(t *testing.T, c *cluster.Cluster, nodes ...string) {
	for _, name := range nodes {
		n := c.Node(name)
		must(t, n.Terminate(t.Context()))
		n.Configure(func(o *cluster.NodeOptions) { o.Binary = clustertest.Binary(t) })
		must(t, n.Start())
		clustertest.Settle(t, c)
	}
}

// reads returns the segments that a query of all of a table reads.
func (s shell) reads(table string) []string {
	route := ask[client.Answer](s, "query", table, "--plan", "--min-version", s.version())
	names := route.Plan[server(0)]
	for _, half := range route.Halves {
		names = append(names, half.Plan[server(0)]...)
	}
	slices.Sort(names)
	return names
}

// convertAt48 does what the refusals say, and wants each hour read from one segment.
func convertAt48(t *testing.T, c *cluster.Cluster, sh shell) {
	_, said, _ := sh.try("table", "convert", "sales")
	contains(t, said, `"40-60" of "live" runs`, `"24-50" of "history" runs`, `"g0" of "live" is growing`)
	clustertest.Apply(t, c, replacing("g0", hours("live", 60, 80), stream("g1")))
	clustertest.Apply(t, c, replacing("40-60", hours("live", 40, 48), hours("live", 48, 60)))
	clustertest.Apply(t, c, replacing("24-50", hours("history", 24, 48), hours("history", 48, 50)))
	sh.fails("give no earlier time", "table", "convert", "sales", "--keep=g1", fmt.Sprint("--at=", 24*hour))

	// What comes between its read and its commit would not have been set aside.
	for _, rival := range []client.Segment{hours("live", 30, 31), hours("history", 72, 73)} {
		draft := testkit.Must(swap.Conversion{Terms: swap.Terms{Table: "sales", Keep: []string{"g1"}}}.Change(t.Context(), c.Store()))
		clustertest.Apply(t, c, client.Op{Op: client.OpAdd, Segment: rival})
		if _, err := c.Store().Apply(t.Context(), draft.Change); !strings.Contains(fmt.Sprint(err), rival.Name) {
			t.Fatalf("after the add of %s, got %v", rival.Name, err)
		}
	}

	unconverted := testkit.Must(c.Store().CurrentCluster(t.Context())).Version
	report := ask[struct {
		Aside []struct{ Table, Of string }
	}](sh, "table", "convert", "sales", "--keep=g1")
	if len(report.Aside) != 2 {
		t.Fatalf("got %+v", report)
	}
	// The history may have read a file that was written before, and that the boundary would have hidden.
	late := client.Change{IfVersion: &unconverted, Ops: []client.Op{{Op: client.OpAdd, Segment: hours("live", 2, 3)}}}
	if _, err := c.Store().Apply(t.Context(), late); !strings.Contains(fmt.Sprint(err), "rebuilt that time") {
		t.Errorf("a late file got %v", err)
	}
	for table, want := range map[string]string{
		"sales": "[0-24 24-48 48-60 60-80 g1]", report.Aside[0].Table: "[48-50 50-72 72-73]", report.Aside[1].Table: "[24-40 30-31 40-48]",
	} {
		if got := fmt.Sprint(sh.reads(table)); got != want {
			t.Errorf("%s reads %s, want %s", table, got, want)
		}
	}
	for _, table := range ask[client.Cluster](sh, "table", "list").Tables {
		if table.Settings["retention"]+table.Settings["boundary"] != "" {
			t.Errorf("got %+v", table)
		}
	}
}

func TestATableWithABoundaryAnswersAsBeforeUntilItIsConvertedAndBarsTheFinish(t *testing.T) {
	c, sh := partedAt48(t)
	plan := func() string {
		return string(ask[struct{ Halves json.RawMessage }](sh, "query", "sales", "--plan").Halves)
	}
	before := plan()
	sh.fails("runs an earlier release", "table", "convert", "sales", "--keep=g0", "--keep=40-60", "--keep=24-50")
	runThisBuild(t, c, "store:0", "router:0", "server:0")
	if after := plan(); after != before {
		t.Errorf("the last release planned %s, and this one %s", before, after)
	}
	across, after := ask[client.Answer](sh, "query", "sales"), testkit.Must(c.Router(0).Query(t.Context(), client.Query{Table: "sales", Start: new(int64(48 * hour))}))
	if across.Progress != 0 || across.Halves[1].Progress == 0 || after.Progress == 0 {
		t.Errorf("across the boundary, got %+v, and from it on %+v", across, after)
	}
	if across.Boundary == nil || *across.Boundary != 48*hour {
		t.Errorf("the answer does not name the boundary: %+v", across)
	}
	sh.fails(`table "sales" is not ready`, "upgrade", "finish", "--accept", "table")
	convertAt48(t, c, sh)
	clustertest.FinishUpgrade(t, c)
}

func TestATableWithABoundaryRefusesQueriesAfterARestoreUntilItIsConverted(t *testing.T) {
	c, sh := partedAt48(t)
	saved := filepath.Join(t.TempDir(), "backup")
	runThisBuild(t, c, "router:0", "server:0")
	sh.run("backup", saved)
	head := sh.version()
	store := c.Node("store:0")
	store.Kill()
	must(t, store.Wipe())
	shell{t: t}.run("restore", saved, "--dir="+store.Dir, "--name="+store.Name, "--above="+head, "--routers="+c.Node("router:0").URL)
	store.Configure(func(o *cluster.NodeOptions) { o.Binary = clustertest.Binary(t) })
	must(t, store.Start())
	clustertest.Settle(t, c)
	sh.fails("table convert", "query", "sales")
	sh.answers(3, "history")
	sh.answers(3, "live")
	convertAt48(t, c, sh)
}

func TestAConversionAtALaterTimeNeedsNoCutAtTheBoundary(t *testing.T) {
	c, sh := partedAt48(t)
	runThisBuild(t, c, "store:0", "router:0", "server:0")
	sh.run("table", "convert", "sales", fmt.Sprint("--at=", 72*hour), "--keep=g0")
	if got := fmt.Sprint(sh.reads("sales")); got != "[0-24 24-50 50-72 g0]" {
		t.Errorf("it reads %s", got)
	}
}
