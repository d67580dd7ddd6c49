package roster

import (
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/protocol/holdings"
)

// Audits and reloads are the only things that take memory for each replica, so
// servers take turns at them.
const (
	// auditBudget bounds the replicas under comparison, at 16 bytes each. After a failover
	// under load most servers are compared, on top of all that the member holds.
	auditBudget = 8 << 20
	// repairBudget bounds those being reloaded. A server that lacks no more than
	// smallDeficit does not wait for it, and none waits longer than longestTurn
	// for a slow one.
	repairBudget, smallDeficit = 1 << 20, 4096
	longestTurn                = 10 * time.Second
)

func (a *audit) deficit() int { return max(0, a.expected-a.held) }

// admit asks as many waiting servers for their reports as the budgets allow.
func (r *Roster) admit(l *lead) {
	if len(l.waiting) == 0 {
		return
	}
	l.comparing = slices.DeleteFunc(l.comparing, func(ses *session) bool { return ses.server.session != ses || ses.audit == nil })
	comparing, repairing := 0, 0
	for _, ses := range l.comparing {
		comparing += max(ses.audit.expected, ses.audit.held)
		repairing += ses.audit.deficit() // These will be repairs once the audit ends.
	}
	if comparing >= auditBudget {
		return
	}
	// Every session's start comes here, so the whole fleet is read only if the count matters.
	if slices.ContainsFunc(l.waiting, func(ses *session) bool { return ses.audit.deficit() > smallDeficit }) {
		repairing += r.countRepairs()
	}
	// Reloads end a few at a time. Were each gap filled at once, there would be
	// a scan for every server.
	roomy := repairing < repairBudget/2
	l.waiting = slices.DeleteFunc(l.waiting, func(ses *session) bool {
		a := ses.audit
		if ses.server.session != ses {
			return true // It ended while it waited.
		}
		if comparing >= auditBudget {
			return false
		}
		if a.deficit() > smallDeficit {
			if (!roomy || repairing >= repairBudget) && time.Since(l.lastTurn) < longestTurn {
				return false
			}
			l.lastTurn = time.Now()
		}
		comparing += max(a.expected, a.held)
		repairing += a.deficit()
		a.asked = true
		l.comparing = append(l.comparing, ses)
		ses.link.Send(holdings.Message{Kind: holdings.List})
		return true
	})
}

func (r *Roster) countRepairs() (n int) {
	for _, s := range r.servers {
		if s.session != nil {
			n += len(s.session.repairs)
		}
	}
	return n
}
