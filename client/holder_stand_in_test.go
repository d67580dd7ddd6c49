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

const secondMember = "http://second.test"

// addedLeads is a [growingStore] of three members, in which the added one sequences.
type addedLeads struct {
	growingStore
	elected    atomic.Bool // The others name it in their echoes.
	unlinkedAt atomic.Pointer[time.Time]
	lastGap    atomic.Int64 // How long the added member was without a link, in nanoseconds.
}

func (s *addedLeads) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Path != holdings.Path {
		return s.growingStore.RoundTrip(r)
	}
	time.Sleep(10 * time.Millisecond) // So the probes of members fall just after the beats.
	near, far := net.Pipe()
	go s.serve(holdings.NewConn(far), "http://"+r.URL.Host == addedMember)
	return &http.Response{StatusCode: http.StatusSwitchingProtocols, Body: near}, nil
}

func (s *addedLeads) serve(link *holdings.Conn, leads bool) {
	defer link.Close()
	if _, err := link.Receive(); err != nil { // As in a real member, the first beat has no echo.
		return
	}
	if leads {
		if since := s.unlinkedAt.Load(); since != nil {
			s.lastGap.Store(int64(time.Since(*since)))
		}
		defer func() { s.unlinkedAt.Store(new(time.Now())) }()
		link.Send(holdings.Message{Kind: holdings.Offer, Term: 1})
	}
	for _, err := link.Receive(); err == nil; _, err = link.Receive() {
		reply := holdings.Message{Kind: holdings.Echo}
		if !leads && s.elected.Load() {
			reply.Text = addedMember
		}
		link.Send(reply)
	}
}

// A member takes a server for dead 1.25 to 1.5 s after its link has closed.
func TestAHolderSoonLinksAgainToAStandInThatSequencesAndHasGivenWay(t *testing.T) {
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		store := new(addedLeads)
		holder := testkit.Must(client.NewHolder(client.HolderConfig{
			Name: "a", Address: "127.0.0.1:1", Identity: "test", Stores: []string{firstMember, secondMember}, Dir: dir,
			Storage: new(memory), HTTP: &http.Client{Transport: store}, Logger: slog.New(slog.DiscardHandler),
		}))
		var running sync.WaitGroup
		running.Go(func() { holder.Run(t.Context()) })
		t.Cleanup(running.Wait)
		for _, change := range []*atomic.Bool{&store.grown, &store.firstIsCutOff, &store.elected} {
			time.Sleep(time.Minute)
			change.Store(true)
		}
		time.Sleep(time.Minute)
		if via := holder.Stats().Store; via != firstMember {
			t.Fatalf("it takes orders through %q, not through the stand-in", via)
		}
		store.firstIsCutOff.Store(false)
		time.Sleep(time.Minute)
		if gap := time.Duration(store.lastGap.Load()); gap == 0 || gap > 500*time.Millisecond {
			t.Errorf("the member that sequences had no link for %v (0 is for good)", gap)
		}
	})
}
