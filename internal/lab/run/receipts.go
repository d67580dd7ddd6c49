package run

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/internal/backoff"
	"github.com/tidemark/tidemark/internal/lab/check/recording"
	"github.com/tidemark/tidemark/internal/lab/stub/receipt"
	"github.com/tidemark/tidemark/internal/netx"
)

// receiptDelay is how long after the last query its receipts have surely arrived.
const receiptDelay = 2 * receipt.Interval

func (r *runner) watchReceipts(ctx context.Context, watchers *errgroup.Group) error {
	return WatchReceipts(ctx, watchers, r.Network, r.servers, r.Unwatched, r.dir)
}

// WatchReceipts copies what the stubs say they were asked, unparsed, until ctx ends. Servers
// has their addresses by name, and a share of them is left unwatched. It returns once every stub has been tried.
func WatchReceipts(ctx context.Context, watchers *errgroup.Group, network *netx.Network, servers map[string]string, unwatched float64, to recording.Dir) error {
	dir := string(to.Sub(recording.StubReceipts))
	if err := os.Mkdir(dir, 0o755); err != nil {
		return err
	}
	hc := network.HTTPClient(netx.Servers)
	var tried sync.WaitGroup
	for i, name := range slices.Sorted(maps.Keys(servers)) {
		if share := 1 - unwatched; math.Ceil(float64(i+1)*share) == math.Ceil(float64(i)*share) {
			continue
		}
		tried.Add(1)
		began := sync.OnceFunc(tried.Done)
		silent := time.AfterFunc(5*time.Second, began)
		watchers.Go(func() error {
			defer silent.Stop()
			defer began()
			// A stub sends its batches in step with the start of its stream. Started
			// together, all of them would wake at once, four times a second.
			backoff.Sleep(ctx, receipt.Interval*time.Duration(i)/time.Duration(len(servers)))
			// Each life of the stub is a stream of its own.
			for n := 0; ; n++ {
				path := filepath.Join(dir, fmt.Sprintf("%s#%d", url.PathEscape(name), n))
				again, err := copyReceipts(ctx, hc, network.URL(servers[name])+receipt.Path, path, began)
				if began(); err != nil || !again || !backoff.Sleep(ctx, 50*time.Millisecond) {
					return err
				}
			}
		})
	}
	tried.Wait()
	return nil
}

// copyReceipts copies one stream, and reports whether the server may have another.
func copyReceipts(ctx context.Context, hc *http.Client, from, to string, began func()) (again bool, err error) {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, from, nil)
	if err != nil {
		return false, err
	}
	resp, err := hc.Do(req)
	if err != nil {
		return true, nil // It is down for now.
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK { // It is no stub, or is not ready.
		return resp.StatusCode >= http.StatusInternalServerError, nil
	}
	began()
	file, err := os.Create(to)
	if err != nil {
		return false, err
	}
	// The stream always ends in an error, and only the file's matters.
	_, err = io.Copy(struct{ io.Writer }{file}, resp.Body)
	if _, ours := errors.AsType[*os.PathError](err); !ours {
		err = nil
	}
	return true, errors.Join(err, file.Close())
}
