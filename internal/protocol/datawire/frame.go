// Package datawire is the data protocol between a router and a server, and the
// router's end of it. Frames are pipelined on one connection, which an HTTP upgrade
// opens on the server's one port. internal/protocol/datawire/README.md specifies it.
//
//	router ── Ask, Cancel ────────────────────────────────────────────▶ server
//	       ◀─ Queued, Part, Beat; then for each Ask exactly one of ────
//	          Result, Rejected, Failed, Full, Cancelled
package datawire

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/tidemark/tidemark/internal/query/slab"
)

// The protocol's limits.
const (
	// MaxIDs is the most segment ids in one frame.
	MaxIDs = 1 << 22
	// MaxPayload is the most bytes in a query's payload.
	MaxPayload = 1 << 20
	// MaxResult is the most bytes in one result, and in all of a query's together, unless that is streamed.
	MaxResult = 64 << 20
	// MaxPiece takes its place for one request of a streamed query.
	MaxPiece = 8 << 20
	// MaxLeastPiece does so if that cannot be cut any smaller.
	MaxLeastPiece = 16 << 30
	// MaxInline is the longest result that is never parked.
	MaxInline = 256 << 10
	// MaxPart is the most bytes of a result in one frame. Other replies go between
	// the parts of a longer one.
	MaxPart = 64 << 10

	headerSize = 9
	maxBody    = MaxIDs*binary.MaxVarintLen64 + MaxPayload + 4096
)

// Kind says what a frame is.
type Kind uint8

// The frames that a router sends.
const (
	Ask Kind = iota + 1
	Cancel
)

// The frames that a server sends. Those from Result on end a request.
const (
	// Beat says that the server is alive while it owes replies.
	Beat Kind = iota + 8
	// Queued says that a request will wait for longer than its patience.
	Queued
	// Part carries the next bytes of a result that does not fit one frame.
	Part
	// Result answers for the segments that the server holds.
	Result
	// Rejected blames the query, and Failed the server.
	Rejected
	Failed
	// Full refuses a request that would wait too long.
	Full
	// Cancelled ends a request that was cancelled, or that passed its deadline.
	Cancelled
	// parkedResult is how a Result that has a Key is sent.
	parkedResult
)

// Final reports whether a frame of this kind ends its request.
func (k Kind) Final() bool { return k >= Result }

// ErrFrame reports bytes that are not a frame of this protocol. The connection
// cannot be used after it.
var ErrFrame = errors.New("malformed data frame")

// Splitter cuts a byte stream into frames. It copies only a frame that arrives
// in pieces, so an idle connection holds no buffer.
type Splitter struct{ partial []byte }

// Feed calls frame for each whole frame that data completes. The body is valid
// only during the call.
func (s *Splitter) Feed(data []byte, frame func(kind Kind, tag uint32, body []byte) error) error {
	for len(data) > 0 {
		next, buffered := data, len(s.partial) > 0
		if buffered {
			data = s.fill(data, headerSize)
			next = s.partial
		}
		if len(next) < headerSize {
			s.fill(data, headerSize)
			return nil
		}
		size := binary.LittleEndian.Uint32(next)
		if size > maxBody {
			return fmt.Errorf("%w: %d bytes is over the limit of %d", ErrFrame, size, maxBody)
		}
		end := headerSize + int(size)
		if buffered || len(data) < end {
			data = s.fill(data, end)
			next = s.partial
		} else {
			data = data[end:]
		}
		if len(next) < end {
			return nil
		}
		err := frame(Kind(next[8]), binary.LittleEndian.Uint32(next[4:]), next[headerSize:end])
		slab.Put(s.partial)
		s.partial = nil
		if err != nil {
			return err
		}
	}
	return nil
}

// fill moves bytes from data until partial has so many, and returns the rest of data. A
// frame's header is believed only as far as the size of a Part.
func (s *Splitter) fill(data []byte, size int) []byte {
	if room := min(size, MaxPart+MaxPart/4); cap(s.partial) < room {
		s.partial = append(slab.Get(room)[:0], s.partial...)
	}
	n := min(max(size-len(s.partial), 0), len(data))
	s.partial = append(s.partial, data[:n]...)
	return data[n:]
}

// appendHeader begins a frame, whose length seal fills in.
func appendHeader(dst []byte, kind Kind, tag uint32) []byte {
	return append(binary.LittleEndian.AppendUint64(dst, uint64(tag)<<32), byte(kind))
}

func seal(dst []byte, start int) []byte {
	binary.LittleEndian.PutUint32(dst[start:], uint32(len(dst)-start-headerSize))
	return dst
}
