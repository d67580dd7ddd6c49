package router

import (
	"time"

	"github.com/tidemark/tidemark/internal/backoff"
	"github.com/tidemark/tidemark/internal/pace"
	"github.com/tidemark/tidemark/internal/protocol/datawire"
	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
)

// A loop opens its connections ahead of need, so that queries do not each wait for a
// dial and a handshake. It takes no clients until it has tried every server once.
const (
	warmGap  = 5 * time.Millisecond
	warmRest = 5 * time.Second // between passes over the servers
	// A loop that has clients dials few servers at once, so as not to delay them.
	dialsWhenCold, dialsWhenWarm = 64, 2
	// maxDialWait is how long a pass waits when no dial ends. A server that is silent
	// takes seconds to fail, and must not keep the router unready for that long.
	maxDialWait = 250 * time.Millisecond
	// longestDials bounds the wait even while dials keep ending, as queries' own do for dead servers.
	longestDials = 2 * time.Second
)

type warmer struct {
	due  time.Time
	next placement.ServerID
	warm bool

	dialling int       // as last seen
	silent   int       // how many of those are no longer waited for
	openedAt time.Time // when this pass last began one
	movedAt  time.Time // when a dial last began or ended
}

// warm opens a few connections if it is time to, and returns when it next is.
func (w *worker) warm() time.Time {
	m, now := &w.warmer, w.Loop.Now()
	if !w.Wanted() {
		return time.Time{}
	}
	if now.Before(m.due) {
		return m.due
	}
	m.due = now.Add(warmGap)
	snapshot := w.router.feed.View().Snapshot
	if snapshot == nil {
		return m.due
	}

	most := dialsWhenCold
	if m.warm {
		most = dialsWhenWarm
	}
	awaited := m.awaited(now, w.servers.Dialling())
	for ; awaited < most && m.next < snapshot.NextServerID(); m.next++ {
		// An external server may be there only for engines that scatter for themselves.
		server, ok := snapshot.Server(m.next)
		if ok && !server.External && server.State() == placement.Up && w.servers.Open(peerOf(server)) {
			awaited++
			m.openedAt, m.movedAt = now, now
		}
	}
	m.dialling = w.servers.Dialling()

	if awaited == 0 {
		m.due, m.next, m.warm = now.Add(warmRest), 0, true
		w.SetWarm()
	}
	return m.due
}

// awaited returns how many of the dials under way are worth waiting for.
func (m *warmer) awaited(now time.Time, dialling int) int {
	if dialling < m.dialling {
		m.movedAt = now
	}
	if now.Sub(m.movedAt) >= maxDialWait || now.Sub(m.openedAt) >= longestDials || dialling < m.silent {
		m.silent = dialling
	}
	return dialling - m.silent
}

func peerOf(s placement.Server) datawire.Peer {
	return datawire.Peer{Slot: int(s.ID), Name: s.Name, Address: s.Address}
}

// maxIndexTime bounds the time for which building indexes keeps a router unready.
const maxIndexTime = 2 * time.Second

// warmIndexes waits for the first snapshot, and plans each of its tables once. That builds
// the lazy indexes, which the first queries would otherwise build on a loop.
func (r *Router) warmIndexes() {
	defer r.indexed.Store(true)
	snapshot := r.feed.View().Snapshot
	for ; snapshot == nil; snapshot = r.feed.View().Snapshot {
		if !backoff.Sleep(r.running, warmGap) {
			return
		}
	}
	planner, scratch := plan.Planner{Zone: r.cfg.Scatter.Zone, Yield: pace.Yield}, new(plan.Plan)
	began := time.Now()
	for table := range snapshot.Tables() {
		if time.Since(began) > maxIndexTime || r.running.Err() != nil {
			return
		}
		// A query for all time would not need the ranges of the table's parts.
		everything := plan.Query{Table: table.Name(), Start: placement.NoStart + 1, End: placement.NoEnd - 1}
		_ = planner.Plan(snapshot, everything, scratch) // Only the work matters.
		pace.Yield()
	}
}
