package roster

import (
	"golang.org/x/time/rate"

	"github.com/tidemark/tidemark/internal/protocol/holdings"
)

// No change waits for a release, an adoption, a summary or a request for an inventory. A write for each would be
// most of a busy sequencer's writes. So only so many a second get one, and the rest go with the link's next message.
// They keep their order, and each is safe to lose with its link. See journal/members-cost.md.
const (
	promptOrders  = 500 // Releases and adoptions.
	promptRoutine = 100 // Summaries and requests, which every server gets each second.
	// promptSeconds of either allowance can be used at once.
	promptSeconds = 4
)

// promptLoads is how many orders to load are each written at once, in a second. Past that, a change's orders wait up to
// [holdings.Soon] to share writes, and their confirmations then share some too. The allowance runs out for wide changes first.
const promptLoads = 4000

func newAllowance(perSecond int) *rate.Limiter {
	return rate.NewLimiter(rate.Limit(perSecond), promptSeconds*perSecond)
}

// sendUnhurried sends m now if the allowance permits, and otherwise within [holdings.BeatEvery].
func (l *link) sendUnhurried(allowance *rate.Limiter, m holdings.Message) {
	if allowance.Allow() {
		l.Send(m)
	} else {
		l.SendLater(m)
	}
}
