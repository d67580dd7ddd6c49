// Package stream is the lab's stand-in for a stream of rows. Each stream has one row for
// every millisecond since the epoch, so a segment's name and a clock say which rows it has:
//
//	stream.7.0.5000   sealed: rows 0 to 4,999 of stream 7
//	stream.7.5000     growing: row 5,000 and on, up to its consumer's progress
package stream

import (
	"fmt"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
)

// Payload asks a server for a [Reading].
const Payload = `{"streams":true}`

// Reading is a server's own account of what it read.
type Reading struct {
	// Progress is 0 if it read no growing segment.
	Progress int64  `json:"progress,omitempty"`
	Spans    []Span `json:"spans"`
}

// Add notes the rows of a segment, if it is of a stream and has any by r.Progress.
func (r *Reading) Add(name string) {
	s, ok := Parse(name)
	if s.To == 0 {
		s.To = r.Progress
	}
	if ok && s.From < s.To {
		r.Spans = append(r.Spans, s)
	}
}

// Span is the rows of a stream from From until just before To. To is 0 in a growing segment's name.
type Span struct {
	Stream int64 `json:"stream"`
	From   int64 `json:"from"`
	To     int64 `json:"to"`
}

const prefix = "stream."

// Name names the segment that has the span.
func (s Span) Name() string {
	return strings.TrimSuffix(fmt.Sprintf("%s%d.%d.%d", prefix, s.Stream, s.From, s.To), ".0")
}

// Parse undoes [Span.Name]. It reports false for any other name.
func Parse(name string) (s Span, ok bool) {
	rest, ok := strings.CutPrefix(name, prefix)
	if !ok {
		return s, false
	}
	for _, field := range []*int64{&s.Stream, &s.From, &s.To} {
		var digits string
		digits, rest, _ = strings.Cut(rest, ".")
		*field, _ = strconv.ParseInt(digits, 10, 64) // A bad number makes another name.
	}
	return s, s.Name() == name
}

// poll is how often a consumer fetches rows.
const poll = 100 * time.Millisecond

// Consumer reads all of one server's streams. The zero value keeps up.
type Consumer struct{ stall atomic.Pointer[stall] }

type stall struct {
	progress int64
	until    time.Time
}

// Progress returns the time up to which it has every row, in epoch milliseconds.
func (c *Consumer) Progress() int64 {
	now := time.Now()
	if s := c.stall.Load(); s != nil && now.Before(s.until) {
		return s.progress
	}
	return now.Truncate(poll).UnixMilli()
}

// Stall has it stand still for d, and then catch up at once.
func (c *Consumer) Stall(d time.Duration) { c.stall.Store(&stall{c.Progress(), time.Now().Add(d)}) }
