package router

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/tidemark/tidemark/internal/jsonscan"
	"github.com/tidemark/tidemark/internal/pace"
	"github.com/tidemark/tidemark/internal/protocol/datawire"
	"github.com/tidemark/tidemark/internal/query/slab"
	"github.com/tidemark/tidemark/scatter"
)

// streamRoom is the memory for what a stream has fetched and its client has yet to take.
const streamRoom = datawire.MaxPiece + usualPiece

// outlet is a stream's side towards its client.
//
// A result of up to datawire.MaxPiece is fetched and checked whole before any of it leaves, so its server
// may fail at any time. A longer one leaves in steps of that size. If its server fails, another
// replica's result must begin with the very bytes that have left, or the stream breaks off.
type outlet struct {
	passing *passage // of ready[0], once that has begun
	// lost is a passage whose server failed after some of it had left.
	lost *passage

	stepping  bool // a step runs beside the loop, and has passing to itself
	leaving   int  // bytes that the client's socket has yet to take
	roomy     bool // it has been granted streamRoom
	results   int  // that have been sent
	midResult bool // and a part of one more
}

// passage is one result on its way.
type passage struct {
	*streamed
	offset  int // how much has been read
	hash    xxh3.Hasher
	scanner jsonscan.Scanner
}

// passOn begins the next step, if there is room for its bytes.
func (s *stream) passOn() {
	if s.stepping || s.passing == nil && !s.choose() {
		return
	}
	p, lost, events := s.passing, s.lost, s.job.worker.Loop
	size := min(p.size-p.offset, datawire.MaxPiece)
	if s.leaving+size > streamRoom || p.parked != nil && !s.takeRoom() {
		return
	}
	s.stepping = true
	go func() {
		data, err := p.read(s.ctx, size)
		if err == nil && lost == nil {
			err = p.check(data)
		}
		events.Post(func() {
			if s.ctx.Err() == nil {
				s.stepped(data, err)
			}
		})
	}()
}

// choose begins the passage of the next result. After a loss, that can only be its replacement.
func (s *stream) choose() bool {
	at := slices.IndexFunc(s.ready, func(r *streamed) bool {
		return s.lost == nil || s.job.scatter.Replaces(s.ticket(r), s.ticket(s.lost.streamed))
	})
	if at < 0 {
		if s.lost != nil && s.job.scatter.Pieces() == 0 {
			s.cannotResume()
		}
		return false
	}
	s.ready[0], s.ready[at] = s.ready[at], s.ready[0]
	s.passing = &passage{streamed: s.ready[0]}
	s.passing.hash.Reset()
	return true
}

// takeRoom reserves streamRoom for the rest of the stream, or refuses the job. Clients decide how
// long that is held, so all streams together get half of the memory for queries.
func (s *stream) takeRoom() bool {
	if s.roomy {
		return true
	}
	s.roomy = true
	if r := s.job.router; r.streamRooms.Add(streamRoom) > max(r.cfg.Memory/2, streamRoom) {
		s.job.refuseForLoad(shortOfStreamRoom)
		return false
	}
	return s.job.reserve(streamRoom)
}

var shortOfStreamRoom = shortage{shortOfMemory.label, "streamed answers have half of the router's --query-memory"}

// read returns the result's next bytes.
func (p *passage) read(ctx context.Context, size int) (data []byte, _ error) {
	if p.parked == nil {
		data = p.body[p.offset:][:size]
	} else {
		data = slab.Get(size)[:size]
		if err := p.parked.Read(ctx, p.offset, data); err != nil {
			return nil, err
		}
	}
	p.offset += size
	for part := range slices.Chunk(data, datawire.MaxInline) {
		if p.offset < p.size {
			_, _ = p.hash.Write(part) // It cannot fail.
			pace.Yield()
		}
	}
	return data, nil
}

// check holds the bytes last read to being one JSON value, or they could pass for the verdict.
// It also puts them on one line, where a line break can only be white space.
func (p *passage) check(data []byte) error {
	for part := range slices.Chunk(data, datawire.MaxPart) {
		if err := p.scanner.Check(part, false); err != nil {
			return err
		}
		blank(part, '\n')
		blank(part, '\r') // Many readers end a line there too.
		pace.Yield()
	}
	return p.scanner.Check(nil, p.offset == p.size && p.size > 0)
}

func blank(text []byte, b byte) {
	for at := bytes.IndexByte(text, b); at >= 0; at = bytes.IndexByte(text, b) {
		text[at] = ' '
		text = text[at:]
	}
}

// stepped follows a step, on the loop.
func (s *stream) stepped(data []byte, err error) {
	j, p := s.job, s.passing
	s.stepping = false
	j.worker.touch(j)
	switch {
	case j.scatter.Done():
	case errors.Is(err, jsonscan.ErrSyntax):
		j.scatter.Refuse(badResult, errNotJSON.Error())
	case err != nil:
		if s.lost == nil && p.offset > 0 {
			s.lost = p
		}
		j.noteFailure(&j.calls[p.token], err)
		s.loseAllBeside(p.parked)
	case s.lost != nil:
		p.recycle(data)
		s.compare()
	default:
		s.send(data)
	}
}

// loseAllBeside asks again for every result that came on a lost one's connection. If its server is silent, each would take
// seconds to find out. Those on a newer connection are kept: they may have replaced lost ones, and a second loss is final.
func (s *stream) loseAllBeside(lost *datawire.Parked) {
	j := s.job
	s.passing = nil
	s.ready = slices.DeleteFunc(s.ready, func(r *streamed) bool {
		if r.parked == nil || !r.parked.IsBeside(lost) {
			return false
		}
		j.scatter.Lost(j.worker.Loop.Now(), s.ticket(r))
		s.drop(r)
		return true
	})
}

// compare follows a step over bytes that the client has had from a lost result. Both were read in steps of one size.
func (s *stream) compare() {
	switch p, lost := s.passing, s.lost; {
	case p.offset == p.size, p.offset == lost.offset && p.hash.Sum128() != lost.hash.Sum128():
		s.cannotResume()
	case p.offset == lost.offset:
		p.scanner = lost.scanner
		s.lost = nil
	}
}

func (s *stream) cannotResume() {
	j := s.job
	server, _ := j.scatter.Snapshot().Server(j.calls[s.lost.token].server)
	j.scatter.Refuse(scatter.Incomplete, fmt.Sprintf("server %s failed after %d bytes of one result had been sent, and the result that replaced it begins otherwise", server.Name, s.lost.offset))
}

// send gives the client the bytes last read.
func (s *stream) send(data []byte) {
	j, p := s.job, s.passing
	s.begin()
	var lead, trail []byte
	if p.offset == len(data) && s.results > 0 {
		lead = []byte(",")
	}
	if s.midResult = p.offset < p.size; !s.midResult {
		trail = []byte("\n")
	}
	if p.size == 0 {
		lead = append(lead, "null"...)
	}
	s.leaving += len(data)
	j.exchange.Stream(func() {
		p.recycle(data)
		if s.ctx.Err() == nil {
			s.leaving -= len(data)
			j.worker.touch(j)
		}
	}, lead, data, trail)
	if !s.midResult {
		s.results++
		j.total.Add(p.sums)
		s.endPassage()
	}
}

func (p *passage) recycle(data []byte) {
	if p.parked != nil {
		slab.Put(data)
	}
}

func (s *stream) endPassage() {
	s.drop(s.ready[0])
	s.ready = slices.Delete(s.ready, 0, 1)
	s.passing = nil
}

// begin sends the start of the answer, unless that has been done.
func (s *stream) begin() {
	if j := s.job; j.firstByte == 0 {
		j.firstByte = max(time.Since(j.began), 1)
		j.exchange.BeginStream()
		j.exchange.Stream(func() {}, []byte("{\"results\":[\n"))
	}
}
