package choice

import (
	"sync/atomic"
	"time"
)

const (
	// FloodWait is the wait from which a server's queue is taken for a flood. Shorter queues come
	// and go on a busy fleet, and every query should steer round them, whoever would go first.
	FloodWait = 50 * time.Millisecond
	// floodLasts is how long a flow that was told of such a wait goes on expecting it.
	floodLasts = 100 * time.Millisecond
)

// floods remembers which of a table's clients wait in long queues. A server reports the wait behind all that it
// has, but serves flows fairly, so only those that have made a queue wait behind it. See journal/beside-a-flood.md.
type floods struct {
	// toldAt has Instants, by a hash of the client. One that shares a flood's place only steers as the flood does.
	toldAt [16]atomic.Int64
}

// Queued records a server's word that one of a client's requests would wait so long.
func (f *floods) Queued(now Instant, client uint32, wait time.Duration) {
	if wait > FloodWait {
		f.place(client).Store(int64(now))
	}
}

// Floods reports whether a client has lately been told of a wait over FloodWait.
func (f *floods) Floods(now Instant, client uint32) bool {
	return now-Instant(f.place(client).Load()) < floodLasts
}

func (f *floods) place(client uint32) *atomic.Int64 { return &f.toldAt[client%uint32(len(f.toldAt))] }
