package follower

import (
	"time"

	"github.com/tidemark/tidemark/internal/feed/bootclock"
)

// approachFor bounds an approach. A follower that is slower than the log catches up only once writers wait for it.
const approachFor = 500 * time.Millisecond

// approach is the last stretch of a catch-up, which writers need not wait for: a copy is fit
// to serve while it may still lack 2 s of the log. The zero value is none.
type approach struct {
	version uint64 // The newest that its source had as it began.
	until   bootclock.Instant
}

// join has members hold writers for a copy that is fit to serve, once it has made its approach.
//
// Writers do not wait for a follower that refuses queries, so what they were told since
// its proof may be far off. It therefore says that it is joining, and needs a proof from after that.
func (m *Machine) join(fit bool) {
	c := &m.copy
	if fit && m.view.Refusal != nil && !c.nearsService() {
		c.approach.until = m.now.Add(approachFor)
		if source := m.source.member; source != none {
			c.approach.version = m.members[source].served
		}
	}
	if c.approaching() && (c.position.Version >= c.approach.version || m.now >= c.approach.until) {
		c.approach = approach{}
		c.joinedAt = m.now
		m.ask(none)
	}
}

func (c *working) approaching() bool { return c.approach != approach{} }

func (c *working) nearsService() bool { return c.approaching() || c.joinedAt != 0 }

// unjoin has the copy join afresh before it is next served.
func (c *working) unjoin() {
	c.admitted = false
	c.approach = approach{}
	c.joinedAt = 0
}
