package run

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/backoff"
	"github.com/tidemark/tidemark/internal/lab/check/recording"
	"github.com/tidemark/tidemark/internal/netx"
)

const (
	// censusGap is short beside the grace period, for which a released copy stays.
	censusGap = time.Second
	// censusTimeout is how long a server gets to list what it holds.
	censusTimeout = 3 * time.Second
)

type copies map[recording.Copy]bool

// takeCensuses records what the servers really hold, until ctx ends.
func (r *runner) takeCensuses(ctx context.Context) error {
	out, err := r.dir.Create(recording.Censuses)
	if err != nil {
		return err
	}
	hc := r.Network.HTTPClient(netx.Servers)
	defer hc.CloseIdleConnections()
	known := map[string]copies{}
	for more := true; more; more = backoff.Sleep(ctx, censusGap) {
		census := recording.Census{Began: r.now(), Gained: map[string][]recording.Copy{}, Lost: map[string][]recording.Copy{}}
		var mu sync.Mutex
		var asking sync.WaitGroup
		for server, address := range r.servers {
			asking.Go(func() {
				held, err := readCopies(ctx, hc, r.Network.URL(address)+client.HoldingsPath)
				mu.Lock()
				defer mu.Unlock()
				if err != nil {
					census.Silent = append(census.Silent, server)
					return
				}
				census.Gained[server] = held.beyond(known[server])
				census.Lost[server] = known[server].beyond(held)
				known[server] = held
			})
		}
		asking.Wait()
		census.Ended = r.now() + 1
		out.Add(census)
	}
	return out.Close()
}

// beyond lists the copies that other lacks.
func (c copies) beyond(other copies) (extra []recording.Copy) {
	for held := range c {
		if !other[held] {
			extra = append(extra, held)
		}
	}
	return extra
}

func readCopies(ctx context.Context, hc *http.Client, url string) (copies, error) {
	ctx, cancel := context.WithTimeout(ctx, censusTimeout)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	resp, err := hc.Do(req)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s: %s", url, resp.Status)
	}
	held := copies{}
	for lines := json.NewDecoder(resp.Body); ; {
		var one recording.Copy
		if err := lines.Decode(&one); errors.Is(err, io.EOF) {
			return held, nil
		} else if err != nil {
			return nil, err
		}
		held[one] = true
	}
}
