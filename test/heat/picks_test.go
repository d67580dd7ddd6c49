package heat

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
)

// fleet is eight servers and a table "t". The first six are in tier hot and three zones, and the others in tier cold.
type fleet struct {
	*cluster.Cluster
	t *testing.T
}

func server(i int) string { return fmt.Sprintf("server-%03d", i) }

// segment makes one that starts at n, in a partition, on some servers or none.
func segment(partition int32, n int64, servers ...int) client.Segment {
	s := client.Segment{Table: "t", Name: fmt.Sprint("p", partition, "-", n), Start: &n, End: new(n + 1), Partition: &partition, Rows: 1}
	for _, i := range servers {
		s.Replicas = append(s.Replicas, server(i))
	}
	return s
}

func set(settings map[string]string) client.Op {
	return client.Op{Op: client.OpTable, Segment: client.Segment{Table: "t"}, Settings: settings}
}

func startFleet(t *testing.T, settings map[string]string, segments ...client.Segment) fleet {
	t.Parallel()
	f := fleet{clustertest.Start(t, clustertest.Options{Stores: 1, Routers: 1, Servers: 8}), t}
	var ops []client.Op
	for i := range 8 {
		ops = append(ops, client.Op{Op: client.OpServer, Server: server(i), Zone: new(fmt.Sprint("z", i%3)), Tier: new([]string{"hot", "cold"}[i/6])})
	}
	for _, s := range segments {
		ops = append(ops, client.Op{Op: client.OpAdd, Segment: s})
	}
	f.apply(append(ops, set(settings))...)
	return f
}

func (f fleet) apply(ops ...client.Op) { f.t.Helper(); clustertest.Apply(f.t, f.Cluster, ops...) }

func (f fleet) refuses(status int, words string, op client.Op) {
	f.t.Helper()
	_, err := f.Store().Apply(f.t.Context(), client.Change{Ops: []client.Op{op}})
	if no, ok := errors.AsType[*client.Error](err); !ok || no.StatusCode != status || !strings.Contains(no.Message, words) {
		f.t.Errorf("got %v, want %d with %q", err, status, words)
	}
}

// placed returns each segment's online servers, as in "0 3", and fails if any is offline.
func (f fleet) placed() map[string]string {
	stream, err := f.Store().Placement(f.t.Context(), nil)
	clustertest.Must(f.t, err)
	defer stream.Close()
	all := map[string]string{}
	for s, err := range stream.All() {
		clustertest.Must(f.t, err)
		all[s.Name] = strings.ReplaceAll(strings.Join(s.Replicas, " "), "server-00", "")
		if len(s.Offline) > 0 {
			f.t.Errorf("%s is offline on %s", s.Name, s.Offline)
		}
	}
	return all
}

func (f fleet) has(want map[string]string) {
	f.t.Helper()
	all := f.placed()
	for name, servers := range want {
		if all[name] != servers {
			f.t.Errorf("%s is on %q, want %q", name, all[name], servers)
		}
	}
}

func (f fleet) importing(segments ...client.Segment) (string, error) {
	var file strings.Builder
	for _, s := range segments {
		clustertest.Must(f.t, json.NewEncoder(&file).Encode(s))
	}
	now, failed := f.Store().CurrentCluster(f.t.Context())
	if failed != nil {
		f.t.Fatal(failed)
	}
	cmd := exec.CommandContext(f.t.Context(), f.Binary(), "import", "-", "--base", fmt.Sprint(now.Version), "--json", "--dir", f.Dir())
	cmd.Stdin = strings.NewReader(file.String())
	out, err := cmd.CombinedOutput()
	return string(out), err
}

func TestSegmentsThatNameNoServersAreSpreadOverTheTablesTierAndZones(t *testing.T) {
	f := startFleet(t, map[string]string{"replicas": "2"}, segment(0, 0, 0, 1))
	f.apply(client.Op{Op: client.OpDrain, Server: server(5)})
	var file []client.Segment
	for n := range int64(50) {
		f.apply(client.Op{Op: client.OpAdd, Segment: segment(0, 1+n)})
		file = append(file, segment(1, n))
	}
	for _, want := range []string{`"added":50`, `"unchanged":50`} {
		if out, err := f.importing(file...); err != nil || !strings.Contains(strings.ReplaceAll(out, " ", ""), want) {
			t.Fatalf("the import gave %v, and not %s: %s", err, want, out)
		}
	}
	counts := map[byte]int{}
	for name, on := range f.placed() {
		if len(on) != 3 || on[0]%3 == on[2]%3 || on[2] >= '5' {
			t.Fatalf("%s is on %s, and not on two hot servers that are up, in two zones", name, on)
		}
		counts[on[0]]++
		counts[on[2]]++
	}
	if sorted := slices.Sorted(maps.Values(counts)); len(sorted) != 5 || sorted[4]-sorted[0] > 8 {
		t.Errorf("servers have %v replicas", sorted)
	}
	clustertest.Settle(t, f.Cluster)
	if a, err := f.Router(0).Query(t.Context(), client.Query{Table: "t"}); err != nil || a.Rows != 101 {
		t.Errorf("a query gave %d rows, and %v", a.Rows, err)
	}
}

func TestANewSegmentStartsWithTheCopiesOfItsHotPartition(t *testing.T) {
	f := startFleet(t, map[string]string{"replicas": "2"}, segment(0, 10, 0, 1), segment(0, 20, 0, 1, 2, 4), segment(1, 10, 1, 2, 3), segment(1, 20, 2, 3))
	backfill, merged := segment(0, 15), segment(1, 9)
	merged.Table = ""
	f.apply(client.Op{Op: client.OpAdd, Segment: segment(0, 30)}, client.Op{Op: client.OpPut, Segment: backfill},
		client.Op{Op: client.OpReplace, Segment: client.Segment{Table: "t"}, Drop: []string{"p1-10", "p1-20"}, Add: []client.Segment{merged}})
	f.has(map[string]string{"p0-30": "0 1 2 4", "p1-9": "1 2 3"})
	if on := f.placed()[backfill.Name]; len(on) != 3 {
		t.Errorf("a segment among cold ones is on %s", on)
	}

	var bulk []client.Op
	for n := range int64(100) {
		bulk = append(bulk, client.Op{Op: client.OpAdd, Segment: segment(0, 100+n)})
	}
	f.apply(bulk...)
	extra := 0
	for _, on := range f.placed() {
		extra += len(strings.Fields(on)) - 2
	}
	if extra > 25 {
		t.Errorf("a bulk load left %d extra copies", extra)
	}
}

func TestANewSegmentThatNamesItsServersStartsWithThoseCopiesOnceABalancerAllowsIt(t *testing.T) {
	f := startFleet(t, map[string]string{"replicas": "2"}, segment(0, 20, 0, 1, 2, 4), segment(1, 20, 2, 3))
	f.apply(client.Op{Op: client.OpAdd, Segment: segment(0, 25, 0, 1)})
	clustertest.Must(t, f.Store().PostBalancer(t.Context(), client.BalancerStatus{Budget: 100, Relieved: map[string][]int32{"t": {0, 1}}}))
	f.apply(client.Op{Op: client.OpAdd, Segment: segment(0, 30, 0, 1)}, client.Op{Op: client.OpAdd, Segment: segment(1, 30, 0, 5)})
	// The writer has not waited for the extra ones.
	clustertest.Eventually(t, clustertest.Patience, func() error {
		stream, err := f.Store().Placement(t.Context(), nil)
		clustertest.Must(t, err)
		defer stream.Close()
		for s, err := range stream.All() {
			if clustertest.Must(t, err); len(s.Offline) > 0 {
				return fmt.Errorf("%s is offline on %s", s.Name, s.Offline)
			}
		}
		return nil
	})
	f.has(map[string]string{"p0-25": "0 1", "p0-30": "0 1 2 4", "p1-30": "0 5"})
}

func TestANewSegmentJoinsItsShard(t *testing.T) {
	f := startFleet(t, map[string]string{"replicas": "2", "group_size": "3"}, segment(0, 10, 0, 1), segment(1, 10, 2, 3), segment(1, 20, 2, 3, 4))
	var ops []client.Op
	for _, s := range []client.Segment{segment(0, 20), segment(0, 5), segment(3, 1), segment(1, 30), segment(4, 1), segment(2, 1), segment(5, 1)} {
		ops = append(ops, client.Op{Op: client.OpAdd, Segment: s})
	}
	f.apply(ops...)
	f.has(map[string]string{"p0-20": "0 1", "p0-5": "0 1", "p3-1": "0 1", "p1-30": "2 3 4", "p4-1": "2 3", "p5-1": f.placed()["p2-1"]})
}

func TestAPutThatNamesNoServersKeepsThem(t *testing.T) {
	f := startFleet(t, map[string]string{"policy": "balanced"}, segment(0, 1, 3, 6))
	refreshed := segment(0, 1)
	refreshed.Rows = 7
	f.apply(client.Op{Op: client.OpPut, Segment: refreshed})
	f.has(map[string]string{"p0-1": "3 6"})
	clustertest.Settle(t, f.Cluster)
	if a, err := f.Router(0).Query(t.Context(), client.Query{Table: "t"}); err != nil || a.Rows != 7 {
		t.Errorf("a query gave %d rows, and %v", a.Rows, err)
	}

	// Without the setting, nothing says how many a new segment needs.
	f.refuses(http.StatusBadRequest, `give table "t" a replicas setting`, client.Op{Op: client.OpPut, Segment: segment(0, 2)})
	if out, err := f.importing(segment(0, 2, 0), segment(0, 3)); err == nil || !strings.Contains(out, "line 2") || len(f.placed()) != 1 {
		t.Errorf("the import gave %v: %s", err, out)
	}
}

func TestARequirementThatStrandsSegmentsNeedsForceAndShowsInHealth(t *testing.T) {
	f := startFleet(t, map[string]string{"policy": "balanced"}, segment(0, 1, 0, 1), segment(0, 2, 0, 6), segment(0, 3, 2, 3))
	cold := set(map[string]string{"require_tier": "cold"})
	f.refuses(http.StatusConflict, `2 segments of table "t", such as "p0-1"`, cold)
	f.apply(set(map[string]string{"require_tier": "hot"}))
	f.refuses(http.StatusConflict, `such as "p0-2"`, client.Op{Op: client.OpServer, Server: server(0), Tier: new("cold")})

	_, err := f.Store().Apply(t.Context(), client.Change{Ops: []client.Op{cold}, Force: true})
	clustertest.Must(t, err)
	clustertest.Eventually(t, clustertest.Patience, func() error {
		view, err := f.Store().Cluster(t.Context())
		if err == nil && (view.Unavailable.Count != 2 || view.Short.Count != 2 || view.Single != 1) {
			err = fmt.Errorf("%d are unavailable, %d short and %d on one copy", view.Unavailable.Count, view.Short.Count, view.Single)
		}
		return err
	})
	if out, _ := exec.CommandContext(t.Context(), f.Binary(), "where", "t", "p0-1", "--dir", f.Dir()).Output(); !strings.Contains(string(out), "UNAVAILABLE") ||
		!strings.Contains(string(out), "outside the zone or tier") {
		t.Errorf("where says %s", out)
	}
}
