package hub

import (
	"time"

	"github.com/tidemark/tidemark/internal/feed/bootclock"
	"github.com/tidemark/tidemark/internal/protocol/feedwire"
	"github.com/tidemark/tidemark/internal/protocol/logentry"
)

const (
	// overlapAfter is how long a read may hang before another starts beside it.
	// One begun during an election may never return, and giving reads a short
	// timeout instead would starve a store that is merely slow.
	overlapAfter = 250 * time.Millisecond
	// ReadTimeout is how long the caller should let a quorum read run.
	ReadTimeout = 3 * time.Second
	// maxPending bounds a session's unanswered questions; it covers ReadTimeout.
	maxPending = 16
)

// reads numbers the quorum reads. They run on the tick whoever is asking, so the
// load on consensus does not depend on the number of followers.
type reads struct {
	started   uint64
	startedAt bootclock.Instant
	running   bool              // the last one started
	workedAt  bootclock.Instant // when one last succeeded
}

// stranded reports whether the member has been without a quorum for long enough to count as cut off.
func (h *Hub) stranded() bool { return h.now.Sub(h.reads.workedAt) >= feedwire.CutOffAfter }

// pendingAsk is a question, and the first read that began after it arrived.
type pendingAsk struct {
	id, read uint64
	replied  bool // without a proof
}

func (h *Hub) onAsk(s *Session, id uint64) {
	ask := pendingAsk{id: id, read: h.reads.started + 1}
	if n := len(s.asks); n > 0 && s.asks[n-1].read == ask.read {
		s.asks[n-1] = ask
		return
	}
	if len(s.asks) == maxPending {
		s.asks = append(s.asks[:0], s.asks[1:]...)
	}
	s.asks = append(s.asks, ask)
}

func (h *Hub) startRead() uint64 {
	r := &h.reads
	if r.running {
		h.replyUnproved()
		if h.now.Sub(r.startedAt) < overlapAfter {
			return 0
		}
	}
	r.started++
	r.startedAt = h.now
	r.running = true
	return r.started
}

// ReadDone takes the result of a quorum read.
func (h *Hub) ReadDone(read uint64, head logentry.Position, err error) {
	if read == h.reads.started {
		h.reads.running = false
	}
	if err != nil {
		h.replyUnproved()
		return
	}
	h.reads.workedAt = h.now
	for _, s := range h.sessions {
		n := 0
		for n < len(s.asks) && s.asks[n].read <= read {
			n++
		}
		if n > 0 {
			s.head = &feedwire.Head{Proves: s.asks[n-1].id, Quorum: head}
			s.asks = append(s.asks[:0], s.asks[n:]...)
			s.conn.Wake()
		}
	}
}

// replyUnproved tells askers what this member can send. During an election that
// is how they find the member that has the last acknowledged change.
func (h *Hub) replyUnproved() {
	for _, s := range h.sessions {
		if n := len(s.asks); n > 0 && !s.asks[n-1].replied && s.head == nil {
			s.asks[n-1].replied, s.head = true, &feedwire.Head{}
			s.conn.Wake()
		}
	}
}
