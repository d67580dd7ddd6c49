package cluster

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/tidemark/tidemark/internal/backoff"
	"github.com/tidemark/tidemark/internal/lab/stub"
)

// stallTimeout is for a stub that is still starting after another fault.
const stallTimeout = 20 * time.Second

// stall has a stub's consumer stand still for d. The stub ends that by itself.
func (n *Node) stall(ctx context.Context, d time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, stallTimeout)
	defer cancel()
	for {
		body := strings.NewReader(fmt.Sprintf(`{"stall_ms":%d}`, d.Milliseconds()))
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, n.URL+stub.DelaysPath, body)
		if err != nil {
			return err
		}
		reply, err := n.cluster.http.Do(request)
		if err == nil && reply.StatusCode != http.StatusOK {
			_ = reply.Body.Close()
			return fmt.Errorf("%s replied %s: only a stub's consumer can be stalled", n.Name, reply.Status)
		}
		if err == nil {
			return reply.Body.Close()
		}
		if !backoff.Sleep(ctx, 100*time.Millisecond) {
			return err
		}
	}
}
