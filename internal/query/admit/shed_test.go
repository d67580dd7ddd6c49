package admit

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/query/choice"
	"github.com/tidemark/tidemark/internal/query/fair"
	"github.com/tidemark/tidemark/internal/query/loop"
)

const (
	tables = 100
	// shortWait is the target wait that holds the queue of writes to 10 ms.
	shortWait = 10 * time.Millisecond / longestQueue
)

// settings has that, and the default.
var settings = []time.Duration{shortWait, wait}

// writer is a loop with its queue of writes. A query costs it 10 µs to refuse, and cost to
// start. The query then asks some of 600 servers, at 15 µs for each write.
type writer struct {
	*Gate[query]
	cost    time.Duration
	servers int
	narrow  int // how many of the tables ask only one

	now     time.Time
	work    time.Duration // of this turn
	cpu     time.Duration // of all before
	queue   []int
	since   [600]time.Time // zero unless queued
	written loop.Place
	random  *rand.Rand

	offered, started [tables]int
}

type query struct {
	table int
	at    time.Time
}

func newWriter(wait, cost time.Duration, servers int) *writer {
	m := &writer{Gate: NewGate[query](wait), now: time.Unix(1, 0), cost: cost, servers: servers, random: rand.New(rand.NewPCG(1, 2))}
	m.core.readCPU = func() time.Duration { return m.cpu }
	return m
}

// uniform asks six servers for each query.
func uniform(wait time.Duration) *writer { return newWriter(wait, 25*time.Microsecond, 6) }

// mixed asks six on average, as the reference mix does.
func mixed(wait time.Duration) *writer {
	m := newWriter(wait, 25*time.Microsecond, 21)
	m.narrow = 75
	return m
}

func (m *writer) state() loop.Queue { return loop.Queue{Waiting: len(m.queue), Written: m.written} }

func (m *writer) start(q query, client *fair.Account[query, Use], core float64) {
	servers := m.servers
	if q.table < m.narrow {
		servers = 1
	}
	for range servers {
		if s := m.random.IntN(len(m.since)); m.since[s].IsZero() {
			m.since[s], m.queue = m.now, append(m.queue, s)
		}
	}
	m.work += m.cost
	m.started[q.table]++
	m.Started(client, time.Duration(float64(m.cost)/core))
	client.State.Finished(0, time.Duration(10+5*servers)*time.Microsecond)
}

// offer sends queries at a steady rate to a loop that gets this share of a core. It returns the
// share refused, and the wait of the others. That is their mean wait (for their turn, for that
// to end, and to be written), or the last turn plus the queue's age, whichever is longer.
func (m *writer) offer(rate, core float64, d time.Duration) (refused float64, wait time.Duration) {
	var offered, started, turnedAway, owed float64
	var last time.Duration
	m.offered, m.started = [tables]int{}, [tables]int{}
	for end, gap := m.now.Add(d), time.Millisecond; m.now.Before(end); {
		m.work = 0
		m.Turn(m.now, m.state())
		inTurn := 0
		for owed += rate * gap.Seconds(); owed >= 1; owed-- {
			q := query{m.random.IntN(tables), m.now}
			offered++
			m.offered[q.table]++
			if client := m.Account(fair.FlowOf(strconv.Itoa(q.table), 0, choice.Normal)); m.Open(len(m.queue)) {
				m.start(q, client, core)
				inTurn++
			} else {
				m.Push(client, q, m.now)
			}
		}
		for next := m.Ready(len(m.queue)); next != nil; next = m.Ready(len(m.queue)) {
			m.Remove(next)
			m.start(next.Value, next.Account, core)
			wait += m.now.Sub(next.Value.at)
			inTurn++
		}
		for _, overdue := range m.Overdue(nil) {
			m.Remove(overdue)
			m.work += 10 * time.Microsecond
			turnedAway++
		}
		for range min(8, len(m.queue)) {
			m.since[m.queue[0]] = time.Time{}
			m.queue = slices.Delete(m.queue, 0, 1)
			m.work += 15 * time.Microsecond
			m.written++
		}
		turn := time.Duration(float64(m.work) / core)
		gap = max(turn, 100*time.Microsecond)
		m.cpu, m.now = m.cpu+m.work, m.now.Add(gap)
		if len(m.queue) > 0 {
			turn += m.now.Sub(m.since[m.queue[0]])
		}
		wait += time.Duration(inTurn) * turn
		started += float64(inTurn)
		last = turn
	}
	return turnedAway / offered, max(wait/time.Duration(started), last)
}

func TestOnlyLastingOverloadIsShed(t *testing.T) {
	for name, c := range map[string]struct {
		model   func(wait time.Duration) *writer
		fits    float64
		over    float64
		wait    time.Duration
		refused float64
	}{
		"work in the turn": {func(wait time.Duration) *writer { return newWriter(wait, 100*time.Microsecond, 0) }, 9000, 20_000, 4 * time.Millisecond, 0.6},
		// This rate keeps the core full, and fits only because the queue is long.
		// With 0.6 refused, about nine tenths of it is still served.
		"work in the queue, narrow and wide": {mixed, 15_000, 33_000, 9 * time.Millisecond, 0.6},
		// Where queries look alike and tables do not share servers, there is nothing to
		// choose by, and even a queue held at exactly this wait would refuse 0.66.
		"work in the queue": {uniform, 15_000, 33_000, 9 * time.Millisecond, 0.72},
	} {
		for _, setting := range settings {
			t.Run(name+", "+setting.String(), func(t *testing.T) {
				m, over, mostWait := c.model(setting), c.over, c.wait
				// A queue that is 30 ms longer holds nearly twice the load.
				if setting == wait && m.servers > 0 {
					over, mostWait = 45_000, longestQueue*wait
				}
				if refused, _ := m.offer(c.fits, 1, time.Second); refused > 0 {
					t.Errorf("refused %.2f of a load that fits", refused)
				}
				if refused, _ := m.offer(over, 1, 80*time.Millisecond); refused > 0 {
					t.Errorf("refused %.2f of a short burst", refused)
				}
				m.offer(over, 1, 2*time.Second)
				if refused, wait := m.offer(over, 1, time.Second); refused > c.refused || wait < 0 || wait > mostWait {
					t.Errorf("at over twice the load: refused %.2f, with a wait of %v", refused, wait)
				}
				m.offer(c.fits, 1, 200*time.Millisecond)
				if refused, _ := m.offer(c.fits, 1, time.Second); refused > 0 {
					t.Errorf("still refusing %.2f after the overload", refused)
				}
				if refused, _ := m.offer(c.fits*0.57, 0.5, 2*time.Second); refused > 0 {
					t.Errorf("refused %.2f because of another process", refused)
				}
			})
		}
	}
}

// Goodput halves if refusing makes the queue of writes short, since fewer queries then share each write.
func TestAnOverloadedLoopAnswersNineTenthsOfWhatItHasTimeFor(t *testing.T) {
	const peak = 30_000
	// Seconds: of a refusal, of a start, and in each second of writing to every server once in 40 ms.
	const refusal, start, writing = 10e-6, 25e-6, 600 * 15e-6 / 0.04
	for name, model := range map[string]func(time.Duration) *writer{"uniform": uniform, "mixed": mixed} {
		m := model(wait)
		if refused, _ := m.offer(peak, 1, 3*time.Second); refused > 0 {
			t.Fatalf("%s: refused %.2f of the peak", name, refused)
		}
		for _, rate := range []float64{1.2 * peak, 1.5 * peak, 2 * peak} {
			m.offer(rate, 1, 2*time.Second)
			m.offer(rate, 1, time.Second)
			answered := 0
			for _, n := range m.started {
				answered += n
			}
			if want := 0.9 * (1 - writing - rate*refusal) / (start - refusal); float64(answered) < want {
				t.Errorf("%s: answered %d of %v, want %.0f", name, answered, rate, want)
			}
		}
	}
}

func TestSheddingRefusesSomeOfEveryTableThatAsksTooMuchAndStarvesNone(t *testing.T) {
	for _, setting := range settings {
		m := uniform(setting)
		m.offer(40_000, 1, time.Second)
		for second := range 10 {
			m.offer(40_000, 1, time.Second)
			for table, started := range m.started {
				if started == 0 || started >= m.offered[table] {
					t.Fatalf("%v: in second %d, table %d had %d of %d started", setting, second, table, started, m.offered[table])
				}
			}
		}
	}
}

func TestMildOverloadIsBorneLongerThanSevere(t *testing.T) {
	// The default's queue carries twice the load.
	for _, c := range []struct {
		setting time.Duration
		rate    float64
		borne   bool
	}{{shortWait, 20_000, true}, {shortWait, 39_000, false}, {wait, 40_000, true}, {wait, 78_000, false}} {
		m, rate, borne := uniform(c.setting), c.rate, c.borne
		if refused, _ := m.offer(rate, 1, 500*time.Millisecond); (refused == 0) != borne {
			t.Errorf("refused %.2f of half a second at %v", refused, rate)
		}
		if refused, _ := m.offer(rate, 1, 500*time.Millisecond); refused == 0 {
			t.Errorf("refused nothing of a second at %v", rate)
		}
	}
}

// These rates need a longer queue than a loop keeps under heavy overload.
func TestALoadThatOnlyJustFitsIsCarriedWholeAgainAfterAnOverload(t *testing.T) {
	for setting, most := range map[time.Duration]float64{shortWait: 17_000, wait: 30_000} {
		for rate := most - 1500; rate <= most; rate += 500 {
			m := uniform(setting)
			if refused, _ := m.offer(rate, 1, 3*time.Second); refused > 0 {
				t.Fatalf("%v a second does not fit: refused %.2f", rate, refused)
			}
			m.offer(2*most-1000, 1, time.Second)
			m.offer(rate, 1, 3*time.Second)
			if refused, _ := m.offer(rate, 1, 3*time.Second); refused > 0 {
				t.Errorf("%v a second: still refusing %.4f, 3 s after the overload", rate, refused)
			}
		}
	}
}

// The bounds are relative to the other tables, so they hold whatever share is refused.
func TestOverloadRefusesEveryTableAboutAsOften(t *testing.T) {
	for _, setting := range settings {
		m := uniform(setting)
		m.offer(40_000, 1, time.Second)
		if refused, _ := m.offer(40_000, 1, 5*time.Second); refused < 0.1 || refused > 0.9 {
			t.Fatalf("refused %.2f, want a tenth to nine tenths", refused)
		}
		all := 0
		for _, n := range m.started {
			all += n
		}
		for table, n := range m.started {
			if mean := all / tables; n < mean*2/3 || n > mean*4/3 {
				t.Errorf("table %d had %d started, and the mean is %d", table, n, mean)
			}
		}
	}
}

func TestWideQueriesAreRefusedFirstButDoNotStarve(t *testing.T) {
	for rate, setting := range map[float64]time.Duration{22_000: shortWait, 33_000: shortWait, 50_000: shortWait, 75_000: shortWait, 36_000: wait, 45_000: wait, 60_000: wait} {
		m := mixed(setting)
		m.offer(rate, 1, 2*time.Second)
		m.offer(rate, 1, 2*time.Second)
		var narrow, wide int // for each table of its sort, times the number of both
		for table, n := range m.started {
			if table < m.narrow {
				narrow += n * (tables - m.narrow)
			} else {
				wide += n * m.narrow
			}
		}
		if wide >= narrow || 3*wide < narrow {
			t.Errorf("at %v a second, a table of wide queries had %.2f as many started as one of narrow ones", rate, float64(wide)/float64(narrow))
		}
	}
}
