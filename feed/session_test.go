package feed

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/internal/backoff"
	"github.com/tidemark/tidemark/internal/feed/feedtest"
	"github.com/tidemark/tidemark/internal/testkit"
)

// lastWrite is when it was last written to.
type lastWrite struct{ at time.Time }

func (w *lastWrite) Write(p []byte) (int, error) {
	w.at = time.Now()
	return len(p), nil
}

// Writers stop waiting for a follower that falls silent.
func TestAFollowerThatIsOccupiedSaysSoForAsLongAsItRuns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		var conn lastWrite
		var loop pulse
		go func() {
			for backoff.Sleep(ctx, wedgedAfter-time.Second) {
				loop.beat()
			}
		}()
		new(session).write(ctx, &conn, &loop)
		if silent := time.Since(conn.at); silent > busyAfter {
			t.Errorf("it has been silent for %v", silent)
		}
	})
}

func TestAFollowerThatIsWedgedFallsSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		var conn lastWrite
		began := time.Now()
		new(session).write(ctx, &conn, new(pulse))
		if spoke := conn.at.Sub(began); spoke != wedgedAfter-busyAfter {
			t.Errorf("it said that it was busy for %v", spoke)
		}
	})
}

func TestALargeChangeShowsThatTheLoopIsWorking(t *testing.T) {
	var loop pulse
	log := feedtest.NewLog("test")
	s := loop.paced(log.Snapshot)
	large := log.Put("clicks", feedtest.Names("s", 20_000)...)
	log.Append(large)
	testkit.Must(s.Apply(large))
	if beats := loop.beats.Load(); beats < 2 {
		t.Errorf("%d beats", beats)
	}
}
