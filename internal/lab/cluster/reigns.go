package cluster

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tidemark/tidemark/internal/backoff"
	"github.com/tidemark/tidemark/internal/netx/ports"
)

// reignPoll is how closely the start of a reign is timed.
const reignPoll = 25 * time.Millisecond

// Reign is a member's turn at sequencing changes.
type Reign struct {
	Leader string
	Began  time.Time // When it was first seen.
}

// Reigns records who leads, from [Cluster.WatchReigns] until Stop.
type Reigns struct {
	stop     context.CancelFunc
	watching sync.WaitGroup

	mu   sync.Mutex
	seen []Reign
}

// WatchReigns starts a record, which begins with the present leader.
func (c *Cluster) WatchReigns(ctx context.Context) (*Reigns, error) {
	leader, err := c.Resolve(ctx, "store:leader")
	if err != nil {
		return nil, err
	}
	r := &Reigns{seen: []Reign{{leader[0].Name, time.Now()}}}
	ctx, r.stop = context.WithCancel(ctx)
	for _, n := range c.Nodes(Store) {
		direct := &Node{Role: n.Role, Name: n.Name, URL: c.network.URL(ports.Loopback(n.listens().Port)), cluster: c}
		r.watching.Go(func() { r.watch(ctx, direct, n == leader[0]) })
	}
	return r, nil
}

// watch notes each time that a member begins to lead. One that has been replaced may not know it for a while.
func (r *Reigns) watch(ctx context.Context, member *Node, led bool) {
	for ; ctx.Err() == nil; backoff.Sleep(ctx, reignPoll) {
		status, err := member.Status(ctx)
		if err != nil {
			continue
		}
		r.mu.Lock()
		if status.Leader && !led && r.seen[len(r.seen)-1].Leader != member.Name {
			r.seen = append(r.seen, Reign{member.Name, time.Now()})
		}
		r.mu.Unlock()
		led = status.Leader
	}
}

// Seen returns the reigns so far, in order.
func (r *Reigns) Seen() []Reign {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Clone(r.seen)
}

// Stop ends the record.
func (r *Reigns) Stop() {
	r.stop()
	r.watching.Wait()
}
