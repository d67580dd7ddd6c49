package cluster

import (
	"context"
	"io"
	"net/http"
	"time"

	"github.com/tidemark/tidemark/internal/backoff"
	"github.com/tidemark/tidemark/internal/netx"
)

const readyEvery, readyTimeout = 50 * time.Millisecond, 2 * time.Second

// WatchReadiness probes a node's /readyz as a load balancer would, and reports each change from ready, until stop is called.
func WatchReadiness(ctx context.Context, network *netx.Network, url string, changed func(ready bool)) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	hc := network.HTTPClient(netx.Routers)
	hc.Timeout = readyTimeout
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		defer hc.CloseIdleConnections()
		for ready := true; backoff.Sleep(ctx, readyEvery); {
			if passes(hc, url+"/readyz") != ready {
				ready = !ready
				changed(ready)
			}
		}
	}()
	return func() {
		cancel()
		<-stopped
	}
}

func passes(hc *http.Client, url string) bool {
	reply, err := hc.Get(url)
	if err != nil {
		return false
	}
	defer reply.Body.Close()
	_, err = io.Copy(io.Discard, reply.Body)
	return err == nil && reply.StatusCode == http.StatusOK
}
