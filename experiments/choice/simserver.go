package main

import (
	"slices"
	"time"

	"github.com/tidemark/tidemark/dataserver"
	"github.com/tidemark/tidemark/internal/heat"
	"github.com/tidemark/tidemark/internal/lab/stub/work"
	"github.com/tidemark/tidemark/internal/protocol/datawire"
	"github.com/tidemark/tidemark/internal/query/backlog"
	"github.com/tidemark/tidemark/internal/query/choice"
	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/scatter"
)

type simRequest struct {
	query    *simQuery
	server   *simServer
	ticket   scatter.Ticket
	segments int
	ids      []placement.SegmentID // only for a meter
	item     backlog.Item[*simRequest]
	sent     time.Time
	closed   bool // at the router
	// Of the threads that share the router's request, so many are not yet closed.
	threads  int
	unclosed *int
}

// close ends the request at its router. The report is nil unless the server replied.
func (r *simRequest) close(report *choice.Report) {
	r.closed = true
	*r.unclosed--
	w := r.query.world
	if watcher := w.designs[r.query.router].watcher; watcher != nil && *r.unclosed == 0 {
		watcher.Ended(r.server.id, w.now.Sub(r.sent), report)
	}
}

// simServer does what dataserver.Handler and the stub do.
type simServer struct {
	world   *world
	id      placement.ServerID
	weather work.Weather
	queue   *backlog.Queue[*simRequest]
	machine *work.Machine[*simRequest]
	inHand  []*simRequest
	meter   *heat.Meter // nil while the placement is fixed
	// early has the meter's early reports of this round, whose samples locate places.
	early  []heat.Report
	locate heat.Locator

	in, out      []wire // by router
	due          time.Time
	beating      bool
	slowdown     float64
	stoppedUntil time.Time
	killed       bool
	// delays is what each request takes beyond the model, by kind of query.
	delays map[uint64]time.Duration
	// tamper, if set, changes each frame as it is sent.
	tamper func(datawire.Kind, choice.Report) (datawire.Kind, choice.Report)
}

func newSimServer(w *world, id placement.ServerID, name string) *simServer {
	mostYield := choice.MostYield
	if w.model.InOrder {
		mostYield = 0
	}
	return &simServer{
		world: w, id: id, weather: w.model.Weather(name), slowdown: 1,
		queue:   backlog.New[*simRequest](backlog.Config{Workers: w.model.Workers, MaxWait: dataserver.DefaultMaxWait, MostYield: mostYield}),
		machine: work.NewMachine[*simRequest](w.model, name, w.random),
		in:      make([]wire, len(w.routers)), out: make([]wire, len(w.routers)),
	}
}

// step does something at the server, once it is not paused, and then takes a turn.
func (s *simServer) step(do func()) {
	w := s.world
	pause := s.machine.Paused(w.now)
	if !s.killed {
		pause = max(pause, s.stoppedUntil.Sub(w.now))
	}
	if pause > 0 {
		// What arrived in the pause keeps its order.
		w.at(w.now.Add(pause+(time.Minute-pause)/(1<<12)), func() { s.step(do) })
		return
	}
	do()
	s.turn()
}

func (s *simServer) deliver(router int, do func()) {
	s.world.cross(&s.in[router], &s.out[router], func() { s.step(do) })
}

func (s *simServer) send(r *simRequest, kind datawire.Kind, report choice.Report) {
	if s.tamper != nil {
		kind, report = s.tamper(kind, report)
	}
	s.world.cross(&s.out[r.query.router], &s.in[r.query.router], func() { r.query.hear(r, kind, report) })
}

func (s *simServer) admit(r *simRequest) {
	now := s.world.now
	if s.killed {
		s.world.cross(&s.out[r.query.router], &s.in[r.query.router], func() { r.query.lose(r, (*scatter.Run[struct{}]).Fail) })
		return
	}
	wait, accepted := s.queue.Add(now, &r.item)
	if !accepted {
		if s.meter != nil {
			s.meter.Refused(r.query.query.Table, "", r.ids)
		}
		s.send(r, datawire.Full, choice.Report{Load: s.queue.Load(now)})
		return
	}
	s.inHand = append(s.inHand, r)
	if r.item.Running() {
		s.start(r)
	} else if r.item.Patience > 0 && wait > r.item.Patience {
		s.send(r, datawire.Queued, choice.Report{Load: s.queue.Load(now), Queued: wait})
	}
}

func (s *simServer) start(r *simRequest) {
	q := &r.query.query
	delay := s.delays[q.Kind]
	if r.query.client == slowTenant {
		delay = tenantTakes
	}
	s.machine.Start(s.world.now, r, delay+s.world.model.Mean(work.QueryOf(q.Table, q.Start, q.End), r.segments)/time.Duration(r.threads))
}

func (s *simServer) cancel(r *simRequest) {
	if slices.Contains(s.inHand, r) {
		s.machine.Stop(s.world.now, r)
		s.end(r, datawire.Cancelled)
	}
}

func (s *simServer) end(r *simRequest, kind datawire.Kind) {
	s.inHand = slices.DeleteFunc(s.inHand, func(other *simRequest) bool { return other == r })
	report := s.queue.Remove(s.world.now, &r.item, kind == datawire.Result)
	if s.meter != nil && report.Ran > 0 {
		s.meter.Worked(r.query.query.Table, "", r.ids, report.Ran)
	}
	s.send(r, kind, report)
}

func (s *simServer) turn() {
	w := s.world
	for r, ok := s.machine.Finished(w.now); ok; r, ok = s.machine.Finished(w.now) {
		s.end(r, datawire.Result)
	}
	for item := s.queue.Next(w.now); item != nil; item = s.queue.Next(w.now) {
		s.start(item.Value)
	}
	if done := s.machine.TakeWork(); w.now.Sub(w.zero) >= w.scene.warmup {
		w.tally.work += float64(done)
	}
	if due := s.machine.Due(); !due.IsZero() && !due.Equal(s.due) {
		s.due = due
		w.at(due, func() {
			if s.due.Equal(due) {
				s.step(func() {})
			}
		})
	}
	if len(s.inHand) > 0 && !s.beating {
		s.beating = true
		w.at(w.now.Add(50*time.Millisecond), func() { s.step(s.beat) })
	}
}

func (s *simServer) beat() {
	s.beating = false
	if item := s.queue.Evict(s.world.now); item != nil {
		s.machine.Stop(s.world.now, item.Value)
		s.queue.Requeue(s.world.now, item)
	}
	if s.meter != nil {
		if report, due := s.meter.Look(s.world.now, s.queue.Load(s.world.now).Wait, s.queue.Workers(), s.locate); due {
			s.early = append(s.early, report)
		}
	}
	told := make([]bool, len(s.out))
	for _, r := range s.inHand {
		if !told[r.query.router] {
			told[r.query.router] = true
			s.send(r, datawire.Beat, choice.Report{Load: s.queue.Load(s.world.now)})
		}
	}
}

// suffer begins a fault. The store never marks the server down, which is the harder case.
func (s *simServer) suffer(fault string, until time.Time) {
	w := s.world
	switch fault {
	case "slow":
		s.slowdown = 10
	case "pause":
		s.stoppedUntil = until
	case "kill":
		s.stoppedUntil, s.killed = until, true
		for _, r := range s.inHand {
			s.machine.Stop(w.now, r)
			s.queue.Remove(w.now, &r.item, false)
			w.cross(&s.out[r.query.router], &s.in[r.query.router], func() { r.query.lose(r, (*scatter.Run[struct{}]).Broke) })
		}
		s.inHand = nil
	}
	s.machine.Slow(w.now, s.slowdown)
	w.at(until, func() {
		s.slowdown, s.killed = 1, false
		s.machine.Slow(w.now, 1)
	})
}
