package scatter

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
)

// A server that fails, or that a hedge outruns, sits out for a while, and for
// twice as long each time that it does so again without a reply in between. It
// comes back through one ordinary query, which a hedge protects, so there is no
// separate probe to disagree with queries.
const (
	firstRest   = 50 * time.Millisecond
	longestRest = 2 * time.Second
)

// health is this process's own opinion of the servers. It only ever narrows the
// replicas that a version lists as online. Reads take no lock.
type health struct {
	// suspects is replaced whole, never changed. It is nil while all is well.
	suspects atomic.Pointer[suspects]
	mu       sync.Mutex // serialises replacements
}

type suspects struct {
	byServer []suspect // indexed by server id
	next     time.Time // when the earliest rest ends; zero if none is resting
}

type suspect struct {
	rest    time.Duration // length of the latest rest; zero for a server in good standing
	resting bool
	until   time.Time
}

func (s *suspects) of(id placement.ServerID) suspect {
	if s == nil || int(id) >= len(s.byServer) {
		return suspect{}
	}
	return s.byServer[id]
}

// prices is the plan.Health of one plan.
type prices struct {
	suspects *suspects
	cost     func(placement.ServerID) float32
}

// Usable leaves a resting server as the last resort, so that an opinion formed
// here never makes a segment missing.
func (*prices) Usable(placement.ServerID) bool { return true }

func (p *prices) Cost(id placement.ServerID) float32 {
	switch {
	case p.suspects.of(id).resting:
		return plan.Avoid
	case p.cost != nil:
		return p.cost(id)
	}
	return 1
}

// doubted reports whether the server has not replied since it last let a query down.
func (h *health) doubted(id placement.ServerID) bool { return h.suspects.Load().of(id).rest > 0 }

func (h *health) failed(now time.Time, id placement.ServerID) {
	if h.suspects.Load().of(id).resting {
		return
	}
	h.update(id, func(servers []suspect) {
		if s := &servers[id]; !s.resting {
			s.rest = min(max(2*s.rest, firstRest), longestRest)
			s.resting, s.until = true, now.Add(s.rest)
		}
	})
}

// asked sends a doubted server back to rest until it replies. Otherwise every
// query would use it for as long as one takes to be hedged, after each rest.
func (h *health) asked(now time.Time, id placement.ServerID) {
	if h.doubted(id) {
		h.failed(now, id)
	}
}

func (h *health) replied(id placement.ServerID) {
	if h.doubted(id) {
		h.update(id, func(servers []suspect) { servers[id] = suspect{} })
	}
}

// wake ends the rests that are over.
func (h *health) wake(now time.Time) {
	if s := h.suspects.Load(); s == nil || s.next.IsZero() || now.Before(s.next) {
		return
	}
	h.update(0, func(servers []suspect) {
		for i := range servers {
			servers[i].resting = servers[i].resting && now.Before(servers[i].until)
		}
	})
}

// resting counts the servers that plans now avoid.
func (h *health) resting() (n int) {
	if s := h.suspects.Load(); s != nil {
		for _, server := range s.byServer {
			if server.resting {
				n++
			}
		}
	}
	return n
}

// update publishes a changed copy of the table, long enough to hold id.
func (h *health) update(id placement.ServerID, change func([]suspect)) {
	h.mu.Lock()
	defer h.mu.Unlock()
	var before []suspect
	if s := h.suspects.Load(); s != nil {
		before = s.byServer
	}
	after := &suspects{byServer: make([]suspect, max(len(before), int(id)+1))}
	copy(after.byServer, before)
	change(after.byServer)

	anyDoubt := false
	for _, s := range after.byServer {
		anyDoubt = anyDoubt || s.rest > 0
		if s.resting && (after.next.IsZero() || s.until.Before(after.next)) {
			after.next = s.until
		}
	}
	if !anyDoubt {
		after = nil
	}
	h.suspects.Store(after)
}
