package heat

import (
	"time"

	"golang.org/x/time/rate"
)

// A server whose queue stays long does not wait for its second to end. It also samples that *spell* by
// itself, and reports on it early. The second's report has the same work, and is the only one that counts.

const (
	// longWait makes a queue long.
	longWait = 20 * time.Millisecond
	// A spell is reported once it is so old, and so many more requests have ended in it than there are
	// workers. Fewer could be chance, so a slow engine's takes longer.
	leastSpell, leastRequests = 100 * time.Millisecond, 16
	// One that has too few requests even at this age is left to the second's report.
	longestSpell = 500 * time.Millisecond
	// After so long without a look the server has been idle or paused, and its queue says nothing of demand.
	longestGap = 200 * time.Millisecond
	// A server may report early so many times in a row, and then once in so long. Only news is of use.
	earlyBurst, earlyEvery = 5, 2 * time.Second
)

// spell is a time in which the queue was long at every look.
type spell struct {
	*Meter
	began, looked time.Time
	requests      int
	firstWait     time.Duration
}

// within leaves out about what a request did before the spell, or one slow request would seem to be all of it.
func (s *spell) within(work time.Duration) time.Duration {
	return min(work, max(s.looked.Sub(s.began), leastSpell))
}

func newEarlyAllowance() *rate.Limiter { return rate.NewLimiter(rate.Every(earlyEvery), earlyBurst) }

// Look tells the meter how long a new request would wait. Call it about every 50 ms while there is work.
// It returns an early report if one is due, scaled to a whole second. See [Meter.Take] for locate.
func (m *Meter) Look(now time.Time, wait time.Duration, workers int, locate Locator) (_ Report, due bool) {
	s := m.spell
	if wait < longWait {
		m.spell = nil
		return Report{}, false
	}
	if s == nil || now.Sub(s.looked) > longestGap || now.Sub(s.began) > longestSpell {
		m.beginSpell(now, wait)
		return Report{}, false
	}
	s.looked = now
	if now.Sub(s.began) < leastSpell || s.requests < workers+leastRequests || s.spent == 0 {
		return Report{}, false
	}
	m.beginSpell(now, wait)
	// A queue that drains, as after a pause or a spike, needs no help. A wait is an estimate, and may waver by a little.
	drains := s.firstWait-wait > now.Sub(s.began)/10
	if drains || !m.early.AllowN(now, 1) {
		return Report{}, false
	}
	// Every worker was busy throughout, which gives the scale without the error of requests that are under way.
	scale := float64(workers) / s.spent.Seconds()
	report := s.Take(workers, locate)
	report.Each = time.Duration(float64(report.Each) * scale)
	return report, true
}

func (m *Meter) beginSpell(now time.Time, wait time.Duration) {
	m.spells++
	m.spell = &spell{Meter: NewMeter(m.spells), began: now, looked: now, firstWait: wait}
}
