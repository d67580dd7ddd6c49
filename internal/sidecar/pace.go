package sidecar

import (
	"sync/atomic"
	"time"
)

const (
	// loadTime is how long the engine should take over one load. Urgent loads wait behind it, and it is confirmed as a whole.
	loadTime = 200 * time.Millisecond
	// mostPerLoad bounds that wait when large segments follow small ones.
	mostPerLoad = 16
)

// loadPace is how many segments to load in one call. Each call costs up to four requests to the
// engine and a sync of the catalog, which for small segments is most of the time that a reload takes.
type loadPace struct{ size atomic.Int64 }

func (p *loadPace) batch() int { return max(1, int(p.size.Load())) }

// note learns from one call. The size at most doubles, and falls at once. took leaves out the waits for
// listings and syncs: those are the same for any size, and would shrink it just when it should be large.
func (p *loadPace) note(segments int, took time.Duration, err error) {
	fits := int(loadTime) * segments / int(max(took, 1))
	if err != nil {
		fits = 1 // One bad segment would fail the others in its call.
	}
	p.size.Store(int64(min(fits, 2*p.batch(), mostPerLoad)))
}
