package ledger

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/store/servers/copies"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
)

// dropParts lists so many segments on server 0 and drops them. It returns one.
func (w *world) dropParts(n int) Ref {
	parts := w.partsOn(0, n)
	w.put("t", namesOf(parts))
	return RefOf("t", &parts[0])
}

// compactParts adds their names again on server 1, and replaces them with the segment that it returns.
func (w *world) compactParts(n int) placement.Segment {
	parts := w.partsOn(1, n)
	day := w.fresh("t", "day", 1)
	w.put("t", namesOf(parts), day)
	return day
}

func (w *world) partsOn(server placement.ServerID, n int) []placement.Segment {
	parts := w.many("part", n)
	for i := range parts {
		parts[i].Online = []placement.ServerID{server}
	}
	w.put("t", nil, parts...)
	return parts
}

// runWithoutVolume has server 0 report none of its copies.
func (w *world) runWithoutVolume() {
	w.revise(func(e *Entry) {
		if e.Has(0) {
			e.WriteOff(0)
		}
	})
}

func (w *world) putOffline(s placement.Segment) {
	s.Online, s.Offline = nil, s.Online
	w.put("t", nil, s)
}

func TestACopyWhoseVolumeGoesAwayWaitsForWhatHadReplacedItsNamesake(t *testing.T) {
	for _, n := range []int{1, maxNamed + 1} {
		for _, spent := range []bool{false, true} {
			w := newAccountedWorld(t)
			first := w.dropParts(n)
			day := w.compactParts(n)
			if spent {
				w.revise(func(e *Entry) { e.Remove(1) })
			}
			if w.runWithoutVolume(); !w.mayUnload(0, first) || !w.mayRetire(0) {
				t.Errorf("of %d copies, one is kept though the compacted segment is confirmed: %v", n, w.facts())
			}
			if w.putOffline(day); w.mayUnload(0, first) || w.mayRetire(0) {
				t.Errorf("of %d copies, one may go though the compacted segment is lost: %v", n, w.facts())
			}
		}
	}
}

func TestACopyWaitsForWhatReplacedANamesakeThatCameWhileItsVolumeWasAway(t *testing.T) {
	for _, n := range []int{1, maxNamed + 1} {
		unloads := func(away bool) bool {
			w := newAccountedWorld(t)
			first := w.dropParts(n)
			if away {
				w.runWithoutVolume()
			}
			day := w.compactParts(n)
			w.revise(func(e *Entry) { e.Remove(1) })
			w.putOffline(day)
			return w.mayUnload(0, first)
		}
		if unloads(false) {
			t.Fatalf("of %d copies, one may go though its volume never left", n)
		}
		if unloads(true) {
			t.Errorf("of %d copies, one that returns may go, though its name was added again, compacted and lost", n)
		}
	}
}

func TestADroppedCopyThatReturnsGoesOnceEverySegmentIsConfirmed(t *testing.T) {
	w := newAccountedWorld(t)
	first := w.dropParts(1)
	w.runWithoutVolume()
	day := w.compactParts(1)
	w.revise(func(e *Entry) { e.Remove(1) })
	if w.putOffline(day); !w.mayUnload(0, Ref{Table: "t", Name: "newer", ID: day.ID + 1}) {
		t.Error("a copy is kept that is newer than any that vanished")
	}
	if w.put("t", nil, day); !w.mayUnload(0, first) {
		t.Error("the copy is kept, though every segment is confirmed")
	}
	w.seal(Record(w.head, &placement.Delta{Retire: []placement.ServerID{0}}, false))
	if was := decode[retirement](w.head.Fact(retiredPrefix + "a")); was.Last != first.ID {
		t.Errorf("the retirement covers ids up to %d, and the copy has %d", was.Last, first.ID)
	}
}

// vanishings are the ways in which server 0's copies leave the record without an unload. Each ends with their segments dropped.
var vanishings = map[string]func(w *world, n int) Ref{
	"dropped, then away": func(w *world, n int) Ref {
		first := w.dropParts(n)
		w.runWithoutVolume()
		return first
	},
	"away, then dropped": func(w *world, n int) Ref {
		parts, absent := w.partsOn(0, n), Heirs{}
		for i := range parts {
			absent.AddAbsent(0, RefOf("t", &parts[i]), 0)
		}
		w.record(absent)
		w.put("t", namesOf(parts))
		w.revise(func(e *Entry) { e.Remove(0) })
		return RefOf("t", &parts[0])
	},
}

func afterEachVanishing(t *testing.T, test func(t *testing.T, w *world, first Ref)) {
	for name, vanish := range vanishings {
		for _, n := range []int{1, maxHeirs + 1, maxNamed + 1} {
			t.Run(fmt.Sprint(n, " ", name), func(t *testing.T) {
				w := newAccountedWorld(t)
				test(t, w, vanish(w, n))
			})
		}
	}
}

func (w *world) wantFree(first Ref, want bool, when string) {
	w.t.Helper()
	if unloads, retires := w.mayUnload(0, first), w.mayRetire(0); unloads != want || retires != want {
		w.t.Errorf("%s, the copy may be unloaded: %t, and its server retired: %t", when, unloads, retires)
	}
}

func TestAServerWhoseVolumeIsAwayIsNotRetiredWhileALaterNamesakeIsLost(t *testing.T) {
	afterEachVanishing(t, func(_ *testing.T, w *world, first Ref) {
		again := w.partsOn(1, 1)[0]
		w.wantFree(first, true, "with the namesake confirmed")
		w.putOffline(again)
		w.wantFree(first, false, "with the namesake lost")
	})
}

func TestAServerWhoseVolumeIsAwayIsNotRetiredWhileWhatReplacedALaterNamesakeIsLost(t *testing.T) {
	for _, n := range []int{1, maxNamed + 1} {
		for _, on := range []placement.ServerID{1, external} {
			afterEachVanishing(t, func(t *testing.T, w *world, first Ref) {
				t.Logf("%d are added again on server %d", n, on)
				parts := w.partsOn(on, n)
				day := w.fresh("u", "day", 1)
				w.commit(false, placement.TableDelta{Name: "t", Remove: namesOf(parts)}, placement.TableDelta{Name: "u", Put: []placement.Segment{day}})
				for _, when := range []string{"while the namesakes have entries", "once those have gone"} {
					w.put("u", nil, placement.Segment{ID: day.ID, Name: day.Name, Start: day.Start, End: day.End, Offline: day.Online})
					w.wantFree(first, false, when+", with the compacted segment lost")
					w.put("u", nil, day)
					w.wantFree(first, true, when+", with it confirmed")
					w.revise(func(e *Entry) { e.Remove(1) })
				}
			})
		}
	}
}

func TestACopyThatReturnsWaitsUntilTheStreamThatReplacedItsNamesakeHasCaughtUp(t *testing.T) {
	afterEachVanishing(t, func(_ *testing.T, w *world, first Ref) {
		parts := w.partsOn(1, 1)
		live := w.fresh("t", "live", 1)
		live.Growing = true
		before := time.Now().UnixMilli()
		w.put("t", namesOf(parts), live)
		for range 2 {
			w.wantFreeOnceCaughtUp(first, before)
			w.revise(func(e *Entry) { e.Remove(1) })
		}
	})
}

func TestACopyThatVanishedWaitsForNoSegmentOfAnotherName(t *testing.T) {
	for name, vanish := range vanishings {
		w := newAccountedWorld(t)
		first := vanish(w, maxNamed)
		w.put("t", nil, w.fresh("t", "other", 1))
		next := w.fresh("t", "next", 1)
		w.put("t", []string{"other"}, next)
		w.revise(func(e *Entry) { e.Remove(1) })
		w.putOffline(next)
		w.wantFree(first, true, name)
	}
}

func TestACopyThatIsListedAgainUnconfirmedStillWaitsForALaterNamesake(t *testing.T) {
	w := newAccountedWorld(t)
	parts := w.partsOn(0, maxHeirs+1) // So the record keeps only their ids.
	w.put("t", namesOf(parts))
	for _, part := range parts {
		w.putOffline(part)
	}
	w.put("t", namesOf(parts))
	w.revise(func(e *Entry) { e.Remove(0) })
	first, again := RefOf("t", &parts[0]), w.partsOn(1, 1)[0]
	w.wantFree(first, true, "with the namesake confirmed")
	w.putOffline(again)
	w.wantFree(first, false, "with the namesake lost")
}

func TestCopiesTooManyToNameWaitForTheirWholeTable(t *testing.T) {
	w := newAccountedWorld(t)
	first := w.dropParts(1)
	for batch := range maxCopies/maxNamed + 1 {
		parts := w.many(fmt.Sprint(batch, "-"), maxNamed)
		w.put("t", nil, parts...)
		w.put("t", namesOf(parts))
	}
	w.runWithoutVolume()
	for key, value := range w.head.Facts(heirsPrefix) {
		if len(value) > maxCopies {
			t.Errorf("%s takes %d bytes", key, len(value))
		}
	}
	again := w.partsOn(1, 1)[0]
	w.wantFree(first, true, "with the namesake confirmed")
	w.putOffline(again)
	w.wantFree(first, false, "with the namesake lost")
}

func TestADroppedCopyWaitsForWhatALargeSwitchPutInItsNamesakesPlace(t *testing.T) {
	w := newAccountedWorld(t)
	first := w.dropParts(1)
	parts := w.partsOn(1, maxNamed+1)
	day := w.fresh("t", "day", 1)
	w.commit(false, w.stage(placement.TableDelta{Name: "t", Remove: namesOf(parts), Put: []placement.Segment{day}}))
	w.putOffline(day)
	w.wantFree(first, false, "with the switch's segment lost")
	w.revise(func(e *Entry) { e.Remove(1) })
	w.wantFree(first, false, "once the switch's entries have gone")
	w.put("t", nil, day)
	w.wantFree(first, true, "with it confirmed")
}

func TestARangeWaitsForWhatReplacedAnOlderNamesakeThatWasBroughtBack(t *testing.T) {
	w := newAccountedWorld(t)
	older := w.partsOn(1, 1)
	w.put("t", namesOf(older))
	first := w.dropParts(maxNamed + 1)
	w.put("t", nil, older...)
	day := w.fresh("t", "day", 1)
	w.put("t", namesOf(older), day)
	w.revise(func(e *Entry) { e.Remove(1) })
	w.putOffline(day)
	w.wantFree(first, false, "with the compacted segment lost")
}

func TestARangeWaitsForNoSegmentThatReplacedNothing(t *testing.T) {
	waits := func(n int) bool {
		w := newAccountedWorld(t)
		first := w.dropParts(n)
		w.compactParts(1)
		w.revise(func(e *Entry) { e.Remove(1) })
		w.putOffline(w.fresh("t", "unrelated", 1))
		return !w.mayUnload(0, first) || !w.mayRetire(0)
	}
	if waits(maxNamed) {
		t.Fatal("copies that are recorded by name wait for it")
	}
	testkit.KnownBug(t, "the copies of a range wait for an unrelated, newer segment", waits(maxNamed+1))
}

func TestACopyWaitsForTheStreamThatReplacedItsNamesakeOnceThatEntryHasGone(t *testing.T) {
	for _, n := range []int{1, maxNamed + 1} {
		w := newAccountedWorld(t)
		first := w.dropParts(n)
		before := time.Now().UnixMilli()
		w.put("t", namesOf(w.partsOn(1, 1)), w.freshGrowing("t", "live", 1))
		w.revise(func(e *Entry) { e.Remove(1) })
		w.wantFreeOnceCaughtUp(first, before)
		w.runWithoutVolume()
		w.wantFreeOnceCaughtUp(first, before)
	}
}

// wantFreeOnceCaughtUp checks that server 0's copy is held while streams are behind a time, and not when they are up to date.
func (w *world) wantFreeOnceCaughtUp(first Ref, behind Reach) {
	w.t.Helper()
	for progress, want := range map[Reach]bool{behind - 1: false, time.Now().UnixMilli(): true} {
		scales := NewScales(w.head, func(placement.SegmentID, bool, copies.Replicas) Reach { return progress })
		e, _ := scales.Find(0, first)
		unloads, retires := scales.Weakest(e).Safe(), scales.WeakestHeir(0).Safe()
		for e := range On(w.head, 0) {
			retires = retires && scales.Weakest(e).Safe()
		}
		if unloads != want || retires != want {
			w.t.Errorf("the stream has caught up: %t, the copy may be unloaded: %t, and its server retired: %t", want, unloads, retires)
		}
	}
}
