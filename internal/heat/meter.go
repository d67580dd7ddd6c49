package heat

import (
	"math/rand/v2"
	"time"

	"golang.org/x/time/rate"
)

// finest is the least work that a sample stands for.
const finest = 10 * time.Microsecond

// Meter samples one server's requests. Most calls only add to a counter. It is not
// safe for concurrent use.
type Meter struct {
	random *rand.Rand
	// A sample is taken each time that owed reaches each.
	each, owed time.Duration
	samples    []Sample
	refusals   int
	// spent over read is the recent work for a segment, which prices a refused request.
	spent time.Duration
	read  int

	spell  *spell // nil while the queue is short
	spells uint64 // so far, which seeds the next
	early  *rate.Limiter
}

// NewMeter returns a meter that has seen nothing.
func NewMeter(seed uint64) *Meter {
	return &Meter{random: rand.New(rand.NewPCG(seed, 0)), each: finest, early: newEarlyAllowance()}
}

// Worked records a request that held a worker for some time, whether or not it finished.
func (m *Meter) Worked(table, client string, ids []uint64, work time.Duration) {
	m.read += len(ids)
	if s := m.spell; s != nil {
		s.requests++
		s.read += len(ids)
	}
	m.Working(table, client, ids, work)
}

// Working records some of the time of a request that goes on. Worked takes the rest.
func (m *Meter) Working(table, client string, ids []uint64, work time.Duration) {
	if s := m.spell; s != nil {
		s.Working(table, client, ids, s.within(work))
	}
	m.spent += work
	m.sample(Sample{Table: table, Client: client}, ids, work)
}

// Refused records a request that the server was too full for.
func (m *Meter) Refused(table, client string, ids []uint64) {
	if s := m.spell; s != nil {
		s.requests++
		s.Refused(table, client, ids)
	}
	m.refusals++
	work := m.spent / time.Duration(max(1, m.read)) * time.Duration(len(ids))
	m.sample(Sample{Table: table, Client: client, Refused: true}, ids, work)
}

func (m *Meter) sample(s Sample, ids []uint64, work time.Duration) {
	if len(ids) == 0 {
		return
	}
	m.owed += work
	for len(m.samples)+int(m.owed/m.each) > MaxSamples {
		m.coarsen()
	}
	for ; m.owed >= m.each; m.owed -= m.each {
		s.ID = ids[m.random.IntN(len(ids))]
		m.samples = append(m.samples, s)
	}
}

// coarsen keeps every other sample, and lets each stand for twice as much.
func (m *Meter) coarsen() {
	kept := m.samples[:0]
	for i := m.random.IntN(2); i < len(m.samples); i += 2 {
		kept = append(kept, m.samples[i])
	}
	m.samples = kept
	m.each *= 2
}

// Locator finds a segment's place.
type Locator func(table string, id uint64) (Place, bool)

// Take returns the report, and starts the next. A sample has only the ID of its place so
// far: locate gives the rest, or false for a segment that the server no longer has.
func (m *Meter) Take(workers int, locate Locator) Report {
	report := Report{Workers: workers, Each: m.each, Refusals: m.refusals}
	for _, s := range m.samples {
		var found bool
		if s.Place, found = locate(s.Table, s.ID); found {
			report.Samples = append(report.Samples, s)
		}
	}
	m.samples, m.refusals = m.samples[:0], 0
	m.each, m.owed = finest, 0
	// Older requests count for less. A server that finishes none keeps its last price.
	if m.read > MaxSamples {
		m.spent, m.read = m.spent/2, m.read/2
	}
	return report
}
