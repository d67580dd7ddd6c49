package sim

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/hybrid/swap"
	"github.com/tidemark/tidemark/internal/synced"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/test/sim/model"
	"github.com/tidemark/tidemark/test/sim/traffic"
	"github.com/tidemark/tidemark/test/sim/world"
)

// nightly is the hybrid table "sales". Its live half has two rows of the period from 100 to 200, and a job has built that from the first alone.
type nightly struct {
	*traffic.Writer
	w            *world.World
	onTime, late *model.Row
	live, built  *model.Data
	order        swap.Swap
}

func newNightly(w *world.World) *nightly {
	n := &nightly{Writer: traffic.NewWriter(w, "writer"), w: w, onTime: w.Model.NewRow("sales", 110), late: w.Model.NewRow("sales", 120)}
	earlier := w.Model.Seal("history", "part-0", []*model.Row{w.Model.NewRow("sales", 10)})
	n.live = w.Model.Seal("live", "l", []*model.Row{n.onTime, n.late})
	n.built = w.Model.Seal("history", "part-0", []*model.Row{n.onTime})
	source := traffic.Line(n.built, "b")
	source.Table = "day"
	testkit.Must(n.Apply(model.Intent{Brings: slices.Concat(earlier.Rows, n.live.Rows)},
		adding(traffic.Line(earlier, "b")), adding(traffic.Line(n.live, "a")), adding(source),
		traffic.Set("sales", map[string]string{"history_table": "history", "live_table": "live", "handover": "segments"})))
	n.order = swap.Swap{Terms: swap.Terms{Table: "sales"}, Period: swap.Period{Start: 100, End: 200}, From: "day", FewerRows: true}
	return n
}

func adding(line client.Segment) client.Op { return client.Op{Op: client.OpAdd, Segment: line} }

// addLive gives the live half a segment with a row at each time.
func (n *nightly) addLive(name string, times ...int64) {
	var rows []*model.Row
	for _, at := range times {
		rows = append(rows, n.w.Model.NewRow("sales", at))
	}
	change := client.Change{IfVersion: new(n.w.Model.Head()), Ops: []client.Op{adding(traffic.Line(n.w.Model.Seal("live", name, rows), "a"))}}
	testkit.Must(n.Change(model.Intent{Brings: rows}, change)())
}

func (n *nightly) set(table string, settings map[string]string) {
	testkit.Must(n.Apply(model.Intent{}, traffic.Set(table, settings)))
}

func (n *nightly) send(d *swap.Draft) (uint64, error) {
	return n.Change(model.Intent{Deletes: []*model.Row{n.late}}, d.Change)()
}

func (n *nightly) names() (names []string) {
	for _, line := range testkit.Must(n.Export()).Lines {
		if !line.Whole {
			names = append(names, line.Table+"/"+line.Name)
		}
	}
	slices.Sort(names)
	return names
}

func TestASwapKeepsWhatGivesWayAndReadsWhatComesLater(t *testing.T) {
	world.Run(t, world.Config{Grace: 3 * time.Second}, func(t *testing.T, w *world.World) {
		n := newNightly(w)
		draft := testkit.Must(n.order.Change(t.Context(), n.Store))
		testkit.Must(n.send(draft))
		n.addLive("later", 130)
		want := fmt.Sprintf("[history/part-0 history/part-0@%d live/later live_aside_%[1]d/l]", draft.Version)
		if got := fmt.Sprint(n.names()); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
		time.Sleep(3 * w.Config.Grace)
		if !slices.Contains(w.Server("a").Holds(), n.live) {
			t.Errorf("the late row's server holds only %v", w.Server("a").Holds())
		}
	})
}

func TestAKeptLiveSegmentKeepsNoNamesakeInTheHistory(t *testing.T) {
	world.Run(t, world.Config{}, func(t *testing.T, w *world.World) {
		n := newNightly(w)
		n.addLive("part-0", 190, 210)
		n.order.Keep, n.order.Period.Start = []string{"part-0"}, 0
		if draft := testkit.Must(n.order.Change(t.Context(), n.Store)); !slices.ContainsFunc(draft.Aside, func(side swap.Aside) bool { return side.Of == "history" }) {
			t.Errorf("it sets aside only %v", draft.Aside)
		}
	})
}

func TestASwapIsRevertedWhole(t *testing.T) {
	world.Run(t, world.Config{}, func(t *testing.T, w *world.World) {
		n := newNightly(w)
		before := n.names()
		version := testkit.Must(n.send(testkit.Must(n.order.Change(t.Context(), n.Store))))
		if _, err := n.Revert(version, version)(); err != nil || !slices.Equal(n.names(), before) {
			t.Errorf("got %v, and %v", err, n.names())
		}
	})
}

func TestASwapChangesNothingIfItsSideTableCannotBeLoaded(t *testing.T) {
	world.Run(t, world.Config{}, func(t *testing.T, w *world.World) {
		n := newNightly(w)
		before := n.names()
		n.live.Broken.Store(true)
		n.Store.GiveUp = swap.FailsToLoad
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if _, err := swap.Commit(ctx, n.Store, n.order); err == nil || ctx.Err() != nil || !slices.Equal(n.names(), before) {
			t.Errorf("got %v, and %v", err, n.names())
		}
	})
}

func TestASwapIsRefusedIfItsPeriodHasChangedSinceItWasRead(t *testing.T) {
	for name, rival := range map[string]func(*nightly){
		"a live file that the job may have read": func(n *nightly) { n.addLive("rival", 110) },
		"sync takes the history":                 func(n *nightly) { n.set("history", map[string]string{"x_sync_source": "/lake"}) },
		"a pass of the source begins":            func(n *nightly) { n.set("day", map[string]string{synced.SettingPending: "1"}) },
	} {
		t.Run(name, func(t *testing.T) {
			world.Run(t, world.Config{}, func(t *testing.T, w *world.World) {
				n := newNightly(w)
				draft := testkit.Must(n.order.Change(t.Context(), n.Store))
				rival(n)
				if _, err := n.send(draft); !strings.Contains(fmt.Sprint(err), "HTTP 409") {
					t.Errorf("got %v", err)
				}
			})
		})
	}
}

func TestASwapSaysWhatIsInItsWay(t *testing.T) {
	grow := func(n *nightly) {
		testkit.Must(n.Apply(model.Intent{}, adding(traffic.Line(n.w.Model.Grow("live", "g", nil), "a"))))
	}
	for name, c := range map[string]struct {
		arrange func(*nightly)
		why     string
	}{
		"a straddler":                         {func(n *nightly) { n.addLive("s", 190, 210) }, "straddles"},
		"one that is vouched for":             {func(n *nightly) { n.addLive("s", 190, 210); n.order.Keep = []string{"s"} }, ""},
		"a misspelt name":                     {func(n *nightly) { n.order.Keep = []string{"s"} }, "to keep"},
		"a time that the job lacks":           {func(n *nightly) { n.addLive("s", 190) }, "has nothing of that time"},
		"new history past the period":         {func(n *nightly) { n.order.Period.End = 110 }, "not within the period"},
		"a stream of which no server can say": {grow, "no server can say"},
		"a stream that is vouched for":        {func(n *nightly) { grow(n); n.order.Keep = []string{"g"} }, ""},
		"history that is vouched for":         {func(n *nightly) { n.order.Keep = []string{"part-0"} }, "only those of the live half"},
		"a late row that the job lacks":       {func(n *nightly) { n.order.FewerRows = false }, "has 2 rows and the new history 1"},
		"partitions of another column": {func(n *nightly) {
			numbered := traffic.Line(n.built, "b")
			numbered.Table, numbered.Partition, n.order.From = "numbered", new(int32(0)), "numbered"
			testkit.Must(n.Apply(model.Intent{}, adding(numbered)))
			n.set("numbered", map[string]string{"x_pinot_partition_column": "shop"})
			n.set("history", map[string]string{"x_pinot_partition_column": "user"})
		}, "is partitioned by"},
		"a synced history":     {func(n *nightly) { n.set("history", map[string]string{"x_sync_source": "/lake"}) }, "still synced"},
		"a source in mid-pass": {func(n *nightly) { n.set("day", map[string]string{synced.SettingPending: "1"}) }, "still being synced"},
		"a half as the source": {func(n *nightly) { n.order.From = "live" }, "is a half"},
		"another name for those halves": {func(n *nightly) {
			n.set("other", map[string]string{"history_table": "archive", "live_table": "live", "handover": "segments"})
		}, "is also a half"},
	} {
		t.Run(name, func(t *testing.T) {
			world.Run(t, world.Config{}, func(t *testing.T, w *world.World) {
				n := newNightly(w)
				c.arrange(n)
				if _, err := n.order.Change(t.Context(), n.Store); (err != nil) != (c.why != "") || !strings.Contains(fmt.Sprint(err), c.why) {
					t.Errorf("got %v, want %q", err, c.why)
				}
			})
		})
	}
}

// The store keeps no key, so it could only ask for one that the operator has no way to give.
func TestASwapOfPartitionsThatNoSamplesBearOutAsksForSamples(t *testing.T) {
	world.Run(t, world.Config{}, func(t *testing.T, w *world.World) {
		n := newNightly(w)
		numbered := traffic.Line(n.built, "b")
		numbered.Table, numbered.Partition = "numbered", new(int32(0))
		testkit.Must(n.Apply(model.Intent{}, adding(numbered)))
		n.order.From = "numbered"
		tables := []string{"numbered", "history"}
		for _, table := range tables {
			n.set(table, map[string]string{"partition_function": "murmur2", "partition_count": "1"})
		}
		for _, table := range tables {
			if _, err := n.order.Change(t.Context(), n.Store); !strings.Contains(fmt.Sprint(err), "table set "+table+" --samples") {
				t.Fatalf("while %s had no samples, got %v", table, err)
			}
			testkit.Must(n.Apply(model.Intent{}, client.Op{Op: client.OpTable, Segment: client.Segment{Table: table}, FromRows: true}))
		}
		testkit.Must(n.send(testkit.Must(n.order.Change(t.Context(), n.Store))))
	})
}
