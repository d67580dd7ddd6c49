package client

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/tidemark/tidemark/internal/heat"
	"github.com/tidemark/tidemark/internal/protocol/holdings"
)

// reportHeat has a goroutine of its own, so that a slow storage never delays a heartbeat.
func (h *Holder) reportHeat(ctx context.Context) {
	ticker := time.NewTicker(time.Second)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		// It is taken even with nobody to tell, or the next would cover more than a second.
		report := h.cfg.Heat(h.cfg.Storage).Encode()
		h.mu.Lock()
		if h.session != nil {
			h.session.Send(holdings.Message{Kind: holdings.Heat, Text: string(report)})
		}
		h.mu.Unlock()
	}
}

func (h *Holder) reportEarlyHeat(ctx context.Context) {
	for {
		report, err := h.cfg.EarlyHeat(ctx, h.cfg.Storage)
		if err != nil {
			return
		}
		message := holdings.Message{Kind: holdings.EarlyHeat, Text: string(report.Encode())}
		h.mu.Lock()
		if h.session != nil && h.session.offer.Invites(message.Kind) {
			h.session.Send(message)
		}
		h.mu.Unlock()
	}
}

// Heat returns servers' samples of their work for each second numbered above after, oldest
// first. A number that the store does not know, such as 0, gets the few seconds that it keeps.
// It is for the balancer. [Store.Top] has the sums.
func (s *Store) Heat(ctx context.Context, after int64) ([]heat.Second, error) {
	return s.heat(ctx, fmt.Sprint("/v1/heat?after=", after))
}

// LatestHeat is [Store.Heat], followed by the open second if a server has reported strain in it.
// A member of an older build refuses it.
func (s *Store) LatestHeat(ctx context.Context, after int64) ([]heat.Second, error) {
	return s.heat(ctx, fmt.Sprint("/v1/heat?open=true&after=", after))
}

func (s *Store) heat(ctx context.Context, path string) ([]heat.Second, error) {
	resp, err := s.send(ctx, http.MethodGet, path, nil)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	encoded, err := io.ReadAll(resp.Body)
	if err != nil {
		return nil, err
	}
	return heat.DecodeSeconds(encoded)
}
