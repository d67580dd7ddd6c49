package router

import (
	"time"

	"github.com/tidemark/tidemark/internal/query/admit"
)

// plansAtOnce is how many large plans a loop hands to the asidePool at a time. The rest wait
// on the loop, in fair order, and the asidePool keeps a slot for merges and large bodies. More
// plans than cores would end no sooner, and each would delay the loop in its turn.
func (w *worker) plansAtOnce() int { return min(w.router.cfg.Loops, asideAtOnce-1) }

// largeRules are for those that wait. A large plan can take a good part of a second.
var largeRules = admit.Rules{Wait: 2 * time.Second, Burst: 500 * time.Millisecond, LongestStep: 50 * time.Millisecond}

// planLarge starts the large plans whose turn it is.
func (w *worker) planLarge() {
	for w.large.Len() > 0 && w.planning < w.plansAtOnce() {
		j := w.large.Next().Value
		w.endWait(j)
		w.planning++
		j.run.phase = planning
		w.aside(j, (*job).planLarge, (*worker).resume)
	}
}

// planLarge runs beside the loop. A route is written there too, while the scratch has its plan.
func (j *job) planLarge(s *scratch) {
	j.heavy = true
	j.invalid = j.scatter.Unlimited(time.Now())
	switch {
	case j.invalid != nil || j.scatter.Snapshot() == nil:
	case j.body.route:
		if !j.keepPlan(s) {
			j.writeFields(s)
		}
	default:
		j.paidIDs = j.asked + s.plan.Matched
		j.reserve(perID * s.plan.Matched)
	}
}

func (w *worker) resume(j *job) {
	if j.route != nil {
		w.answerLongRoute(j)
		return
	}
	if j.body.route && j.scatter.Done() {
		w.answer(j)
		return
	}
	w.advance(j)
}

// chargeAside accounts for a step that has run beside the loop.
func (w *worker) chargeAside(j *job, took time.Duration) {
	if j.counted { // Until then, its flow is not known.
		w.large.Account(j.flow).Charge(took)
	}
}
