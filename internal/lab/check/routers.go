package check

import (
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/internal/lab/check/recording"
)

// checkRouters checks the promises that are about time, and measures lag.
func (c *checker) checkRouters() {
	lags := slices.Repeat([]micros{-1}, len(c.writes))
	var mu sync.Mutex
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for router, seen := range c.seen {
		group.Go(func() error {
			c.checkForward(router, seen)
			c.checkCurrent(router, seen)
			own := c.lagsAt(router, seen)
			mu.Lock()
			defer mu.Unlock()
			for i, lag := range own {
				lags[i] = max(lags[i], lag)
			}
			return nil
		})
	}
	_ = group.Wait() // Nothing fails.
	lags = slices.DeleteFunc(lags, func(lag micros) bool { return lag < 0 })
	slices.Sort(lags)
	c.report.OwedChanges = len(lags)
	c.report.P99LagMS, c.report.MaxLagMS = quantile(lags, 0.99).Millis(), quantile(lags, 1).Millis()
}

// replies is when the sightings that keep accepts showed each version.
func replies(seen []sighting, keep func(*sighting) bool, shift micros) timeline {
	var marks []mark
	for i := range seen {
		if s := &seen[i]; s.versioned && keep(s) {
			marks = append(marks, mark{s.done - shift, s.version})
		}
	}
	return newTimeline(marks)
}

func everyOne(*sighting) bool { return true }

// checkForward orders one shard's requests exactly, and different shards' as
// far as the doubt about their clocks allows.
func (c *checker) checkForward(router string, seen []sighting) {
	all := replies(seen, everyOne, 0)
	own := make([]timeline, len(c.shards))
	for i, shard := range c.shards[1:] {
		own[i+1] = replies(seen, func(s *sighting) bool { return int(s.shard) == i+1 }, shard.Offset[1]-shard.Offset[0])
	}
	for _, s := range seen {
		if least := max(all.before(s.sent).version, own[s.shard].before(s.sent).version); s.versioned && s.version < least {
			c.flag(Forward, "%s answered a request sent at %.3f s on version %d, after it had answered on %d", router, seconds(s.sent), s.version, least)
		}
	}
}

// connected reports whether the router could reach a quorum for the 2 s after an acknowledgement.
func (c *checker) connected(away spans, w *recording.Write) bool {
	return w.Version != 0 && !away.meets(w.Done, w.Done+maxLag) && !c.schedule.outages.meets(w.Done, w.Done+maxLag)
}

func (c *checker) checkCurrent(router string, seen []sighting) {
	n := c.schedule.nodes[router]
	var marks []mark
	for i := range c.writes {
		if w := &c.writes[i]; c.connected(n.faulted, w) {
			marks = append(marks, mark{w.Done + maxLag, w.Version})
		}
	}
	due, severed := newTimeline(marks), union(n.severed, c.schedule.blackouts)
	for _, s := range seen {
		if !s.versioned {
			continue
		}
		behind := func(rule Rule, m mark, ackedAt micros, why string) bool {
			if s.version < m.version {
				c.flag(rule, "%s answered a request sent at %.3f s on version %d (age %.0f ms), but %d was acknowledged at %.3f s, %s",
					router, seconds(s.sent), s.version, s.age.Millis(), m.version, seconds(ackedAt), why)
			}
			return s.version < m.version
		}
		acked := func(rule Rule, by micros, why string) bool {
			m := c.acks.before(by)
			return behind(rule, m, m.at, why)
		}
		owed := due.before(s.sent)
		late := behind(Lag, owed, owed.at-maxLag, "and it was connected for the next 2 s")
		if s.outcome < partial {
			continue
		}
		if i, _ := slices.BinarySearch(n.restarts, s.sent); i > 0 {
			acked(Barrier, n.restarts[i-1], "before it restarted")
		}
		switch {
		case acked(Freshness, s.sent-s.age-recording.Millisecond, "before the time as of which it claims to be fresh"):
		case s.stale:
		case !late && acked(Freshness, s.sent-maxLag, "over 2 s before, and the answer is not stale"):
		case s.age > maxFresh || severed.covers(s.sent-maxFresh, s.done):
			c.flag(Freshness, "%s had gone over 10 s without the store at %.3f s, yet its answer is not stale", router, seconds(s.sent))
		}
	}
}

// lagsAt bounds how long after each acknowledgement the router had the change,
// by the first answer that showed it. It is -1 where there is no telling.
func (c *checker) lagsAt(router string, seen []sighting) []micros {
	shown, n := replies(seen, everyOne, 0), c.schedule.nodes[router]
	// A restarted router is connected at once, but shows nothing until it is ready.
	away := union(n.faulted, n.silent)
	lags := make([]micros, len(c.writes))
	for i := range c.writes {
		w := &c.writes[i]
		at, ok := shown.reaching(w.Version)
		if lags[i] = max(0, at-w.Done); !ok || !c.connected(away, w) {
			lags[i] = -1
		}
	}
	return lags
}
