package slots

import (
	"math"
	"slices"
	"time"
)

// keptTimes is more than a first turn has.
const keptTimes = 4 * most

// Sample has the times of the requests that ran with one number of workers.
type Sample struct {
	begun, finished float64
	first           []float64 // up to keptTimes, in seconds
	seconds, logs   moments
}

func (s *Sample) begin() *Sample {
	s.begun++
	return s
}

// Add takes a request that [Gauge.Started] gave this Sample. One that was cut short used the engine, and gained nothing.
func (s *Sample) Add(ran time.Duration, finished bool) {
	seconds := max(ran, time.Microsecond).Seconds()
	if len(s.first) < keptTimes {
		s.first = append(s.first, seconds)
	}
	s.seconds.add(seconds)
	s.logs.add(math.Log(seconds))
	if finished {
		s.finished++
	}
}

func (s *Sample) lostWork() bool { return s.finished < s.seconds.n }

// unevenness is how many times as long as the mean are the requests that take most of the time, up to 8.
func (s *Sample) unevenness() int {
	if s.seconds.n == 0 {
		return 1
	}
	return min(int(math.Round(s.seconds.squares/s.seconds.sum/s.seconds.mean())), 8)
}

// meanSlowdown compares the time for each answer. It gives the engine's rate exactly, but mixed costs make it slow to settle.
func meanSlowdown(all, half *Sample) (slowdown float64, precise bool) {
	doubt := math.Hypot(all.seconds.doubt()/all.seconds.mean(), half.seconds.doubt()/half.seconds.mean())
	return (all.seconds.sum / all.finished) / (half.seconds.sum / half.finished), doubt <= precision && min(all.finished, half.finished) >= 16
}

// seemsUnslowed compares geometric means, which settle far sooner. Any queue in the engine shows in
// them, but larger than it is, so they can only speak for more workers.
func seemsUnslowed(all, half *Sample) bool {
	atMost := all.logs.mean() - half.logs.mean() + math.Hypot(all.logs.doubt(), half.logs.doubt())
	return atMost < math.Log(unslowed) && all.finished > 0.8*all.logs.n
}

// seemsHalved compares medians, which a single turn gives roughly even if costs are mixed.
func seemsHalved(all, half *Sample) bool { return all.median() > math.Sqrt2*half.median() }

// median takes the requests that still run for the longest. To leave them out would favour the later turn.
func (s *Sample) median() float64 {
	middle := int(s.begun) / 2
	if middle >= len(s.first) || s.begun > keptTimes {
		return math.NaN()
	}
	slices.Sort(s.first)
	return s.first[middle]
}

type moments struct{ n, sum, squares float64 }

func (m *moments) add(x float64) {
	m.n++
	m.sum += x
	m.squares += x * x
}

func (m *moments) mean() float64 { return m.sum / m.n }

// doubt is the standard error of the mean.
func (m *moments) doubt() float64 { return math.Sqrt(max(m.squares/m.n-m.mean()*m.mean(), 0) / m.n) }
