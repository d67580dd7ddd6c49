package top

import (
	"bytes"
	"sync"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/heat"
)

const (
	// window is how many seconds are summed.
	window = 5
	// statusStands is how long a balancer's last word is shown.
	statusStands = time.Minute
)

// Board is what one member shows of the work and the balancer. The zero value is
// ready, and safe for concurrent use.
type Board struct {
	mu       sync.Mutex
	seconds  []heat.Second
	sums     client.Top // Of all the work in them.
	summedAt time.Time
	balancer client.BalancerStatus
	postedAt time.Time
}

// Post replaces the balancer's status.
func (b *Board) Post(now time.Time, status client.BalancerStatus) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.balancer, b.postedAt = status, now
}

// Read sums the ring's last few seconds. It decodes them at most once a second, however many ask.
func (b *Board) Read(now time.Time, ring *heat.Ring, only Scope) (client.Top, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if now.Sub(b.summedAt) >= time.Second {
		kept := ring.After(now, 0)
		seconds, err := heat.DecodeSeconds(bytes.Join(kept[max(0, len(kept)-window):], nil))
		if err != nil {
			return client.Top{}, err
		}
		b.seconds, b.sums, b.summedAt = seconds, sum(seconds, Scope{}), now
	}
	top := b.sums
	if only.Server != "" || only.Tables != nil {
		top = sum(b.seconds, only)
	}
	if age := now.Sub(b.postedAt); age < statusStands {
		top.Balancer = new(b.balancer)
		top.Balancer.AgeMS = max(0, age.Milliseconds())
	}
	return top, nil
}
