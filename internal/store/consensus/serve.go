package consensus

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/internal/backoff"
)

const tendEvery = 20 * time.Millisecond

// serve runs etcd until ctx ends or the member has to wait again.
func (m *Member) serve(ctx context.Context, p pass) error {
	m.explain("starting etcd")
	e, err := m.newEngine(ctx, p)
	if err != nil {
		return err
	}
	// The filters go on before raft can receive its first message.
	e.screen(p, m.log)
	m.applyCuts(e)
	m.proxy.bar(true) // Until the database is trusted.
	e.start()
	m.setEngine(e)
	m.explain("catching up with the other members")

	vouch := sync.OnceFunc(func() {
		if err := e.measured.vouch(); err != nil {
			m.log.Warn("cannot mark the log as whole", "error", err) // A comparison is only the stricter for that.
		}
	})
	var helpers sync.WaitGroup
	var ready atomic.Bool
	helpers.Go(func() {
		// A quorum read returns only once this member has applied all that is committed.
		for e.LinearizableReadNotify(e.ctx) != nil {
			if !backoff.Sleep(e.ctx, tendEvery) {
				return
			}
		}
		// It now has whatever it forgot, so it may hear every member again.
		e.hears.Store(nil)
		vouch()
		ready.Store(m.becomeReady(e.ctx))
		m.watchStall(e)
	})
	var fork error
	helpers.Go(func() {
		if fork = m.crossCheck(e, vouch); fork != nil {
			e.cancel()
		}
	})
	helpers.Go(e.hurry)
	helpers.Go(e.forgetSilentLeader)
	helpers.Go(e.unstick)
	helpers.Go(func() { m.followSeats(e) })
	helpers.Go(func() { m.watchSpace(e) })
	helpers.Go(func() { m.yieldIfStuck(e, &ready) })
	helpers.Go(func() { m.logIfStuck(e, &ready) })
	err = m.tend(e)

	m.explain("stopping etcd")
	// Callers are turned away first, since etcd must not close under a call.
	m.setEngine(nil)
	m.setLeader("")
	m.proxy.route(nil)
	m.unguarded.route(nil)
	e.cancel()
	helpers.Wait()
	m.proxy.drain()
	m.unguarded.drain()
	e.close()
	m.publish(func(r *report) { r.State, r.Waiting = opening, "etcd is stopped" })
	if fork != nil {
		m.log.Error("setting this member's data aside, to be filled again by the others; check its disk and its memory", "cause", fork)
		return m.folder.setAside()
	}
	return err
}

func (m *Member) setEngine(e *engine) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.engine = e
}

func (m *Member) running() *engine {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.engine
}

// tend keeps the member in step with its engine, until that is told to stop.
func (m *Member) tend(e *engine) error {
	tick := time.NewTicker(tendEvery)
	defer tick.Stop()
	cutChanged := make(chan struct{}, 1)
	m.cfg.Network.Gate().OnChange(func() {
		select {
		case cutChanged <- struct{}{}:
		default:
		}
	})
	for lead, term := uint64(0), uint64(0); ; {
		elected := e.LeaderChangedNotify()
		// The term is raft's. etcd's own is that of the last entry applied, so it would
		// rise just after an election, look like another, and fail good calls.
		if l, t := e.Lead(), e.raft.Status().GetTerm(); l != lead || l != 0 && t != term {
			lead, term = l, t
			// Routing afresh fails the calls in flight, which a new leader will never answer.
			to := &e.backend
			if lead == 0 {
				to = nil
			}
			m.proxy.route(to)
			m.unguarded.route(to)
		}
		leader, addresses := "", map[string]Address{}
		voters := e.Cluster().Members()
		m.noteVoters(voters)
		for _, seat := range voters {
			if uint64(seat.ID) == lead {
				leader = seat.Name
			}
			if len(seat.ClientURLs) > 0 {
				addresses[seat.Name] = Address{seat.ClientURLs[0], seat.PeerURLs[0]}.on(m.cfg.Network)
			}
		}
		if e.AppliedIndex() >= e.CommittedIndex() && lead != 0 { // Not the addresses of long ago.
			m.learn(addresses)
		}
		m.setLeader(leader)
		m.applyCuts(e)
		select {
		case <-e.ctx.Done():
			return nil
		case <-e.StoppingNotify():
			return errors.New("etcd stopped, as it does when this member has been replaced or removed")
		case <-elected:
		case <-cutChanged:
		case <-tick.C:
		}
	}
}
