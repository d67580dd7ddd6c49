package router

import (
	"errors"
	"slices"
	"sync"

	"github.com/tidemark/tidemark/internal/protocol/datawire"
	"github.com/tidemark/tidemark/internal/query/columns"
	"github.com/tidemark/tidemark/internal/query/slab"
)

// result is the bytes that a server has sent for one call.
type result struct {
	// A very long result that was not parked stays in parts until it is merged beside the loop, since to
	// make room for all of it would stall the loop.
	parts [][]byte
	body  []byte
	lent  bool // the body is from package slab, so nothing may refer to it after drop
	size  int  // of all of it, for which memory has been reserved
	here  int  // how much of that has come
}

// add copies the next bytes of a result that comes in parts.
func (r *result) add(bytes []byte) {
	if r.size > datawire.MaxInline {
		r.parts = append(r.parts, slices.Clone(bytes))
		return
	}
	if !r.lent {
		r.body, r.lent = slab.Get(r.size)[:0], true
	}
	r.body = append(r.body, bytes...)
}

// whole returns the result in one piece.
func (r *result) whole(yield func()) []byte {
	if len(r.parts) > 0 {
		r.body, r.lent = slab.Get(r.size)[:0], true
		for _, part := range r.parts {
			r.body = append(r.body, part...)
			yield()
		}
		r.parts = nil
	}
	return r.body
}

func (r *result) drop() {
	if r.lent {
		slab.Put(r.body)
	}
	*r = result{}
}

var readers = sync.Pool{New: func() any { return new(columns.Reader) }}

// fault returns an error if the result is meant as Arrow, and is malformed. That must be found before
// it counts, while another replica can still be asked. What is only unsupported is left for the merge to refuse.
func (r *result) fault() error {
	if !columns.Is(r.body) && (len(r.parts) == 0 || !columns.Is(r.parts[0])) {
		return nil
	}
	reader := readers.Get().(*columns.Reader)
	defer readers.Put(reader)
	if err := reader.Check(r.whole(func() {})); errors.Is(err, columns.ErrMalformed) {
		return err
	}
	return nil
}
