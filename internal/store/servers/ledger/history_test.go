package ledger

import (
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/store/servers/copies"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
)

func salesFrom(boundary string) placement.TableDelta {
	settings := placement.Attrs{"history_table": "history", "live_table": "live", "handover": "time"}
	if boundary != "" {
		settings["boundary"] = boundary
	}
	return placement.TableDelta{Name: "sales", Settings: settings}
}

// pushDay covers a day that both halves have. The history's copy is on server 0.
func (w *world) pushDay(grows bool) (history, live placement.Segment) {
	history, live = w.fresh("history", "day", 0), w.fresh("live", "day", 1)
	history.Start, history.End = 10, 20
	if live.Growing = grows; !grows {
		live.Start, live.End = 10, 20
	}
	w.put("live", nil, live)
	w.put("history", nil, history)
	w.commit(false, salesFrom("20"))
	return history, live
}

var dropDay = placement.TableDelta{Name: "history", Remove: []string{"day"}}

func TestACopyOfAPushThatIsTakenBackWaitsForTheLiveHalf(t *testing.T) {
	for name, versions := range map[string][][]placement.TableDelta{
		"with its cover":  {{dropDay, salesFrom("10")}},
		"after its cover": {{salesFrom("10")}, {dropDay}},
		"the first push":  {{dropDay, salesFrom("")}},
	} {
		t.Run(name, func(t *testing.T) {
			w := newAccountedWorld(t)
			history, live := w.pushDay(false)
			for _, tables := range versions {
				w.commit(false, tables...)
			}
			w.wantGuarded(0, RefOf("history", &history), "live", live)
		})
	}
}

func TestACopyOfAPushThatIsTakenBackWaitsUntilTheStreamIsRead(t *testing.T) {
	w := newAccountedWorld(t)
	history, _ := w.pushDay(true)
	w.commit(false, dropDay, salesFrom("10"))
	for progress, safe := range map[Reach]bool{1000: false, time.Now().Add(time.Hour).UnixMilli(): true} {
		reported := func(placement.SegmentID, bool, copies.Replicas) Reach { return progress }
		scales := NewScales(w.head, Within(copies.FleetOf(w.head), reported))
		if e, _ := scales.Find(0, RefOf("history", &history)); scales.Weakest(e).Safe() != safe {
			t.Errorf("at a progress of %d, the verdict is %+v", progress, scales.Weakest(e))
		}
	}
}

func TestAHistoryCopyThatExpiresOrIsCompactedDoesNotWaitForTheLiveHalf(t *testing.T) {
	for _, compacted := range []bool{false, true} {
		w := newAccountedWorld(t)
		history, live := w.pushDay(false)
		if compacted {
			w.commit(false, salesFrom("10"))
			w.put("history", []string{"day"}, w.fresh("history", "merged", 2))
		} else {
			w.commit(false, dropDay)
		}
		live.Online, live.Offline = nil, live.Online
		if w.put("live", nil, live); !w.mayUnload(0, RefOf("history", &history)) {
			t.Errorf("compacted %v: the copy is kept: %v", compacted, w.facts())
		}
	}
}

func TestALateFileOfAnotherDayDoesNotStandInForAPushThatIsTakenBack(t *testing.T) {
	w := newAccountedWorld(t)
	history, live := w.pushDay(false)
	w.commit(false, salesFrom("10"))
	late := w.fresh("history", "late", 2)
	late.Start, late.End = 5, 10
	w.put("history", []string{"day"}, late)
	if w.unloadsWithout(live, history) {
		t.Error("the last copy may go")
	}
}

func TestACopyOfAnEmptyFileDoesNotWaitForTheLiveHalf(t *testing.T) {
	w := newAccountedWorld(t)
	_, live := w.pushDay(true)
	empty := w.fresh("history", "empty", 0)
	empty.Start, empty.End, empty.Rows = placement.NoStart, placement.NoEnd, 0
	w.put("history", nil, empty)
	w.put("history", []string{"empty"})
	if !w.unloadsWithout(live, empty) {
		t.Errorf("the copy is kept: %v", w.facts())
	}
}

func TestACopyOfAFormerHistoryWaitsForTheLiveHalf(t *testing.T) {
	w := newAccountedWorld(t)
	history, live := w.pushDay(false)
	back := salesFrom("10")
	back.Settings["history_table"] = "earlier"
	w.commit(false, back)
	w.commit(false, dropDay)
	testkit.KnownBug(t, "a history that is switched away and then dropped unloads the last copy of a day", w.unloadsWithout(live, history))
}

// unloadsWithout reports whether server 0 may unload a history's segment once a live one is lost.
func (w *world) unloadsWithout(live, history placement.Segment) bool {
	live.Online, live.Offline = nil, live.Online
	w.put("live", nil, live)
	return w.mayUnload(0, RefOf("history", &history))
}
