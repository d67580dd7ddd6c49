package writers

import (
	"context"
	"fmt"
	"math"
	"sync"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/run/scrape"
)

// lagEvery is how often an acknowledged change is followed to the routers.
const lagEvery = 20 * time.Millisecond

// Stretch sums up a part of a run, or all of it.
type Stretch struct {
	Seconds float64 `json:"seconds"` // From the start of the run to its end.
	Changes int64   `json:"changes"`
	Failed  int     `json:"failed"`
	Rate    float64 `json:"rate"`
	Wait    Spread  `json:"wait_ms"`
	// Lag is from an acknowledgement until the last router answers on it.
	Lag Spread `json:"lag_ms,omitzero"`
	// The rest are the most of any one node, at the end; cores are the mean.
	MemberCores      float64 `json:"member_cores"`
	MemberResidentMB float64 `json:"member_resident_mb"`
	MemberDatabaseMB float64 `json:"member_database_mb"`
	RouterCores      float64 `json:"router_cores,omitempty"` // With the probes for lag.
	BystanderCores   float64 `json:"bystander_cores,omitempty"`
}

// Spread is a distribution of times, in milliseconds.
type Spread struct {
	P50  float64 `json:"p50"`
	P99  float64 `json:"p99"`
	P999 float64 `json:"p999"`
	Max  float64 `json:"max"`
}

func spreadOf(h *hdrhistogram.Histogram) Spread {
	at := func(q float64) float64 { return math.Round(float64(h.ValueAtQuantile(q))/100) / 10 }
	return Spread{at(50), at(99), at(99.9), at(100)}
}

// tally collects one stretch.
type tally struct {
	began     time.Time
	wait, lag *hdrhistogram.Histogram // Microseconds.
	failed    int
	cpu       map[string]float64 // By URL, at the start.
}

func newTally(cpu map[string]float64) *tally {
	most := time.Hour.Microseconds()
	return &tally{began: time.Now(), wait: hdrhistogram.New(1, most, 3), lag: hdrhistogram.New(1, most, 3), cpu: cpu}
}

type meter struct {
	Options
	ctx     context.Context
	stop    func()
	helpers sync.WaitGroup

	mu         sync.Mutex
	all, part  *tally
	followed   time.Time
	firstError error
}

func newMeter(ctx context.Context, o Options) *meter {
	m := &meter{Options: o, ctx: ctx}
	cpu := m.gauge(new(Stretch), newTally(nil))
	m.all, m.part = newTally(cpu), newTally(cpu)
	ticking, stop := context.WithCancel(ctx)
	m.stop = stop
	m.helpers.Go(func() {
		for tick := time.Tick(o.Every); o.Report != nil; {
			select {
			case <-ticking.Done():
				return
			case <-tick:
			}
			next := newTally(nil)
			m.mu.Lock()
			ended := m.part
			m.part = next
			m.mu.Unlock()
			var s Stretch
			s, next.cpu = m.sum(ended)
			o.Report(s)
		}
	})
	return m
}

func (m *meter) record(version uint64, wait time.Duration, err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, t := range [...]*tally{m.all, m.part} {
		if _ = t.wait.RecordValue(wait.Microseconds()); err != nil { // The range is an hour.
			t.failed++
		}
	}
	if err != nil && m.firstError == nil {
		m.firstError = err
	}
	if now := time.Now(); err == nil && len(m.Routers) > 0 && now.Sub(m.followed) >= lagEvery {
		m.followed = now
		m.helpers.Go(func() { m.follow(version, now) })
	}
}

// follow asks each router about a table that does not exist, which it answers
// once it has the version, and at the least cost.
func (m *meter) follow(version uint64, acknowledged time.Time) {
	var routers sync.WaitGroup
	for _, url := range m.Routers {
		routers.Go(func() {
			query := client.RouteQuery{Query: client.Query{Table: "\x00", MinVersion: version}}
			for router := (client.Router{URL: url, HTTP: m.HTTP}); m.ctx.Err() == nil && time.Since(acknowledged) < changeTimeout; time.Sleep(time.Millisecond) {
				if answer, _ := router.Route(m.ctx, query); answer.Version != nil && *answer.Version >= version {
					return
				}
			}
		})
	}
	routers.Wait()
	lag := time.Since(acknowledged).Microseconds()
	m.mu.Lock()
	defer m.mu.Unlock()
	_, _ = m.all.lag.RecordValue(lag), m.part.lag.RecordValue(lag)
}

func (m *meter) finish() (Stretch, error) {
	m.stop()
	m.helpers.Wait()
	total, _ := m.sum(m.all)
	if m.firstError != nil {
		return total, fmt.Errorf("%d changes failed, the first with: %w", total.Failed, m.firstError)
	}
	return total, nil
}

func (m *meter) sum(t *tally) (Stretch, map[string]float64) {
	s := Stretch{Seconds: math.Round(time.Since(m.all.began).Seconds()), Changes: t.wait.TotalCount(), Failed: t.failed, Wait: spreadOf(t.wait), Lag: spreadOf(t.lag)}
	s.Rate = math.Round(float64(s.Changes) / time.Since(t.began).Seconds())
	cpu := m.gauge(&s, t)
	return s, cpu
}

// gauge fills in what the nodes use, and returns the CPU time of each so far.
func (m *meter) gauge(s *Stretch, t *tally) map[string]float64 {
	cpu := map[string]float64{}
	read := func(url string, cores *float64) map[string]float64 {
		metrics := m.scrape(url)
		cpu[url] = metrics["process_cpu_seconds_total"]
		*cores = max(*cores, math.Round((cpu[url]-t.cpu[url])/time.Since(t.began).Seconds()*1000)/1000)
		return metrics
	}
	for _, url := range m.Stores {
		metrics := read(url, &s.MemberCores)
		s.MemberResidentMB = max(s.MemberResidentMB, math.Round(metrics["process_resident_memory_bytes"]/1e6))
		s.MemberDatabaseMB = max(s.MemberDatabaseMB, math.Round(metrics["tidemark_member_database_bytes"]/1e6))
	}
	for _, url := range m.Routers {
		read(url, &s.RouterCores)
	}
	for _, url := range m.Bystanders {
		read(url, &s.BystanderCores)
	}
	return cpu
}

// scrape returns a node's metrics, or none if it does not answer.
func (m *meter) scrape(url string) map[string]float64 {
	ctx, cancel := context.WithTimeout(m.ctx, time.Second)
	defer cancel()
	metrics, _ := scrape.Get(ctx, m.HTTP, url)
	return metrics
}
