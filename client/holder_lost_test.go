package client_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/protocol/holdings"
	"github.com/tidemark/tidemark/internal/testkit"
)

// brittle loses what it first loads, just before that call of Load returns.
type brittle struct {
	memory
	lost  func(ids ...uint64)
	loads atomic.Int32
}

func (b *brittle) Load(_ context.Context, segments []client.SegmentInfo) error {
	if b.loads.Add(1) == 1 {
		b.lost(segments[0].ID)
	} else {
		b.segments.Store(segments[0].ID, segments[0])
	}
	return nil
}

func TestReplicaLostAsItsLoadEndsIsNotConfirmedUntilLoadedAgain(t *testing.T) {
	const id = 7
	storage, heldWhenConfirmed := new(brittle), make(chan bool, 1)
	// The member orders the replica in every session.
	member := httptest.NewServer(linksOnly(func(w http.ResponseWriter, _ *http.Request) {
		link := testkit.Must(holdings.Upgrade(w))
		defer link.Close()
		m, err := link.Receive()
		link.Send(holdings.Message{Kind: holdings.Offer, Term: 1, Grace: time.Minute})
		for ; err == nil; m, err = link.Receive() {
			switch m.Kind {
			case holdings.Accept:
				link.Send(holdings.Message{Kind: holdings.Load, Segments: []holdings.Segment{{ID: id, Table: "t", Name: "s"}}})
			case holdings.Confirm:
				_, held := storage.Lookup(id)
				heldWhenConfirmed <- held
			}
		}
	}))
	defer member.Close()
	holder := testkit.Must(client.NewHolder(client.HolderConfig{
		Name: "a", Address: "127.0.0.1:1", Identity: "test", Stores: []string{member.URL}, Storage: storage, Dir: t.TempDir(),
	}))
	storage.lost = holder.Lost
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	stopped := make(chan struct{})
	go func() { holder.Run(ctx); close(stopped) }()
	select {
	case held := <-heldWhenConfirmed:
		if !held {
			t.Error("confirmed a replica that the storage had reported lost")
		}
	case <-ctx.Done():
		t.Error("the replica was never confirmed")
	}
	stop()
	<-stopped
}
