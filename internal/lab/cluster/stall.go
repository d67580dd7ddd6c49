package cluster

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/tidemark/tidemark/internal/backoff"
	"github.com/tidemark/tidemark/internal/lab/stub"
)

// stallTimeout is for a stub that is still starting after another fault.
const stallTimeout = 20 * time.Second

// stall is one fault, on any number of stubs.
type stall struct{ length time.Duration }

// stalls are those in force on one stub. It keeps only one deadline, so it is told the latest.
type stalls struct {
	mu   sync.Mutex
	ends map[*stall]time.Time
}

func (s *stalls) remaining() (d time.Duration) {
	for _, end := range s.ends {
		d = max(d, time.Until(end))
	}
	return d
}

func (n *Node) beginStall(ctx context.Context, s *stall) error {
	n.stalls.mu.Lock()
	defer n.stalls.mu.Unlock()
	if n.stalls.ends == nil {
		n.stalls.ends = map[*stall]time.Time{}
	}
	if err := n.standStill(ctx, max(s.length, n.stalls.remaining())); err != nil {
		return err
	}
	n.stalls.ends[s] = time.Now().Add(s.length)
	return nil
}

func (n *Node) endStall(ctx context.Context, s *stall) error {
	n.stalls.mu.Lock()
	defer n.stalls.mu.Unlock()
	end := n.stalls.ends[s]
	delete(n.stalls.ends, s)
	if !time.Now().Before(end) || !n.Running() {
		return nil // The stub has ended it by itself, or has forgotten it.
	}
	return n.standStill(ctx, n.stalls.remaining())
}

// standStill has a stub's consumer stand still for d from now, in place of any earlier order.
func (n *Node) standStill(ctx context.Context, d time.Duration) error {
	return n.setDelays(ctx, stub.Delays{StallMs: new(d.Milliseconds())})
}

func (n *Node) setDelays(ctx context.Context, delays stub.Delays) error {
	body, err := json.Marshal(delays)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, stallTimeout)
	defer cancel()
	for {
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, n.URL+stub.DelaysPath, bytes.NewReader(body))
		if err != nil {
			return err
		}
		reply, err := n.cluster.http.Do(request)
		if err == nil && reply.StatusCode != http.StatusOK {
			_ = reply.Body.Close()
			return fmt.Errorf("%s replied %s: only a stub's consumer or loads can be stalled", n.Name, reply.Status)
		}
		if err == nil {
			return reply.Body.Close()
		}
		if !backoff.Sleep(ctx, 100*time.Millisecond) {
			return err
		}
	}
}
