package router

import (
	"math"

	"github.com/tidemark/tidemark/internal/query/loop"
)

// The work of sending is counted in segments. A request's system calls cost about
// perRequest of them, and perPayloadByte bytes of a payload cost one.
const (
	perRequest, perPayloadByte = 1024, 16
	bytesPerID                 = 3 // Ids that are already packed count as so many bytes would.
	heavyAtOnce                = 16 * perRequest
	unlimited                  = math.MaxInt
)

// mostCopies bounds the bytes of a job's payload that are out with servers. Each request
// has a copy, so without it 1 MiB for each of 600 servers could never fit the budget.
const mostCopies = 64 << 20

// hasRoomToSend is false while further requests must wait for some to be answered.
func (r *run) hasRoomToSend() bool { return !r.heavy || r.open*len(r.shared.Payload) < mostCopies }

// sendUpTo sends a job's requests until they have taken so much work, and returns what is left of that.
func (j *job) sendUpTo(work int) (left int) {
	for now := j.worker.Loop.Now(); work > 0 && j.hasRoomToSend(); {
		request, ok := j.scatter.Next(now)
		if !ok {
			break
		}
		j.send(&request)
		work -= perRequest + request.Packed.Size(len(request.IDs))/bytesPerID + len(request.Needs) + len(j.shared.Payload)/perPayloadByte
	}
	return work
}

// sendHeavy sends a few requests of heavy jobs once the last few have left, so that
// small queries get in between.
func (w *worker) sendHeavy() {
	if len(w.heavy) == 0 || w.Loop.Waits(w.lastHeavy) {
		return
	}
	for work := heavyAtOnce; work > 0 && len(w.heavy) > 0; {
		j := w.heavy[0]
		if j.running() {
			work = j.sendUpTo(work)
			w.touch(j)
		}
		if work > 0 {
			w.heavy[0] = nil
			w.heavy = w.heavy[1:]
		}
	}
	queue := w.Loop.Queue()
	w.lastHeavy = queue.Written + loop.Place(queue.Waiting)
}
