package clustertest

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"

	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/protocol/feedwire"
)

// LoseTrails leaves each running router with no trail of the versions so far, as if it had just fetched its placement.
func LoseTrails(ctx context.Context, c *cluster.Cluster) error {
	for _, router := range c.Nodes(cluster.Router) {
		if !router.Running() {
			continue
		}
		// To answer, it first writes what it has in memory.
		req, err := http.NewRequestWithContext(ctx, http.MethodGet, router.URL+feedwire.DigestsPath, nil)
		if err != nil {
			return err
		}
		req.Header.Set(feedwire.IdentityHeader, c.Identity())
		resp, err := c.HTTP().Do(req)
		if err != nil {
			return err
		}
		if resp.StatusCode != http.StatusOK {
			err = fmt.Errorf("%s: %s", router.Name, resp.Status)
		}
		// A rename is whole, even beside a router that is writing.
		lost, madeErr := os.MkdirTemp(router.Dir, "lost")
		if err := errors.Join(err, madeErr, resp.Body.Close(), os.Rename(filepath.Join(router.Dir, "trail"), filepath.Join(lost, "trail"))); err != nil {
			return err
		}
	}
	return nil
}
