package router

import (
	"time"

	"github.com/tidemark/tidemark/internal/query/admit"
	"github.com/tidemark/tidemark/internal/query/fair"
)

// What a query costs a loop in system calls, which are made for many queries at once
// and so cannot be timed for one. The figures are from journal/query-path.md.
const (
	perClientExchange = 10 * time.Microsecond
	perServerExchange = 5 * time.Microsecond
	perKilobyte       = time.Microsecond
)

// These are of the fair queues in which jobs wait.
type (
	account = fair.Account[*job, admit.Use]
	waiter  = fair.Waiter[*job, admit.Use]
)

// startOrWait starts a job at once, unless others wait or the loop has no room for it.
func (w *worker) startOrWait(j *job) {
	queue := w.Loop.Queue()
	w.gate.Turn(w.Loop.Now(), queue)
	if w.gate.Open(queue.Waiting) {
		w.start(j, w.gate.Account(j.flow))
		return
	}
	j.request.phase = queued
	w.wait(j, w.gate.Queue)
}

func (w *worker) wait(j *job, in *admit.Queue[*job]) {
	j.waitsIn, j.waiter = in, in.Push(in.Account(j.flow), j, w.Loop.Now())
	w.timers.set(j, j.deadline())
}

func (w *worker) endWait(j *job) {
	if j.waiter != nil {
		j.waitsIn.Remove(j.waiter)
		j.waitsIn, j.waiter = nil, nil
		w.timers.remove(j)
	}
}

// giveUp refuses a job that waits.
func (w *worker) giveUp(j *job) {
	short := shortOfPlanners
	if j.request.phase == queued {
		short = shortOfTime
	}
	w.endWait(j)
	j.refuseForLoad(short)
	w.answer(j)
}

// serveWaiting starts as many waiting jobs as the turn has room for, and refuses the overdue.
func (w *worker) serveWaiting() {
	now := w.Loop.Now()
	w.gate.Turn(now, w.Loop.Queue())
	w.large.Advance(now)

	for next := w.gate.Ready(w.Loop.Queue().Waiting); next != nil; next = w.gate.Ready(w.Loop.Queue().Waiting) {
		w.endWait(next.Value)
		w.start(next.Value, next.Account)
	}
	w.Backlogged, w.Flooded = w.gate.Len() > 0, w.gate.Flooded()

	overdue := w.large.Overdue(nil)
	// Clients move to a loop that has room as they are answered.
	if w.Backlogged && !w.RoomElsewhere() {
		overdue = w.gate.Overdue(overdue)
	}
	for _, waiter := range overdue {
		w.giveUp(waiter.Value)
	}
}

// noteCost teaches a job's flow what its queries cost after their start.
func (j *job) noteCost() {
	if j.account == nil {
		return
	}
	bytes := j.replySize() + len(j.calls)*len(j.shared.Payload)
	j.account.State.Finished(j.worked+time.Duration(bytes>>10)*perKilobyte, perClientExchange+time.Duration(len(j.calls))*perServerExchange)
}
