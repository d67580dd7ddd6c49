package client

import "github.com/tidemark/tidemark/internal/protocol/holdings"

// loadQueue is the loads that are ordered and not yet given to the storage. The most
// urgent come out first, and equal ones in the order in which they went in.
type loadQueue struct {
	waiting map[uint64]queuedLoad
	// A hurried load leaves its id behind in the slower queue, to be skipped there.
	byUrgency [holdings.MostUrgent + 1][]uint64
}

type queuedLoad struct {
	order   SegmentInfo
	urgency holdings.Urgency
}

func (q *loadQueue) empty() bool { return len(q.waiting) == 0 }

func (q *loadQueue) push(urgency holdings.Urgency, orders ...SegmentInfo) {
	if q.waiting == nil {
		q.waiting = map[uint64]queuedLoad{}
	}
	for _, r := range orders {
		q.waiting[r.ID] = queuedLoad{r, urgency}
		q.byUrgency[urgency] = append(q.byUrgency[urgency], r.ID)
	}
}

// hurry raises the urgency of a load, if it is still waiting.
func (q *loadQueue) hurry(urgency holdings.Urgency, id uint64) {
	if l, ok := q.waiting[id]; ok && l.urgency < urgency {
		q.push(urgency, l.order)
	}
}

// take removes up to so many loads from a queue that is not empty. They are of one
// urgency, since a batch is confirmed as a whole.
func (q *loadQueue) take(most int) (batch []SegmentInfo, urgency holdings.Urgency) {
	for urgency = holdings.MostUrgent; ; urgency-- {
		queue := q.byUrgency[urgency]
		for ; len(queue) > 0 && len(batch) < most; queue = queue[1:] {
			if l, ok := q.waiting[queue[0]]; ok && l.urgency == urgency {
				batch = append(batch, l.order)
				delete(q.waiting, queue[0])
			}
		}
		q.byUrgency[urgency] = queue
		if len(batch) > 0 {
			break
		}
	}
	if q.empty() {
		*q = loadQueue{} // A map never shrinks, and an import makes it large.
	}
	return batch, urgency
}
