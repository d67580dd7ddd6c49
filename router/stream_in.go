package router

import (
	"fmt"

	"github.com/tidemark/tidemark/internal/protocol/datawire"
	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/scatter"
)

// receiver returns who hears the replies to a request, and how it wants a long result.
func (j *job) receiver(t scatter.Ticket) (datawire.Receiver, datawire.Delivery) {
	switch {
	case j.stream == nil:
		return j, datawire.Fetched
	case j.scatter.Divisible(t):
		return j.stream, datawire.Piece
	}
	return j.stream, datawire.LeastPiece
}

// addressOf returns where a server is now. A stream can outlast a restart of each, as at another port or in another pod.
func (s *stream) addressOf(server placement.Server) string {
	if snapshot := s.job.router.feed.View().Snapshot; snapshot != nil {
		if present, ok := snapshot.ServerByName(server.Name); ok {
			return present.Address
		}
	}
	return server.Address
}

// Failed implements datawire.Receiver.
func (s *stream) Failed(token uint64, err error) { s.job.Failed(token, err) }

// Stalled implements datawire.Receiver.
func (s *stream) Stalled(token uint64) { s.job.Stalled(token) }

// Replied implements datawire.Receiver. Only results, and their sizes, are a stream's own concern.
func (s *stream) Replied(token uint64, reply *datawire.Reply) {
	j := s.job
	c, now := &j.calls[token], j.worker.Loop.Now()
	tooLong := j.scatter.Divisible(c.ticket) && reply.Total > datawire.MaxPiece
	if reply.Kind != datawire.Part && reply.Kind != datawire.Result && !tooLong {
		j.Replied(token, reply)
		return
	}
	j.worker.touch(j)
	j.trace.replied(token, reply)
	if reply.Kind.Final() {
		j.close(c)
	}
	r := s.arriving[int(token)]
	if r == nil && (reply.Parked != nil || j.scatter.Awaits(c.ticket) && !tooLong && s.makeRoom(reply.Total)) {
		r = &streamed{token: int(token), size: reply.Total, parked: reply.Parked}
		s.arriving[r.token] = r
	}
	if r == nil || tooLong {
		j.scatter.PutBack(now, c.ticket)
		return
	}
	if r.parked == nil && r.body == nil {
		r.body = make([]byte, 0, r.size)
	}
	r.body = append(r.body, reply.Body...)
	switch {
	case !j.scatter.Awaits(c.ticket), reply.Kind == datawire.Part && len(r.body) <= r.size:
	case r.parked == nil && len(r.body) != r.size:
		j.fail(c, fmt.Errorf("a result of %d bytes was said to have %d", len(r.body), r.size))
	case reply.Progress == 0 && j.scatter.NeedsProgress(c.ticket, reply.Missing):
		j.fail(c, errNoProgress)
	default:
		r.sums = j.sumsOf(c, reply)
		s.learn(reply)
		j.scatter.Reported(arrival(now, reply.Progress), c.ticket, r.token, reply.Missing, &reply.Report)
	}
}

// makeRoom accounts for a result that comes unparked, unless it must be asked again when
// fewer are held. A server need not park any, and none of the last release does.
func (s *stream) makeRoom(size int) bool {
	alone := s.job.scatter.Pieces() == 1 && len(s.ready) == 0
	// While a lost result is awaited, nothing else can drain.
	if s.inline+size > datawire.MaxResult && !alone && s.lost == nil {
		s.cramped = true
		s.expected = max(s.expected, size)
		return false
	}
	s.inline += size
	return s.job.reserve(size)
}
