package run

import (
	"context"

	"github.com/tidemark/tidemark/internal/lab/cluster"
)

// steerByReadiness keeps queries from a router while it fails /readyz, until stop is called.
func (r *runner) steerByReadiness(ctx context.Context, router cluster.NodeInfo) (stop func()) {
	resume := func() {}
	stopProbes := cluster.WatchReadiness(ctx, r.Network, router.URL, func(ready bool) {
		resume()
		resume = func() {}
		if !ready {
			resume = r.driver.Skip(router.Name)
		}
	})
	return func() {
		stopProbes()
		resume()
	}
}
