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
	"slices"
)

// The protocol's limits.
const (
	// MaxIDs is the most segment ids in one frame.
	MaxIDs = 1 << 22
	// MaxPayload is the most bytes in a query's payload.
	MaxPayload = 1 << 20
	// MaxResult is the most bytes in one result, and in all of a query's together.
	MaxResult = 64 << 20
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
	buffered := len(s.partial) > 0
	if buffered {
		s.partial = append(s.partial, data...)
		data = s.partial
	}
	for len(data) >= headerSize {
		size := binary.LittleEndian.Uint32(data)
		if size > maxBody {
			return fmt.Errorf("%w: %d bytes is over the limit of %d", ErrFrame, size, maxBody)
		}
		end := headerSize + int(size)
		if len(data) < end {
			break
		}
		if err := frame(Kind(data[8]), binary.LittleEndian.Uint32(data[4:]), data[headerSize:end]); err != nil {
			return err
		}
		data = data[end:]
	}
	switch {
	case len(data) == 0:
		s.partial = nil
	case buffered:
		s.partial = data
	default:
		s.partial = slices.Clone(data)
	}
	return nil
}

// appendHeader begins a frame, whose length seal fills in.
func appendHeader(dst []byte, kind Kind, tag uint32) []byte {
	return append(binary.LittleEndian.AppendUint64(dst, uint64(tag)<<32), byte(kind))
}

func seal(dst []byte, start int) []byte {
	binary.LittleEndian.PutUint32(dst[start:], uint32(len(dst)-start-headerSize))
	return dst
}
