package hub_test

import (
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/feed/bootclock"
	"github.com/tidemark/tidemark/internal/feed/feedtest"
	"github.com/tidemark/tidemark/internal/protocol/feedwire"
	"github.com/tidemark/tidemark/internal/protocol/logentry"
	"github.com/tidemark/tidemark/internal/store/feedserver/hub"
	"github.com/tidemark/tidemark/internal/store/log/history"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
)

func TestWritersWaitForAFollowerWhileItIsConnectedAndNoLonger(t *testing.T) {
	const watched = time.Minute
	log := feedtest.NewLog("test")
	at, elsewhere := log.Position, logentry.Position{Version: log.Position.Version, Hash: logentry.Hash{1}}
	for name, c := range map[string]struct {
		report       feedwire.Ask
		busy, closes bool
		holds        time.Duration
	}{
		"busy":                          {report: feedwire.Ask{Ready: true, Position: at}, busy: true, holds: watched},
		"joining":                       {report: feedwire.Ask{Joining: true, Held: at}, busy: true, holds: watched},
		"paused":                        {report: feedwire.Ask{Ready: true, Position: at}, holds: 1700 * time.Millisecond},
		"gone":                          {report: feedwire.Ask{Ready: true, Position: at}, closes: true, holds: 500 * time.Millisecond},
		"refusing queries":              {report: feedwire.Ask{Held: at}, busy: true},
		"of another history":            {report: feedwire.Ask{Ready: true, Position: elsewhere}, busy: true},
		"seen by the asker":             {report: feedwire.Ask{Ready: true, Position: at, Hears: []string{"asker"}}},
		"busy since it heard the asker": {report: feedwire.Ask{Ready: true, Position: at, Hears: []string{"asker"}}, busy: true, holds: watched},
	} {
		h, now := hub.New(history.New(at, log.Snapshot)), bootclock.Instant(1)
		h.Tick(now)
		s := h.Join(now, feedwire.Hello{}, hub.Conn{Wake: func() {}, Close: func() {}})
		c.report.ID = 1
		h.Receive(now, s, &c.report)
		if c.busy {
			h.Receive(now, s, &feedwire.Busy{})
		}
		if c.closes {
			h.Leave(s)
		}
		var held time.Duration
		for ; held < watched && h.Rear("asker", 0).Lacks(at.Version+1); held += hub.TickEvery {
			now = now.Add(hub.TickEvery)
			h.Tick(now)
			if c.busy {
				h.Receive(now, s, &feedwire.Busy{})
			}
		}
		if held != c.holds {
			t.Errorf("a follower that is %s held writers for %v, want %v", name, held, c.holds)
		}
	}
}

func TestWritersDoNotWaitOutTheSpacingOfExcerpts(t *testing.T) {
	log := feedtest.NewLog("test")
	source := history.New(log.Position, log.Snapshot)
	h := hub.New(source)
	h.Tick(1)
	s := h.Join(1, feedwire.Hello{Tables: []string{"other"}}, hub.Conn{Wake: func() {}, Close: func() {}})
	h.Receive(1, s, &feedwire.Subscribe{After: log.Position})
	told := func() bool {
		entry := log.Append(&placement.Delta{Tables: []placement.TableDelta{{Name: "busy", Settings: placement.Attrs{"replicas": "2"}}}})
		testkit.Check(source.Publish([]logentry.Entry{entry}, log.Snapshot))
		h.Advance()
		return h.Next(s) != nil
	}
	if told() {
		t.Fatal("it was told of another table's version at once, though no writer waits")
	}
	if h.Rear("", log.Position.Version); h.Next(s) == nil {
		t.Fatal("it was not asked to report")
	}
	if !told() {
		t.Error("it was not told of another table's version, though a writer waits")
	}
}

func TestAReportIsNotAnsweredNorAskedForAgainWhileTheRequestLasts(t *testing.T) {
	log := feedtest.NewLog("test")
	h, now := hub.New(history.New(log.Position, log.Snapshot)), bootclock.Instant(time.Hour)
	h.Tick(now)
	s := h.Join(now, feedwire.Hello{}, hub.Conn{Wake: func() {}, Close: func() {}})
	pass := func(d time.Duration, wanted uint64) feedwire.Message {
		now = now.Add(d)
		h.ReadDone(1, log.Position, nil)
		h.Tick(now)
		h.Rear("", wanted)
		return h.Next(s)
	}
	report := func(version uint64) {
		h.Receive(now, s, &feedwire.Ask{ID: 1, Ready: true, Position: logentry.Position{Version: version}})
	}
	at := log.Position.Version + 10
	report(at)
	h.ReadDone(2, log.Position, nil)
	h.Next(s)
	if _, asked := pass(0, at+1).(*feedwire.Notify); !asked {
		t.Fatal("it was not asked to report")
	}
	report(at + 1)
	h.ReadDone(99, log.Position, nil)
	if msg := pass(hub.TickEvery, at+2); msg != nil {
		t.Fatalf("it was sent %T after a report", msg)
	}
	if _, asked := pass(feedwire.ReportFor/2, at+2).(*feedwire.Notify); !asked {
		t.Error("the request was not renewed")
	}
}
