package feed

import (
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/feed/bootclock"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
)

// slowLeaser is a store that notes which versions are asked for, and answers nothing until its gate is closed.
type slowLeaser struct {
	gate  chan struct{}
	asked sync.Map
}

func (s *slowLeaser) RoundTrip(r *http.Request) (*http.Response, error) {
	defer r.Body.Close()
	var request client.LeaseRequest
	testkit.Check(json.NewDecoder(r.Body).Decode(&request))
	s.asked.Store(request.Version, true)
	<-s.gate
	reply := httptest.NewRecorder()
	testkit.Check(json.NewEncoder(reply).Encode(client.Leases{}))
	return reply.Result(), nil
}

func TestALeaseIsAskedForWhileAnotherAwaitsItsReply(t *testing.T) {
	store := &slowLeaser{gate: make(chan struct{})}
	n := &named{store: &client.Store{URLs: []string{"http://store.invalid"}, HTTP: &http.Client{Transport: store}}, ctx: t.Context(), leases: new(leases)}
	// A lease serves no earlier version, so the first reply is of no use to the second query.
	const first, second placement.Version = 9, 5
	for _, version := range []placement.Version{first, second} {
		n.mu.Lock()
		err := n.checkLease(bootclock.Now(), version, []string{"orders"})
		n.mu.Unlock()
		if !errors.Is(err, ErrPending) {
			t.Fatalf("version %d has no lease, and got %v", version, err)
		}
	}
	close(store.gate)
	n.tasks.Wait()
	if _, asked := store.asked.Load(first); !asked {
		t.Fatal("the store was not asked for the first lease")
	}
	_, asked := store.asked.Load(second)
	testkit.KnownBug(t, "a follower asks for one lease at a time, so each query waits for the others' replies", !asked)
}
