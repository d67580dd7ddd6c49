package fleet

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/backoff"
	"github.com/tidemark/tidemark/internal/lab/check"
	"github.com/tidemark/tidemark/internal/lab/check/recording"
	"github.com/tidemark/tidemark/internal/lab/fleet/scene"
	"github.com/tidemark/tidemark/internal/lab/fleet/tally"
	"github.com/tidemark/tidemark/internal/lab/jsonl"
	"github.com/tidemark/tidemark/internal/lab/run/load"
	"github.com/tidemark/tidemark/internal/lab/workload/trace"
)

// sender sends one stream of queries to routers that no other sends to, so it alone can judge their order.
type sender struct {
	routers []load.Router
	queries iter.Seq2[trace.Query, error]
	// fit reports whether the i'th router should get queries, as a load balancer's check would.
	fit  func(ctx context.Context, i int) bool
	path string // Of its recording.

	out    *jsonl.Writer
	driver *load.Driver
}

// senders returns this machine's. The first sends the echoes.
func (p *play) senders() []*sender {
	sc := p.scene
	loads, all := sc.Machines.Loads, sc.Machines.Loads*sc.Senders
	var hosts []scene.Machine
	senders := []*sender{{
		queries: p.echoes(uint64(all+p.Rank), p.Run.Echoes/float64(loads)),
		fit:     func(_ context.Context, i int) bool { return !p.atRisk(hosts[i], p.now()) },
	}}
	for i := range sc.Senders {
		s := &sender{queries: p.traffic(uint64(p.Rank*sc.Senders+i), p.Run.Queries/float64(all))}
		s.fit = func(ctx context.Context, i int) bool {
			return p.get(ctx, s.routers[i].URL+"/readyz", time.Second, discard) == nil
		}
		senders = append(senders, s)
	}
	for _, m := range sc.Of(scene.Router) {
		if m.Rank%loads == p.Rank {
			hosts = append(hosts, m)
			senders[0].routers = append(senders[0].routers, load.Router{Name: scene.Name("echo", m.Rank), URL: p.network.URL(sc.Address(m, scene.Main))})
		}
		for _, r := range sc.RoutersOn(m) {
			if r%all/sc.Senders == p.Rank {
				s := senders[1+r%sc.Senders]
				s.routers = append(s.routers, load.Router{Name: scene.Name(scene.Router, r), URL: p.network.URL(sc.RouterAddress(m, r))})
			}
		}
	}
	for i, s := range senders {
		s.path = p.path(fmt.Sprintf("answers-%d.jsonl.zst", i))
	}
	return senders
}

func (p *play) connect(ctx context.Context, s *sender) error {
	script, err := load.NewScript(s.queries)
	if err != nil {
		return err
	}
	if s.out, err = jsonl.Create(s.path); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, writerPatience)
	defer cancel()
	return p.until(ctx, "connect to the routers", func() (err error) {
		s.driver, err = load.Connect(ctx, load.Config{Network: p.network, Routers: s.routers, LeastOpen: true, Timeout: tally.Timeout.Duration(), Out: s.out}, script)
		return err
	})
}

func (p *play) send(ctx context.Context, s *sender) error {
	checking, stop := context.WithCancel(ctx)
	var checks sync.WaitGroup
	for i, r := range s.routers {
		checks.Go(func() {
			var resume func()
			for again := true; again; again = backoff.Sleep(checking, pollEvery) {
				if fit := s.fit(checking, i); !fit && resume == nil {
					resume = s.driver.Skip(r.Name)
				} else if fit && resume != nil {
					resume()
					resume = nil
				}
			}
		})
	}
	err := s.driver.Start(ctx, p.zero)()
	stop()
	checks.Wait()
	return errors.Join(err, s.driver.Close(), s.out.Close())
}

// sendQueries is a load machine's part of a run. Checking waits until the end, so that it delays no query.
func (p *play) sendQueries(ctx context.Context) error {
	senders := p.senders()
	each := func(ctx context.Context, do func(context.Context, *sender) error) error {
		group, ctx := errgroup.WithContext(ctx)
		for _, s := range senders {
			group.Go(func() error { return do(ctx, s) })
		}
		return group.Wait()
	}
	if err := each(ctx, p.connect); err != nil {
		return err
	}
	p.cfg.Progress(fmt.Sprintf("the queries are made, with %.1f s to spare", time.Until(p.zero).Seconds()))
	// Spare threads would be woken for almost every reply. See [load.Script.Threads].
	cores := runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), 1+len(senders)))
	err := p.watch(ctx, func(ctx context.Context) error { return each(ctx, p.send) })
	runtime.GOMAXPROCS(cores)
	if err != nil {
		return err
	}
	var files []string
	for _, s := range senders[1:] {
		files = append(files, s.path)
	}
	return errors.Join(p.checkAnswers(ctx, files), p.tallyEchoes(senders[0].path))
}

func (p *play) checkAnswers(ctx context.Context, files []string) error {
	var acks []check.Ack
	if err := p.fetch(ctx, acksPath, decodeInto(&acks)); err != nil {
		return err
	}
	apart, err := p.fetchLog(ctx)
	if err != nil {
		return err
	}
	var mu sync.Mutex
	var troubles troubles
	machines := p.machinesOfNodes()
	p.summary.Shares = map[int]*tally.Share{}
	p.summary.Found, err = apart.Answers(files, acks, p.summary.Doubt, func(x *recording.Exchange, overdue bool) {
		mu.Lock()
		defer mu.Unlock()
		p.tallyAnswer(x, overdue, &troubles)
		p.tallyShares(x, machines)
	})
	p.summary.Troubles = troubles.list()
	return err
}

func (p *play) tallyAnswer(x *recording.Exchange, overdue bool, troubles *troubles) {
	a := &x.Answer
	trouble := func(ailment tally.Ailment, reason string) {
		troubles.add(ailment, x.Router, reason, x.Due, tally.Span{From: x.Sent, To: x.Done}, func() string { return gist(x) })
	}
	p.summary.Counts["answers checked, with probes"]++
	if overdue {
		trouble(tally.Overdue, "")
	}
	if served := a.Status == client.Complete || a.Status == client.Partial; served && a.Stale {
		trouble(tally.Stale, "")
	} else if served {
		p.summary.At(x.Done).Fresh++
	}
	if x.Probe {
		return
	}
	second := p.summary.At(x.Due)
	second.Late.Add(x.Sent-x.Due, 1)
	if a.Status != client.Complete {
		trouble(tally.Missed, cmp.Or(a.Reason, string(a.Status), "failed"))
		p.summary.Refusals.Add(x)
		return
	}
	second.Waits.Add(x.Done-x.Due, 1)
	second.Paths.Add(tally.PathOf(x))
	second.Servers += a.Servers
}

// tallyShares counts a complete answer from before any event for its router's machine, and its last server's.
func (p *play) tallyShares(x *recording.Exchange, machines map[string]scene.Machine) {
	end := p.Run.Length
	if len(p.Run.Events) > 0 {
		end = p.Run.Events[0].At
	}
	if x.Probe || x.Answer.Status != client.Complete || x.Due < p.Run.Warmup.Micros() || x.Done >= end.Micros() {
		return
	}
	for _, node := range []string{x.Router, x.Answer.Timings.Server} {
		if m, ok := machines[node]; ok {
			share := cmp.Or(p.summary.Shares[m.Index], new(tally.Share))
			share.Waits.Add(x.Done-x.Due, 1)
			share.Links.Add(recording.Micros(x.Answer.Timings.Link), 1)
			p.summary.Shares[m.Index] = share
		}
	}
}

func gist(x *recording.Exchange) string {
	missing := *cmp.Or(x.Answer.Missing, &client.Missing{})
	missing.Segments = missing.Segments[:min(len(missing.Segments), 1)]
	text, _ := json.Marshal(missing) // It was decoded from JSON.
	return fmt.Sprintf("%s after %.0f ms at an age of %d: %s %s", x.Answer.Status, (x.Done - x.Sent).Millis(), x.Answer.AgeMS, cmp.Or(x.Error, x.Answer.Error), text)
}

// tallyEchoes leaves out those that failed. As long waits, they would ease the targets.
func (p *play) tallyEchoes(path string) (err error) {
	for x := range jsonl.Until(jsonl.ReadFile[recording.Exchange](path, jsonl.Lenient), &err) {
		switch second := p.summary.At(x.Due); {
		case x.Probe:
		case x.Answer.Status == client.Complete:
			second.Echoes.Add(x.Done-x.Due, 1)
			second.EchoServers += x.Answer.Servers
		default:
			p.summary.Counts["echoes that failed"]++
		}
	}
	return err
}
