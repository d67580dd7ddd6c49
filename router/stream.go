package router

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/protocol/datawire"
	"github.com/tidemark/tidemark/scatter"
)

const (
	// streamTimeout is the least default for one piece, which may be a whole large segment.
	streamTimeout = time.Minute
	// usualPiece is the result that a piece is sized for. One of twice that size must be asked again.
	usualPiece = datawire.MaxPiece / 2
	// longestPiece is the time with a worker that a piece is sized for, if its timeout allows.
	longestPiece = 2 * time.Second
	// growth bounds a piece by those that have been answered, since the next segments may be unlike them.
	growth = 8
	// A stream runs up to bytesAhead ahead of its client, in leastAhead to mostAhead pieces.
	bytesAhead, leastAhead, mostAhead = 64 << 20, 4, 64
)

// stream is a job's answer that leaves as its results come. Servers are asked only for what the client is about to
// read, and long results wait on their disks. So a slow client holds no worker, and little memory.
//
//	servers ─ replies ─▶ arriving ─ piece settles ─▶ ready ─ fetch, check ─▶ client
//	   ▲                                               │
//	   └────── another piece, as this drains ──────────┘
//
// See journal/streamed-answers.md.
type stream struct {
	job *job
	// ctx ends with the stream. Whatever is posted to the loop looks at it first, since jobs are reused.
	ctx    context.Context
	cancel context.CancelFunc

	arriving map[int]*streamed // by call
	ready    []*streamed

	segments int  // in the next piece
	expected int  // bytes of its result
	inline   int  // bytes of results that are held here, and not on their servers
	cramped  bool // servers that park nothing have sent more than could be held

	outlet
}

// streamed is one result, which has either a body or is parked.
type streamed struct {
	token  int
	size   int
	body   []byte
	parked *datawire.Parked
	sums   datawire.Sums
}

// askForStream makes the job's query a streamed one, or says why it cannot be.
func (j *job) askForStream() error {
	switch {
	case len(j.body.merge) > 0 || j.router.cfg.Merge != nil:
		return errors.New("stream cannot go with a merge, which has no rows until it has every result")
	case j.body.AllowPartial:
		return errors.New("stream cannot go with allow_partial: a stream that is not complete breaks off")
	case j.body.Explain:
		return errors.New("stream cannot go with explain")
	}
	j.query.Stream = true
	j.query.Timeout = cmp.Or(j.query.Timeout, max(j.timeout(), streamTimeout))
	j.alone = true
	return nil
}

func newStream(j *job) *stream {
	s := &stream{job: j, arriving: map[int]*streamed{}, segments: 1, expected: usualPiece}
	s.ctx, s.cancel = context.WithCancel(j.worker.running)
	return s
}

func (s *stream) ticket(r *streamed) scatter.Ticket { return s.job.calls[r.token].ticket }

// advance takes the results that have settled, passes on what it can, and asks for more.
func (s *stream) advance() {
	run := s.job.scatter
	for token, ok := run.Take(); ok; token, ok = run.Take() {
		s.ready = append(s.ready, s.arriving[token])
		delete(s.arriving, token)
	}
	for token, r := range s.arriving {
		if !run.MayCount(s.ticket(r)) {
			s.drop(r)
			delete(s.arriving, token)
		}
	}
	if !run.Done() {
		s.passOn()
	}
	for s.wantsMore() && run.Release(s.job.worker.Loop.Now(), s.segments) {
		continue
	}
	if len(s.ready) == 0 && s.leaving == 0 {
		run.End()
	}
}

func (s *stream) wantsMore() bool {
	pieces := s.job.scatter.Pieces()
	ahead, bytes := pieces+len(s.ready), (pieces+1)*s.expected
	for _, r := range s.ready {
		bytes += r.size
	}
	return ahead == 0 || ahead < leastAhead && !s.cramped || ahead < mostAhead && bytes <= bytesAhead
}

// learn sizes the next pieces by a result of so many bytes.
func (s *stream) learn(reply *datawire.Reply) {
	covered := int(reply.Segments)
	if covered == 0 {
		return
	}
	byBytes := covered * usualPiece / max(reply.Total, 1)
	byTime := time.Duration(covered) * min(longestPiece, s.job.timeout()/growth) / max(reply.Ran, 1)
	s.segments = max(min(byBytes, int(byTime), max(s.segments, growth*covered)), 1)
	s.expected = reply.Total / covered * s.segments
}

// drop lets go of a result, here or on its server.
func (s *stream) drop(r *streamed) {
	if r.parked != nil {
		r.parked.Drop()
		return
	}
	s.inline -= r.size
	s.job.unreserve(r.size)
}

// stop ends the stream's work. The job gives back its memory itself.
func (s *stream) stop() {
	s.cancel()
	for _, r := range s.arriving {
		s.drop(r)
	}
	for _, r := range s.ready {
		s.drop(r)
	}
	if s.roomy {
		s.job.router.streamRooms.Add(-streamRoom)
	}
	s.job.stream = nil
}

// endStream answers a job whose stream has ended. Until a byte has left, a refusal is an ordinary one.
func (w *worker) endStream(j *job) {
	s, x := j.stream, j.exchange
	s.stop()
	j.addListedRows()
	if j.total.Overflowed() {
		j.scatter.Refuse(tooLarge, "the answer's rows do not fit in 63 bits")
	}
	j.writePlan(&j.fields)
	if j.firstByte == 0 && j.scatter.Outcome().Status != scatter.Complete {
		w.answer(j)
		return
	}
	s.begin()
	w.verdict.Reset()
	code := w.router.judge(&w.verdict, j)
	if verdict := slices.Concat(w.verdict.Buf, j.fields.Buf, closing); code == http.StatusOK {
		x.EndStream(slices.Concat([]byte("],"), verdict[1:]))
	} else {
		// No JSON goes on with either mark, wherever a result was cut, and the array is never closed.
		mark := "!"
		if s.midResult {
			mark = "\x18\n!"
		}
		x.BreakStream(slices.Concat([]byte(mark), verdict))
	}
	w.release(j)
}
