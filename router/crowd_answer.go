package router

import (
	"slices"
	"time"

	"github.com/tidemark/tidemark/feed"
	"github.com/tidemark/tidemark/internal/protocol/datawire"
	"github.com/tidemark/tidemark/internal/query/fair"
	"github.com/tidemark/tidemark/scatter"
)

// sharedAnswer is what a run gives its joiners. Nothing in it changes, so all loops read one copy.
type sharedAnswer struct {
	outcome  scatter.Outcome
	judged   time.Time
	flow     fair.Flow // the leader's
	total    datawire.Sums
	failures []failure
	fields   [][]byte
}

// handOut ends a job's lead, and passes its answer to each joiner's loop. If the
// job has not finished, they start again.
func (w *worker) handOut(j *job, finished bool) {
	seats := j.resign()
	if len(seats) == 0 {
		return
	}
	var a *sharedAnswer
	if finished && j.invalid == nil {
		if j.run.Refusal() != "" {
			j.dropFields()
		}
		// The job would reuse its own buffer.
		j.spilt, j.fields.Buf = append(j.spilt, j.fields.Buf), nil
		a = &sharedAnswer{outcome: j.run.Outcome(), judged: time.Now(), flow: j.flow, total: j.total, failures: j.failures, fields: slices.Clone(j.spilt)}
		a.outcome.Effort = scatter.Effort{} // The leader counts it.
	}
	for s := range seats {
		home := s.job.worker
		home.Loop.Post(func() {
			if s.job.seat == s {
				home.receive(s.job, a)
			}
		})
	}
}

// receive goes on with a job whose wait for another's run is over.
func (w *worker) receive(j *job, a *sharedAnswer) {
	s := j.seat
	j.stand()
	switch {
	case s.gathers:
		w.leadGathered(j)
	// A run can pin its version just before a query joins, and say so just after.
	case a == nil || !a.outcome.Versioned || a.outcome.Version < s.view.Snapshot.Version(),
		a.outcome.Reason == scatter.TooOld, a.outcome.Reason == scatter.Behind, a.outcome.Reason == scatter.NotReady,
		a.outcome.Reason == overQuota, a.outcome.Reason == overloaded && a.flow != j.flow:
		// The refusal is the leader's own. If each joiner led in turn, the last would wait for all.
		j.alone, j.rejoined = j.rejoined, true
		w.startOrWait(j)
	case !j.rejoined && a.metFault():
		// The fault may have ended before this query arrived. The time left may give less, so a partial answer is kept.
		if a.outcome.Status == scatter.Partial {
			j.fallback, j.fallbackView = a, s.view
		}
		j.rejoined = true
		w.startOrWait(j)
	default:
		j.take(a, s.view)
		w.answer(j)
	}
}

func (j *job) take(a *sharedAnswer, view *feed.View) {
	if j.taken == nil {
		j.router.metrics.shared.Inc()
	}
	j.dropFields()
	j.taken, j.takenView = a, view
	j.total, j.failures, j.spilt = a.total, a.failures, slices.Clone(a.fields)
}

// fallBack returns to the partial answer that a job passed over, if its second try gave less.
func (j *job) fallBack() {
	if j.fallback == nil {
		return
	}
	if o := j.outcome(); o.Status == scatter.Refused || o.Missing.Count > j.fallback.outcome.Missing.Count {
		j.router.metrics.ran(&o)
		j.run.Reset()
		j.take(j.fallback, j.fallbackView)
	}
}

// metFault reports whether the run fell short for a reason that may pass, unlike the query or the placement.
func (a *sharedAnswer) metFault() bool {
	return a.outcome.Reason == overloaded ||
		slices.ContainsFunc(a.outcome.Missing.Segments, func(m scatter.MissingSegment) bool { return m.Server != "" })
}

// outcome judges the job as of now. A joiner's age is by its own view, as it would have been alone.
func (j *job) outcome() scatter.Outcome {
	a := j.taken
	if a == nil || j.run.Refusal() != "" {
		return j.run.Outcome()
	}
	o := a.outcome
	if o.Version == j.takenView.Snapshot.Version() {
		o.Age, o.Stale = j.takenView.Age(), j.takenView.Stale()
	} else { // The run was planned after the job joined.
		o.Age += time.Since(a.judged)
		o.Stale = o.Stale || o.Age >= feed.StaleAfter
	}
	if o.Status != scatter.Refused && j.query.MaxAge > 0 && o.Age > j.query.MaxAge {
		o.Status, o.Reason = scatter.Refused, scatter.TooOld
	}
	return o
}

// waitedOut goes on with a seated job whose timer is due.
func (w *worker) waitedOut(j *job) {
	gathers := j.seat.gathers
	j.stand()
	if gathers {
		w.leadGathered(j)
		return
	}
	j.alone = true // Its own run has no time, so it sends nothing, and names what it lacks.
	w.launch(j)
}

// wakeAt is when a running job is next due. A leader's run may have longer than its own query.
func (j *job) wakeAt() time.Time {
	if wake := j.run.Wake(); !j.outlasted() || wake.Before(j.deadline()) {
		return wake
	}
	return j.deadline()
}

func (j *job) outlasted() bool { return j.exchange != nil && j.lead.timeout > j.timeout() }

// tick tells a running job of the time, and ends a leader's own query if that has had its time.
func (w *worker) tick(j *job, now time.Time) {
	switch {
	case !j.outlasted() || now.Before(j.deadline()) || j.run.Done():
		j.run.Tick(now)
	case j.run.Snapshot() != nil && j.followed():
		x := j.exchange
		w.verdict.Reset()
		code := w.router.judge(&w.verdict, j)
		j.writeHalves(&w.verdict)
		j.detach()
		j.accounted = true
		x.Reply(code, w.verdict.Buf, closing)
	default:
		w.handOut(j, false)
		j.run.Tick(now.Add(j.lead.timeout))
	}
}

// detach lets a leader's run go on without its client, whose connection owns these bytes.
func (j *job) detach() {
	j.shared.RequestID, j.shared.TraceParent = slices.Clone(j.shared.RequestID), slices.Clone(j.shared.TraceParent)
	j.exchange = nil
}
