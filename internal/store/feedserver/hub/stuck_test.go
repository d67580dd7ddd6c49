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
)

func TestWritersWaitForASlowFollowerButNotForEverForAStuckOne(t *testing.T) {
	const watched = 2 * time.Minute
	log := feedtest.NewLog("test")
	behind := feedwire.Ask{ID: 1, Ready: true, Position: log.Position}
	receiving := behind
	receiving.Receiving = true
	log.Append(log.Put("t", "s"))
	for name, c := range map[string]struct {
		says  feedwire.Message
		holds time.Duration
	}{
		"receives slowly":           {&receiving, watched},
		"asks and gets nowhere":     {&behind, 30 * time.Second},
		"applies one change slowly": {&feedwire.Busy{}, watched},
	} {
		h, now := hub.New(history.New(log.Position, log.Snapshot)), bootclock.Instant(1)
		h.Tick(now)
		s := h.Join(now, feedwire.Hello{}, hub.Conn{Wake: func() {}, Close: func() {}})
		h.Receive(now, s, &behind)
		var held time.Duration
		for ; held < watched && h.Rear("asker", 0).Lacks(log.Position.Version); held += hub.TickEvery {
			now = now.Add(hub.TickEvery)
			h.Tick(now)
			h.Receive(now, s, c.says)
		}
		if held != c.holds {
			t.Errorf("a follower that %s held writers for %v, want %v", name, held, c.holds)
		}
	}
}

func TestBeingBusyNowAndThenDoesNotLetAStuckFollowerHoldWritersForEver(t *testing.T) {
	log := feedtest.NewLog("test")
	behind := feedwire.Ask{ID: 1, Ready: true, Position: log.Position}
	log.Append(log.Put("t", "s"))
	h, now := hub.New(history.New(log.Position, log.Snapshot)), bootclock.Instant(1)
	h.Tick(now)
	s := h.Join(now, feedwire.Hello{}, hub.Conn{Wake: func() {}, Close: func() {}})
	h.Receive(now, s, &behind)
	var idle time.Duration
	for second := 1; second < 120 && h.Rear("asker", 0).Lacks(log.Position.Version); second++ {
		for range time.Second / hub.TickEvery {
			now = now.Add(hub.TickEvery)
			h.Tick(now)
		}
		if second%10 == 0 {
			h.Receive(now, s, &feedwire.Busy{})
		} else {
			h.Receive(now, s, &behind)
			idle += time.Second
		}
	}
	if idle != 30*time.Second {
		t.Errorf("it held writers for %v while idle, want 30s", idle)
	}
}

func TestAFollowerThatIsLevelWithAMemberLeftBehindDoesNotHoldWritersForEver(t *testing.T) {
	p := newPair()
	level := func() {
		p.wait(hub.TickEvery)
		p.Receive(p.now, p.session, &feedwire.Ask{ID: 1, Ready: true, Position: p.log.Position})
	}
	for range time.Minute / hub.TickEvery { // No writer waits yet, so this does not count.
		level()
	}
	wanted := p.log.Position.Version + 1
	var held time.Duration
	for ; held < 2*time.Minute && p.Rear("asker", wanted).Lacks(wanted); held += hub.TickEvery {
		level()
	}
	if held != 30*time.Second {
		t.Errorf("it held writers for %v, want 30s", held)
	}
}

// flapper is a follower that lacks the head, and whose sessions keep ending.
type flapper struct {
	*pair
	report  feedwire.Ask
	mute    bool          // Its sessions end before it has reported.
	overlap bool          // The member does not see them end.
	lasts   time.Duration // each session
}

func newFlapper(lasts time.Duration) *flapper {
	f := &flapper{pair: newPair(), lasts: lasts}
	f.report = feedwire.Ask{ID: 1, Ready: true, Position: f.log.Position}
	f.Receive(f.now, f.session, &f.report)
	for range 2 {
		entry := f.log.Append(f.log.Put("t", "s"))
		testkit.Check(f.history.Publish([]logentry.Entry{entry}, f.log.Snapshot))
	}
	f.Advance()
	return f
}

func (f *flapper) join() {
	f.session = f.Join(f.now, feedwire.Hello{}, hub.Conn{Wake: func() {}, Close: func() {}})
}

// run returns for how much of a time it holds writers.
func (f *flapper) run(d time.Duration) (held time.Duration) {
	for passed := time.Duration(0); passed < d; passed += hub.TickEvery {
		if passed%f.lasts == 0 {
			if !f.overlap {
				f.Leave(f.session)
			}
			f.join()
		}
		if !f.mute {
			f.Receive(f.now, f.session, &f.report)
		}
		if f.Rear("asker", 0).Lacks(f.log.Position.Version) {
			held += hub.TickEvery
		}
		f.wait(hub.TickEvery)
	}
	return held
}

func TestAStuckFollowerThatKeepsReconnectingHoldsWritersFor30sInAll(t *testing.T) {
	for name, c := range map[string]struct {
		prepare func(*flapper)
		holds   time.Duration
	}{
		"idle":                      {func(*flapper) {}, 30 * time.Second},
		"never heard":               {func(f *flapper) { f.mute = true }, 30 * time.Second},
		"its old sessions are open": {func(f *flapper) { f.overlap = true }, 30 * time.Second},
	} {
		f := newFlapper(time.Second)
		c.prepare(f)
		if held := f.run(20 * time.Minute); held != c.holds {
			t.Errorf("%s: it held writers for %v, want %v", name, held, c.holds)
		}
	}
}

// A slow follower tries the other members in turn, while one session carries the change.
func TestWritersWaitForAFollowerThatReceivesFromOneMemberAndKeepsReconnectingToTheLeader(t *testing.T) {
	leader, source := newFlapper(5*time.Second), newFlapper(time.Hour)
	report := leader.report
	report.Receiving, report.Hears = true, []string{"leader", "source"}
	wanted := leader.log.Position.Version
	for passed := time.Duration(0); passed < 5*time.Minute; passed += hub.TickEvery {
		// It takes a second to come back, and a moment more to report.
		switch phase := passed % leader.lasts; {
		case phase == 0:
			leader.Leave(leader.session)
		case phase == time.Second:
			leader.join()
		case phase > time.Second:
			leader.Receive(leader.now, leader.session, &report)
		}
		toSource := report
		if passed%leader.lasts < time.Second {
			toSource.Hears = []string{"source"}
		}
		source.Receive(source.now, source.session, &toSource)
		rear := leader.Rear("", wanted)
		rear.Include(source.Rear("leader", wanted))
		if !rear.Lacks(wanted) {
			t.Fatalf("writers passed it by after %v", passed)
		}
		leader.wait(hub.TickEvery)
		source.wait(hub.TickEvery)
	}
}

func TestAFollowerThatGetsFurtherBetweenReconnectionsIsWaitedForAgain(t *testing.T) {
	for _, stuck := range []time.Duration{20 * time.Second, time.Minute} {
		f := newFlapper(5 * time.Second)
		f.run(stuck)
		entries := testkit.Must(f.history.After(f.report.Position, 1))
		f.report.Position = entries[0].Position()
		if held := f.run(time.Minute); held != 30*time.Second {
			t.Errorf("after %v stuck and a step, it held writers for %v, want 30s", stuck, held)
		}
	}
}

func TestTheTimeThatAFollowerIsAwayDoesNotCountAsStuck(t *testing.T) {
	f := newFlapper(5 * time.Second)
	f.Leave(f.session)
	f.wait(time.Minute)
	if held := f.run(time.Minute); held < 28*time.Second || held > 30*time.Second {
		t.Errorf("it held writers for %v after its return, want nearly 30s", held)
	}
}
