package client_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/netx/httpx"
	"github.com/tidemark/tidemark/internal/protocol/holdings"
	"github.com/tidemark/tidemark/internal/testkit"
)

// twin is a holder named "a", and a member that refuses it while rival has an address.
type twin struct {
	*client.Holder
	rival atomic.Pointer[string]
	links chan *holdings.Conn
}

func startTwin(t *testing.T, rival *string) *twin {
	w := &twin{links: make(chan *holdings.Conn, 100)}
	w.rival.Store(rival)
	member := httptest.NewServer(linksOnly(func(reply http.ResponseWriter, _ *http.Request) {
		if address := w.rival.Load(); address != nil {
			httpx.Error(reply, http.StatusConflict, fmt.Errorf("server %q is already running, at %s", "a", *address))
		} else {
			w.links <- testkit.Must(holdings.Upgrade(reply))
		}
	}))
	w.Holder = testkit.Must(client.NewHolder(client.HolderConfig{
		Name: "a", Address: "127.0.0.1:1", Identity: "test", Stores: []string{member.URL}, Storage: new(memory), Dir: t.TempDir(),
	}))
	var running sync.WaitGroup
	running.Go(func() { w.Run(t.Context()) })
	t.Cleanup(func() { running.Wait(); member.Close() })
	return w
}

func (w *twin) awaitRefusal(t *testing.T) {
	for deadline := time.Now().Add(20 * time.Second); !strings.Contains(w.Stats().Reason, "already running"); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("a refused server says %+v", w.Stats())
		}
	}
}

func TestARefusedTwinLeavesTheNameToTheServerThatRuns(t *testing.T) {
	asked := make(chan struct{}, 1000)
	first := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		asked <- struct{}{}
		_ = json.NewEncoder(w).Encode(map[string]any{"name": "a", "identity": "test", "ready": false, "registered": true})
	}))
	defer first.Close()
	w := startTwin(t, new(first.Listener.Addr().String()))
	w.awaitRefusal(t)
	w.rival.Store(nil) // The store restarts, and would take the first to come.
	for range 4 {
		select {
		case <-w.links:
			t.Fatal("the twin took the name of a server that is running")
		case <-asked:
		}
	}
	first.Close()
	(<-w.links).Close()
}

func TestAServerThatHasLostItsNameSaysSo(t *testing.T) {
	w := startTwin(t, nil)
	link := <-w.links
	link.Send(holdings.Message{Kind: holdings.Offer, Term: 1, Grace: time.Minute})
	link.Send(holdings.Message{Kind: holdings.Verified})
	<-w.Ready()
	w.rival.Store(new("127.0.0.1:2"))
	link.Close()
	w.awaitRefusal(t)
	if w.Stats().Ready {
		t.Error("it is ready")
	}
}
