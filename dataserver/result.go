package dataserver

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/tidemark/tidemark/internal/protocol/datawire"
)

// MaxResult is the most bytes that may be written to a Result, unless its Request is Streamed.
const MaxResult = datawire.MaxResult

// ErrTooLarge is the error of a write that would pass the request's limit. The router refuses the query as result_too_large,
// or if that is streamed, asks for fewer segments at a time. An engine that knows sooner may return it too.
var ErrTooLarge = fmt.Errorf(overLimit, MaxResult)

const overLimit = "a server's result is over the limit of %d bytes"

// ErrAnswered is the error of a write that comes after its [QueryFunc] has returned.
var ErrAnswered = errors.New("the request has been answered")

// Sums are the Segments, Rows and Checksum of an answer, over the segments that a Result covers.
type Sums = datawire.Sums

// Result takes the answer to a Request. It copies all that it is given, so an engine may reuse
// its own memory as soon as a method returns. Methods may be called in any order, from any
// goroutine. Nothing counts until the request ends without an error, so an engine can write
// rows as it finds them, and still fail.
//
// The zero value is ready for use, as in an engine's tests.
type Result struct {
	mu       sync.Mutex
	answered bool
	contents
}

type contents struct {
	delivery datawire.Delivery
	spool    *spool
	file     *spoolFile // what came before body, if that has been spooled
	body     []byte
	// err is that of a write. It is remembered, since an engine that ignores it would send a body with a hole.
	err      error
	missing  []uint64
	sums     Sums
	hasSums  bool
	progress int64
}

// Write adds to the body, which covers every segment asked except those given to Lack.
// The stock router needs the whole to be one JSON value, or empty for null.
func (r *Result) Write(p []byte) (int, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.answered {
		return 0, ErrAnswered
	}
	switch {
	case r.err != nil:
	case r.size()+len(p) > r.delivery.Limit():
		r.err = ErrTooLarge
	case r.delivery.Streamed() && len(r.body)+len(p) > datawire.MaxInline:
		r.err = r.spill(p)
	default:
		r.body = append(r.body, p...)
	}
	if r.err != nil {
		r.body = nil
		return 0, r.err
	}
	return len(p), nil
}

func (c *contents) size() int {
	if c.file == nil {
		return len(c.body)
	}
	return c.file.size + len(c.body)
}

// spill moves the body to the file, followed by p.
func (c *contents) spill(p []byte) (err error) {
	if c.file == nil {
		if c.file, err = c.spool.create(); err != nil {
			return err
		}
	}
	if err := c.file.add(c.body); err != nil {
		return err
	}
	c.body = c.body[:0]
	return c.file.add(p)
}

// seal leaves the whole result in the file, if there is one.
func (c *contents) seal() {
	if c.file != nil && c.err == nil && len(c.body) > 0 {
		c.err = c.spill(nil)
	}
}

// Lack names ids asked that the engine does not have. The router asks other replicas
// for them, so the body must have nothing of theirs.
func (r *Result) Lack(ids ...uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.missing = append(r.missing, ids...)
}

// SetSums is required of an [Engine]. For a [QueryFunc], they are otherwise worked out from the Storage.
func (r *Result) SetSums(sums Sums) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.sums = sums
	r.hasSums = true
}

// SetProgress is required if the body covers a growing segment: it has every row that entered their
// streams up to this time, in epoch milliseconds. Read that before the rows. Routers fail a result that lacks it.
func (r *Result) SetProgress(ms int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.progress = ms
}

// Body returns a copy of what has been written. It is for tests, and lacks what a Streamed request has spooled.
func (r *Result) Body() []byte {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Clone(r.body)
}

// Missing returns the ids given to Lack, in order and once each.
func (r *Result) Missing() []uint64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.lacked()
}

// Sums returns what was given to SetSums.
func (r *Result) Sums() Sums {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.sums
}

// Progress returns what was given to SetProgress.
func (r *Result) Progress() int64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.progress
}

// take ends the engine's use of r. Nothing that it does later reaches what is returned.
func (r *Result) take() contents {
	r.mu.Lock()
	defer r.mu.Unlock()
	taken := r.contents
	r.contents = contents{}
	r.answered = true
	return taken
}

func (c *contents) lacked() []uint64 {
	ids := slices.Clone(c.missing)
	slices.Sort(ids)
	return slices.Compact(ids)
}

// reset keeps a small body's memory for the next request. A long body is still being sent.
func (c *contents) reset() {
	if cap(c.body) > datawire.MaxPart {
		c.body = nil
	}
	c.file.discard()
	*c = contents{body: c.body[:0]}
}
