package dataserver

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/tidemark/tidemark/internal/protocol/datawire"
)

// MaxResult is the most bytes that may be written to a Result.
const MaxResult = datawire.MaxResult

// ErrTooLarge is the error of a write that would pass MaxResult. The router tries no other
// replica, and refuses the query as result_too_large. An engine that knows sooner may return it too.
var ErrTooLarge = fmt.Errorf("a server's result is over the limit of %d bytes", MaxResult)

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
	body     []byte
	tooLarge bool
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
	if r.tooLarge || len(r.body)+len(p) > MaxResult {
		// It is remembered, since an engine that ignores the error would send a body with a hole.
		r.tooLarge = true
		r.body = nil
		return 0, ErrTooLarge
	}
	r.body = append(r.body, p...)
	return len(p), nil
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

// Body returns a copy of what has been written.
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
	*c = contents{body: c.body[:0]}
}
