package client_test

import (
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/protocol/holdings"
	"github.com/tidemark/tidemark/internal/testkit"
)

const pausedLeader, nextLeader = "http://paused.test", "http://next.test"

// unlistedLeaders is a store in which two members that the holder was not given lead in turn.
type unlistedLeaders struct{ paused, elected atomic.Bool }

func (s *unlistedLeaders) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Path != holdings.Path {
		return &http.Response{StatusCode: http.StatusNotFound, Body: http.NoBody}, nil
	}
	near, far := net.Pipe()
	go s.serve(holdings.NewConn(far), "http://"+r.URL.Host)
	return &http.Response{StatusCode: http.StatusSwitchingProtocols, Body: near}, nil
}

func (s *unlistedLeaders) serve(link *holdings.Conn, member string) {
	defer link.Close()
	if term := map[string]uint64{pausedLeader: 1, nextLeader: 2}[member]; term > 0 {
		link.Send(holdings.Message{Kind: holdings.Offer, Term: term})
	}
	for _, err := link.Receive(); err == nil; _, err = link.Receive() {
		echo := holdings.Message{Kind: holdings.Echo}
		switch {
		case member == pausedLeader && s.paused.Load():
			continue
		case member == firstMember && s.elected.Load():
			echo.Text = nextLeader
		case member == firstMember:
			echo.Text = pausedLeader
		}
		link.Send(echo)
	}
}

// A new sequencer allows a server 4 s.
func TestAHolderLeavesAPausedLeaderThatItWasNotGivenForTheNext(t *testing.T) {
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		store := new(unlistedLeaders)
		holder := testkit.Must(client.NewHolder(client.HolderConfig{
			Name: "a", Address: "127.0.0.1:1", Identity: "test", Stores: []string{firstMember}, Dir: dir,
			Storage: new(memory), HTTP: &http.Client{Transport: store}, Logger: slog.New(slog.DiscardHandler),
		}))
		var running sync.WaitGroup
		running.Go(func() { holder.Run(t.Context()) })
		t.Cleanup(running.Wait)
		want := func(member, when string) {
			t.Helper()
			if via := holder.Stats().Store; via != member {
				t.Fatalf("%s, it takes orders through %q, not %q", when, via, member)
			}
		}
		time.Sleep(time.Minute + time.Millisecond)
		want(pausedLeader, "at first")

		store.elected.Store(true)
		time.Sleep(time.Minute)
		want(pausedLeader, "on another member's word against a leader that answers")

		store.paused.Store(true)
		time.Sleep(3500 * time.Millisecond)
		want(nextLeader, "after the pause")
	})
}
