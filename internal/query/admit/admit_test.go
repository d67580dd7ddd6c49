package admit

import (
	"fmt"
	"hash/crc32"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/query/choice"
	"github.com/tidemark/tidemark/internal/query/fair"
	"github.com/tidemark/tidemark/internal/query/loop"
)

const wait = 10 * time.Millisecond

// source is a steady stream of queries, and what came of them.
type source struct {
	table, client string
	priority      choice.Priority
	cost          time.Duration
	load          float64 // as a share of the loop's time

	owed              float64
	answered, refused int
	longest           time.Duration
}

func (s *source) share(of time.Duration) float64 {
	return float64(time.Duration(s.answered)*s.cost) / float64(of)
}

type arrival struct {
	from *source
	at   time.Time
}

// model is a loop that starts one query in each turn, in virtual time.
type model struct {
	*Gate[arrival]
	now time.Time
}

func newModel() *model { return &model{NewGate[arrival](wait), time.Unix(1, 0)} }

func flowOf(table, client string, priority choice.Priority) fair.Flow {
	return fair.FlowOf(table, crc32.ChecksumIEEE([]byte(client)), priority)
}

func (m *model) push(s *source) {
	m.Push(m.Account(flowOf(s.table, s.client, s.priority)), arrival{s, m.now}, m.now)
}

func (m *model) run(d time.Duration, sources ...*source) {
	for _, s := range sources {
		s.answered, s.refused, s.longest = 0, 0, 0
	}
	for end := m.now.Add(d); m.now.Before(end); {
		turn := 20 * time.Microsecond
		if w := m.Ready(0); w != nil {
			s := w.Value.from
			m.Remove(w)
			m.Started(w.Account, s.cost)
			s.answered++
			s.longest = max(s.longest, m.now.Sub(w.Value.at))
			turn = s.cost
		}
		m.now = m.now.Add(turn)
		m.Turn(m.now, loop.Queue{})
		for _, w := range m.Overdue(nil) {
			m.Remove(w)
			w.Value.from.refused++
		}
		for _, s := range sources {
			for s.owed += s.load * float64(turn) / float64(s.cost); s.owed >= 1; s.owed-- {
				m.push(s)
			}
		}
	}
}

func TestOnlyFlowsThatAskForMoreThanTheirShareAreRefused(t *testing.T) {
	const cheap, costly = 50 * time.Microsecond, time.Millisecond
	type want struct {
		source
		share float64
	}
	for name, flows := range map[string][]*want{
		"by cost, not by number": {
			{source{table: "a", cost: costly, load: 3}, 0.7},
			{source{table: "b", cost: cheap, load: 0.3}, 0.3},
		},
		"two floods": {
			{source{table: "a", cost: costly, load: 3}, 0.45},
			{source{table: "b", cost: cheap, load: 1}, 0.45},
			{source{table: "c", cost: cheap, load: 0.1}, 0.1},
		},
		"tables first, then clients": {
			{source{table: "a", client: "x", cost: cheap, load: 1}, 0.25},
			{source{table: "a", client: "y", cost: costly, load: 1}, 0.25},
			{source{table: "a", client: "z", cost: cheap, load: 0.05}, 0.05},
			{source{table: "b", cost: cheap, load: 0.45}, 0.45},
		},
		"low priority gives way": {
			{source{table: "a", priority: choice.Low, cost: cheap, load: 2}, 0.1},
			{source{table: "a", cost: cheap, load: 0.9}, 0.9},
		},
		"high priority shuts nobody out": {
			{source{table: "a", priority: choice.High, cost: cheap, load: 2}, 0.95},
			{source{table: "b", cost: cheap, load: 0.05}, 0.05},
		},
	} {
		t.Run(name, func(t *testing.T) {
			var sources []*source
			for _, f := range flows {
				sources = append(sources, &f.source)
			}
			m := newModel()
			m.run(2*time.Second, sources...)
			m.run(time.Second, sources...)
			for _, f := range flows {
				got := f.source.share(time.Second)
				if got < f.share-0.02 || got > f.share+0.02 || (f.refused > 0) != (f.share < f.load) || f.longest > wait {
					t.Errorf("%+v had %.2f of the time, want %.2f", f.source, got, f.share)
				}
			}
		})
	}
}

func TestABurstOrAPauseIsAnsweredLateAndAnOverloadIsSoonOver(t *testing.T) {
	m, s := newModel(), &source{table: "a", cost: 100 * time.Microsecond, load: 0.5}
	for range 2000 {
		m.push(s)
	}
	m.now = m.now.Add(time.Minute)
	if m.run(time.Second, s); s.refused > 0 || m.Len() > 1 {
		t.Fatalf("%d of a burst were refused, and %d still wait", s.refused, m.Len())
	}

	// Even a slight excess must not build a long queue.
	s.load = 1.05
	m.run(2*time.Second, s)
	if m.run(time.Second, s); s.refused < 400 || s.refused > 600 || s.longest > wait {
		t.Fatalf("at 105%%: %+v", s)
	}

	s.load = 0.9
	m.run(50*time.Millisecond, s)
	if m.run(time.Second, s); s.refused > 0 {
		t.Fatalf("%d were refused after the overload", s.refused)
	}
}

func TestOthersAreWrittenFirstOnlyWhileOneFlowTakesMostOfABusyLoop(t *testing.T) {
	for _, c := range []struct {
		a, b float64
		want bool
	}{{3, 0.1, true}, {0.1, 0.01, false}, {2, 2, false}} {
		m := newModel()
		m.run(time.Second, &source{table: "a", cost: time.Millisecond, load: c.a}, &source{table: "b", cost: time.Millisecond, load: c.b})
		is := func(table, client string) bool { return m.WritesFirst(m.Account(flowOf(table, client, choice.Normal))) }
		if is("a", "") || is("b", "") != c.want || is("a", "other") != c.want {
			t.Errorf("%+v: got %v, %v and %v", c, is("a", ""), is("b", ""), is("a", "other"))
		}
	}
}

func TestAStallIsNotChargedToTheQueryThatMetIt(t *testing.T) {
	var start mean
	for range 100 {
		start.add(20 * time.Microsecond)
	}
	if got := start.add(time.Second); got > time.Millisecond {
		t.Errorf("a stall was charged as %v", got)
	}
	for range 12 {
		start.add(5 * time.Millisecond)
	}
	if got := start.add(5 * time.Millisecond); got != 5*time.Millisecond {
		t.Errorf("queries that take 5 ms are charged %v", got)
	}
}

func TestAPoolAlwaysHasRoomForANewcomer(t *testing.T) {
	p := NewPool(8000, 3)
	fill := func(table, client string, priority choice.Priority) (n int64) {
		for p.Take(flowOf(table, client, priority), 1, 0) {
			n++
		}
		return n
	}
	if got := fill("a", "", choice.Low); got != 4800 {
		t.Errorf("low priority took %d", got)
	}
	p.Give(flowOf("a", "", choice.Low), 4800)
	if got := fill("a", "", choice.Normal); got != 6000 {
		t.Errorf("one client took %d", got)
	}
	for client := range 1000 {
		fill("a", fmt.Sprint(client), choice.Normal)
	}
	// In one run of about 16,000, the two tables fall on the same counter.
	if used, got := p.Used(), fill("b", "", choice.Normal); used != 7000 || got < 600 {
		t.Errorf("one table took %d, and then another %d", used, got)
	}
}

func TestAQueryThatIsAloneMayHaveAllOfAPool(t *testing.T) {
	p, f := NewPool(100, 1), flowOf("a", "", choice.Low)
	if !p.Take(f, 60, 0) || p.Take(f, 1, 0) || !p.Take(f, 40, 60) || p.Take(f, 1, 100) || p.Used() != 100 {
		t.Errorf("%d are in use", p.Used())
	}
}

func TestTheQueueOfWritesHoldsFourWaitsAndIsShorterTheMoreIsRefused(t *testing.T) {
	// Ten writes in each turn of 200 µs make 500 in the target wait.
	for _, c := range []struct {
		writes        loop.Place
		refused, want int
	}{{10, 0, 2000}, {5, 0, 1000}, {10, 1, 1937}, {10, 4, 1875}} {
		g, now, queue := NewGate[int](wait), time.Unix(1, 0), loop.Queue{Waiting: 1}
		g.core.readCPU = func() time.Duration { return time.Duration(now.UnixNano()) }
		client := g.Account(flowOf("a", "", choice.Normal))
		for range 5000 {
			for range 4 {
				g.Started(client, 200*time.Microsecond)
			}
			if g.Open(0) {
				t.Fatal("a turn has time for more than its quantum")
			}
			g.refused += float64(c.refused)
			now, queue.Written = now.Add(200*time.Microsecond), queue.Written+c.writes
			g.Turn(now, queue)
		}
		if !g.Open(c.want-10) || g.Open(c.want+10) {
			t.Errorf("%+v: there is room for %d", c, g.room)
		}
	}
}

func BenchmarkAQueryThatDoesNotWait(b *testing.B) {
	places, g := NewPool(8192, 3), NewGate[int](wait)
	for b.ReportAllocs(); b.Loop(); {
		now, f := time.Now(), fair.FlowOf("table-003", 0, choice.Normal)
		places.Take(f, 1, 0)
		g.Turn(now, loop.Queue{})
		a := g.Account(f)
		g.WritesFirst(a)
		g.Started(a, time.Since(now))
		a.State.Finished(0, time.Microsecond)
		places.Give(f, 1)
	}
}
