package client_test

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/backoff"
	"github.com/tidemark/tidemark/internal/heat"
	"github.com/tidemark/tidemark/internal/protocol/holdings"
	"github.com/tidemark/tidemark/internal/testkit"
)

// heatCounter is a sequencing member that counts early reports.
type heatCounter struct {
	invites []uint64
	early   atomic.Int32
}

func (c *heatCounter) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Path != holdings.Path {
		return &http.Response{StatusCode: http.StatusNotFound, Body: http.NoBody}, nil
	}
	near, far := net.Pipe()
	go func() {
		link := holdings.NewConn(far)
		defer link.Close()
		link.Send(holdings.Message{Kind: holdings.Offer, Term: 1, IDs: c.invites})
		for m, err := link.Receive(); err == nil; m, err = link.Receive() {
			if m.Kind == holdings.EarlyHeat {
				c.early.Add(1)
			}
		}
	}()
	return &http.Response{StatusCode: http.StatusSwitchingProtocols, Body: near}, nil
}

func TestEarlyHeatGoesOnlyToAMemberThatInvitesIt(t *testing.T) {
	for want, invites := range map[int32][]uint64{0: nil, 3: {uint64(holdings.EarlyHeat)}} {
		dir := t.TempDir()
		synctest.Test(t, func(t *testing.T) {
			member := &heatCounter{invites: invites}
			holder := testkit.Must(client.NewHolder(client.HolderConfig{
				Name: "a", Address: "127.0.0.1:1", Identity: "test", Stores: []string{firstMember}, Dir: dir,
				Storage: new(memory), HTTP: &http.Client{Transport: member}, Logger: slog.New(slog.DiscardHandler),
				EarlyHeat: func(ctx context.Context, _ client.Storage) (heat.Report, error) {
					backoff.Sleep(ctx, time.Second)
					return heat.Report{Workers: 1, Each: 1}, ctx.Err()
				},
			}))
			var running sync.WaitGroup
			running.Go(func() { holder.Run(t.Context()) })
			t.Cleanup(running.Wait)
			time.Sleep(3500 * time.Millisecond)
			if got := member.early.Load(); got != want {
				t.Errorf("a member that invites %v got %d early reports, want %d", invites, got, want)
			}
		})
	}
}
