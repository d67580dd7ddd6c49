package router

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/synced"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
)

// markedTables has a watcher whose lease, in "keeper", lasts from 3 s to 9 s.
func markedTables(stuck synced.Trouble) *placement.Snapshot {
	mark := func(trouble synced.Trouble) placement.Attrs {
		return placement.Attrs{synced.SettingMark: synced.Mark{Trouble: trouble, Lease: synced.Lease{Watcher: "w", From: 1000, Until: 2000}, Keeper: "keeper"}.String()}
	}
	return testkit.Must(placement.Empty(0).Seal(&placement.Delta{Tables: []placement.TableDelta{
		{Name: "plain", Settings: placement.Attrs{plan.SettingReplicas: "2"}},
		{Name: "keeper", Settings: placement.Attrs{synced.SettingLease: synced.Lease{Watcher: "w", From: 3000, Until: 9000}.String()}},
		{Name: "watched", Settings: mark(synced.Trouble{})},
		{Name: "stuck", Settings: mark(stuck)},
		{Name: "hybrid", Settings: placement.Attrs{plan.SettingHistoryTable: "stuck", plan.SettingLiveTable: "watched"}},
	}}))
}

func TestATableIsBehindByItsMarkItsHalvesOrItsWatchersLease(t *testing.T) {
	all, mended := markedTables(synced.Trouble{State: synced.Stuck, Since: 1500, Why: "a bad file"}), markedTables(synced.Trouble{})
	narrow := all.Only([]string{"watched"})
	var memo synced.Memo
	for _, c := range []struct {
		snapshot, latest *placement.Snapshot
		table            string
		second           int64
		want             string
	}{
		{all, all, "plain", 10, ""},
		{all, all, "watched", 5, ""},
		{all, all, "watched", 10, "watched unwatched 3000;"},
		{all, all, "hybrid", 5, "stuck stuck 1500;"},
		{all, all, "hybrid", 10, "stuck stuck 1500;watched unwatched 3000;"},
		{mended, mended, "stuck", 5, ""},
		{all, mended, "stuck", 5, "stuck stuck 1500;"},
		{narrow, narrow, "watched", 5, ""},
	} {
		got := ""
		for _, b := range behind(&memo, c.snapshot, c.latest, c.table, time.Unix(c.second, 0)) {
			got += fmt.Sprintf("%s %s %d;", b.Table, b.State, b.Since)
		}
		if got != c.want {
			t.Errorf("%s at %d s is %q, want %q", c.table, c.second, got, c.want)
		}
	}
	for _, table := range []string{"plain", "watched"} {
		if n := testing.AllocsPerRun(10, func() { behind(&memo, all, all, table, time.Unix(5, 0)) }); n > 0 {
			t.Errorf("to find that %s is current takes %v allocations", table, n)
		}
	}
}

func BenchmarkJudgingACurrentTable(b *testing.B) {
	all := markedTables(synced.Trouble{})
	for _, table := range []string{"plain", "watched"} {
		b.Run(table, func(b *testing.B) {
			var memo synced.Memo
			for b.Loop() {
				behind(&memo, all, all, table, time.Unix(5, 0))
			}
		})
	}
}
