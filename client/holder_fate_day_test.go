package client

import (
	"encoding/json"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/testkit"
)

func TestACopyInDoubtIsKeptForADayOfItsServersRunningWhateverTheDate(t *testing.T) {
	const id = 7
	now, l := time.Now(), newLedger(slices.Values([]uint64{}), nil)
	l.fates.beginTerm("first")
	l.order(SegmentInfo{ID: id})
	l.loaded(id, now)
	// goes has a later term release the copy if it is kept, and allow its unload if the server asks.
	goes := func() bool {
		l.fates.beginTerm("second")
		if l.state(id) == Kept {
			l.fates.hearRelease(id)
			l.release(id, now)
		}
		return len(l.toAsk(now, now)) > 0 && l.isDue(id, now) && !l.setAside(id, now)
	}
	for _, dateMoves := range []time.Duration{0, 1000 * time.Hour, -1000 * time.Hour} {
		if goes() || len(l.spare()) > 0 {
			t.Fatalf("it goes, or the store is told of it: %v", l.spare())
		}
		now = now.Add(keepInDoubt/3 - time.Second)
		var saved *savedFates
		testkit.Check(json.Unmarshal(testkit.Must(json.Marshal(l.fatesToSave(now))), &saved))
		now, l = now.Add(dateMoves), newLedger(maps.Keys(l.held), nil)
		l.readFates(saved, now)
	}
	if goes() {
		t.Fatal("it goes 3 s early")
	}
	if now = now.Add(3 * time.Second); !goes() {
		t.Error("it stays after a day")
	}
}

func TestTheFailureOfALaterChangeLeavesACopyInDoubt(t *testing.T) {
	const id = 7
	now, l := time.Now(), newLedger(slices.Values([]uint64{}), nil)
	l.order(SegmentInfo{ID: id})
	l.loaded(id, now)
	l.fates.beginTerm("second")
	l.release(id, now)
	l.order(SegmentInfo{ID: id})
	l.fates.hearRelease(id)
	if l.release(id, now); !l.setAside(id, now) {
		t.Error("it goes")
	}
}

// The store orders a listed copy again to have its bounds measured.
func TestAnOrderForACopyThatIsKeptLeavesItInNoDoubt(t *testing.T) {
	const id = 7
	now, l := time.Now(), newLedger(slices.Values([]uint64{}), nil)
	l.order(SegmentInfo{ID: id})
	l.loaded(id, now)
	l.settleShown([]uint64{id}, l.kept)
	l.order(SegmentInfo{ID: id})
	l.fates.beginTerm("second")
	if l.release(id, now); l.setAside(id, now) {
		t.Error("it is kept for a day")
	}
}
