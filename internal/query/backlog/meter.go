package backlog

import (
	"time"

	"github.com/tidemark/tidemark/internal/query/choice"
)

const (
	// paceWeight is the weight of one request in the pace. A server that slows to a
	// third shows most of that in ten requests, and chance moves the pace by under a tenth.
	paceWeight = 0.15
	// A slow server has recovered if a request is so many times as quick as its pace.
	recovered = 3
	// mostSurcharge is more than sound servers differ by. It misleads everybody else, so it is no higher.
	mostSurcharge = 2
	// busyMemory is about how long a worker's time counts toward Load.Busy.
	busyMemory = 250 * time.Millisecond
)

// meter keeps the running means that a server reports. They steer routers, and refuse nothing.
type meter struct {
	pace, busy float32
	company    float32   // how many ran at once, as the requests that made the pace began
	changed    time.Time // when the number of workers in use last did
}

func (m *meter) paced(work time.Duration) time.Duration {
	return time.Duration(min(float32(work)*m.pace, float32(choice.Longest)))
}

// occupied is told how many workers have been in use, just before that changes.
func (m *meter) occupied(now time.Time, inUse, workers int) {
	weight := min(float32(now.Sub(m.changed))/float32(busyMemory), 1)
	m.busy += weight * (float32(inUse)/float32(workers) - m.busy)
	m.changed = now
}

func (m *meter) ran(expect, took time.Duration, company int, finished bool) {
	if expect == 0 {
		return
	}
	// Routers try a very slow server only now and then. If it has recovered, it must
	// not need dozens of such tries to show it.
	if pace := float32(took+choice.Handling) / float32(expect); finished && recovered*pace < m.pace {
		m.pace = min(m.pace, max(pace, 1))
	}
	surprise := choice.Surprise(float32(took+choice.Handling) / float32(m.paced(expect)+1))
	// A request that was cut short gives only a lower bound. It must count, or a
	// server so slow that hedges always beat it would never look slow.
	if finished || surprise > 0 {
		m.company += paceWeight * (float32(company) - m.company)
		m.pace = min(max(m.pace*(1+paceWeight*surprise), choice.LeastPace), choice.MostPace)
	}
}

// Pace is Load.Pace over recent requests, however many run just now.
func (q *Queue[T]) Pace() float32 { return q.pace }

// Load describes the server now, to routers. Its Workers leave out those that requests which are kept apart now hold.
func (q *Queue[T]) Load(now time.Time) choice.Load {
	load := choice.Load{Pace: q.pace, Busy: q.busy, Workers: q.Workers(), Requests: q.Len()}
	if q.Len()-q.waitingApart >= q.Workers() {
		load.Wait = q.waitBehind(now, q.queued-q.queuedApart)
	}
	load.Workers = max(load.Workers-q.runningApart, 1)
	if q.gauge != nil {
		// Nobody has stated the engine's capacity, so the pace may be that of a queue inside it. Such a
		// server would look slow long after it had fallen idle, and quick while routers filled it.
		load.Pace *= float32(min(len(q.running)+1, q.Workers())) / q.company
	}
	load.Pace = min(max(load.Pace*q.surcharge(), choice.LeastPace), choice.MostPace)
	return load
}

// surcharge raises the pace for the requests that are kept apart. Their wait is not reported, since
// everybody would flee it, so nothing else keeps routers from sending them all to one server.
func (q *Queue[T]) surcharge() float32 {
	return min(1+float32(q.waitingApart)/float32(max(q.Workers()/2, 1)), mostSurcharge)
}

// waitBehind estimates when a worker will be free, after so much more work has been started.
func (q *Queue[T]) waitBehind(now time.Time, ahead time.Duration) time.Duration {
	soonest, serving := choice.Longest, q.Workers()
	for _, it := range q.running {
		expect, elapsed := q.paced(it.work), now.Sub(it.started)
		// A request that has overrun is likely to be one of the slow kind, so the
		// longer it has taken, the longer it will.
		left := max(expect-elapsed, expect/8, (elapsed-expect)/2)
		soonest = min(soonest, left)
		if left > expect || it.apart {
			serving-- // The queue cannot count on that worker.
		}
	}
	if len(q.running) < q.Workers() {
		soonest = 0
	}
	return soonest + q.paced(ahead)/time.Duration(max(serving, 1))
}
