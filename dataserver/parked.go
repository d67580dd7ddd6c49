package dataserver

import (
	"bytes"
	"io"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/tidemark/tidemark/internal/protocol/datawire"
)

// spooledFor is how long a stream's result is kept after it was last read. It matters only
// if a router stops and keeps its connection. One that comes too late asks again.
const spooledFor = 5 * time.Minute

// parkedResult is a long result that waits for its router to fetch it. It has either a body or a file.
type parkedResult struct {
	key  uint64
	body []byte
	file *spoolFile
	// wantedUntil is its request's deadline. expires is guarded by the lot's lock.
	wantedUntil, expires time.Time
}

// lot has the parked results. The loop adds and removes them, and fetches read them beside it.
type lot struct {
	mu    sync.Mutex
	byKey map[uint64]*parkedResult
}

func (l *lot) add(p *parkedResult) {
	l.mu.Lock()
	defer l.mu.Unlock()
	// Keys are random, so that one from before a restart finds nothing.
	for p.key == 0 || l.byKey[p.key] != nil {
		p.key = rand.Uint64()
	}
	l.byKey[p.key] = p
}

func (l *lot) remove(p *parkedResult) {
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.byKey, p.key)
}

func (l *lot) expired(p *parkedResult, now time.Time) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return !now.Before(p.expires)
}

func (l *lot) find(key uint64) *io.SectionReader {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch p := l.byKey[key]; {
	case p == nil:
		return nil
	case p.file == nil:
		return io.NewSectionReader(bytes.NewReader(p.body), 0, int64(len(p.body)))
	default:
		p.expires = time.Now().Add(spooledFor)
		return io.NewSectionReader(p.file, 0, int64(p.file.size))
	}
}

// park keeps a call's result, and makes its reply name that in place of carrying it.
func (s *session) park(call *Call, reply *datawire.Reply) {
	h := s.handler
	p := &parkedResult{file: call.Result.file, wantedUntil: call.Deadline, expires: call.Deadline}
	call.Result.file = nil
	if p.file == nil {
		p.body = reply.Body
	} else {
		p.expires = h.loop.Now().Add(spooledFor)
	}
	h.lot.add(p)
	h.parked++
	h.unsent += len(p.body)
	if s.parked == nil {
		s.parked = map[uint32]*parkedResult{}
	}
	s.parked[call.tag] = p
	reply.Key, reply.Body = p.key, nil
}

func (s *session) unpark(tag uint32) {
	if h, p := s.handler, s.parked[tag]; p != nil {
		delete(s.parked, tag)
		h.lot.remove(p)
		h.parked--
		h.unsent -= len(p.body)
		p.file.discard()
	}
}
