package client_test

import (
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/netx/moved"
	"github.com/tidemark/tidemark/internal/protocol/holdings"
	"github.com/tidemark/tidemark/internal/testkit"
)

const firstMember, addedMember = "http://first.test", "http://added.test"

// growingStore has members that echo on their links, in a quorum or not.
type growingStore struct {
	grown, firstIsCutOff, addedIsLinked atomic.Bool
}

func (s *growingStore) RoundTrip(r *http.Request) (*http.Response, error) {
	isFirst := "http://"+r.URL.Host == firstMember
	if r.URL.Path == holdings.Path {
		s.addedIsLinked.Store(!isFirst)
		near, far := net.Pipe()
		go echo(holdings.NewConn(far))
		return &http.Response{StatusCode: http.StatusSwitchingProtocols, Body: near}, nil
	}
	reply := httptest.NewRecorder()
	moved.Handler(r.Context(), "test", func() []string {
		switch {
		case isFirst && s.firstIsCutOff.Load():
			return nil
		case s.grown.Load():
			return []string{firstMember, addedMember}
		}
		return []string{firstMember}
	}).ServeHTTP(reply, r)
	return reply.Result(), nil
}

func echo(link *holdings.Conn) {
	defer link.Close()
	for _, err := link.Receive(); err == nil; _, err = link.Receive() {
		link.Send(holdings.Message{Kind: holdings.Echo})
	}
}

func TestAHoldersFirstLinkGivesWayToAStandIn(t *testing.T) {
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		store := new(growingStore)
		holder := testkit.Must(client.NewHolder(client.HolderConfig{
			Name: "a", Address: "127.0.0.1:1", Identity: "test", Stores: []string{firstMember}, Dir: dir,
			Storage: new(memory), HTTP: &http.Client{Transport: store}, Logger: slog.New(slog.DiscardHandler),
		}))
		var running sync.WaitGroup
		running.Go(func() { holder.Run(t.Context()) })
		t.Cleanup(running.Wait)
		time.Sleep(time.Minute)
		store.grown.Store(true)
		time.Sleep(time.Minute)
		if store.addedIsLinked.Load() {
			t.Fatal("it left a member that serves")
		}
		store.firstIsCutOff.Store(true)
		time.Sleep(10 * time.Second)
		if !store.addedIsLinked.Load() {
			t.Error("it keeps its link to a member that is in no quorum")
		}
	})
}
