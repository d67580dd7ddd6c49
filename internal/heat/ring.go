package heat

import (
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"github.com/tidemark/tidemark/internal/protocol/varint"
)

const (
	// A server reports once a second, but two reports may land in the same one.
	reportsInASecond = 2
	// maxSecondBytes has room for the usual reports of 5,000 servers.
	maxSecondBytes = 8 << 20
	// maxStrainedBytes has room for about 300. They are read several times a second.
	maxStrainedBytes = 512 << 10
	// Early reports have a share of their own, so that they never crowd those out.
	maxEarlyBytes, earlyInASecond = 256 << 10, int(time.Second / leastSpell)
)

// Ring keeps the last [Kept] seconds of reports, as they were encoded. So it holds few
// pointers, and serving them is a copy. The zero value is empty, and safe for concurrent use.
type Ring struct {
	mu sync.Mutex
	// Seconds are numbered by the wall clock as it stood at origin, so that a step of
	// that clock skips none, and different members' numbers roughly agree.
	origin time.Time
	closed []closedSecond

	number int64 // of the open second
	open   []byte
	// strained has those of the open second again that tell of strain.
	strained []byte
	reports  map[string]int // in the open second, by server
	// early counts the early reports among the strained, by server, and earlyBytes their size.
	early      map[string]int
	earlyBytes int
}

type closedSecond struct {
	number  int64
	encoded []byte
}

// Add keeps a server's encoded report. It drops one that is malformed or over a bound, and reports false.
func (r *Ring) Add(now time.Time, server string, report []byte) bool {
	decoded, err := DecodeReport(report)
	if err != nil {
		return false
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.advance(now)
	if r.reports[server] == reportsInASecond || len(r.open)+len(report) > maxSecondBytes {
		return false
	}
	r.reports[server]++
	before := len(r.open)
	r.open = appendReport(r.open, server, report)
	if decoded.Strained() && len(r.strained)-r.earlyBytes < maxStrainedBytes {
		r.strained = append(r.strained, r.open[before:]...)
	}
	return true
}

// AddEarly is [Ring.Add] for what [Meter.Look] returned. It is shown only in the [Open] second,
// and is forgotten when that ends, since the server's next report has the same work.
func (r *Ring) AddEarly(now time.Time, server string, report []byte) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.advance(now)
	// The bounds come first, so that a whole fleet in overload costs no decoding.
	if r.earlyBytes >= maxEarlyBytes || r.early[server] == earlyInASecond {
		return false
	}
	if _, err := DecodeReport(report); err != nil {
		return false
	}
	before := len(r.strained)
	r.strained = appendReport(r.strained, server, report)
	r.early[server]++
	r.earlyBytes += len(r.strained) - before
	return true
}

func appendReport(dst []byte, server string, report []byte) []byte {
	return append(binary.AppendUvarint(varint.AppendText(dst, server), uint64(len(report))), report...)
}

// After returns the closed seconds that follow a number, oldest first, each encoded for
// [DecodeSeconds]. A number that is yet to come is another member's, and gets them all.
// A second in which no server reported is left out. The bytes must not be modified.
func (r *Ring) After(now time.Time, number int64) (encoded [][]byte) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.after(now, number)
}

// Latest is [Ring.After], followed by the [Open] second if a server has reported strain in it.
func (r *Ring) Latest(now time.Time, number int64) (encoded [][]byte) {
	r.mu.Lock()
	defer r.mu.Unlock()
	encoded = r.after(now, number)
	if len(r.strained) > 0 {
		encoded = append(encoded, encodeSecond(Open, r.strained))
	}
	return encoded
}

func encodeSecond(number int64, reports []byte) []byte {
	return slices.Concat(binary.AppendUvarint(binary.AppendVarint(nil, number), uint64(len(reports))), reports)
}

func (r *Ring) after(now time.Time, number int64) (encoded [][]byte) {
	r.advance(now)
	for _, s := range r.closed {
		if s.number > number || number >= r.number {
			encoded = append(encoded, s.encoded)
		}
	}
	return encoded
}

func (r *Ring) advance(now time.Time) {
	if r.origin.IsZero() {
		r.origin, r.reports, r.early = now, map[string]int{}, map[string]int{}
	}
	number := r.origin.Add(now.Sub(r.origin)).Unix()
	if number <= r.number {
		return
	}
	if len(r.open) > 0 {
		r.closed = append(r.closed, closedSecond{r.number, encodeSecond(r.number, r.open)})
	}
	r.number, r.open, r.strained = number, r.open[:0], r.strained[:0]
	clear(r.reports)
	clear(r.early)
	r.earlyBytes = 0
	r.closed = slices.DeleteFunc(r.closed, func(s closedSecond) bool { return s.number < number-Kept })
}
