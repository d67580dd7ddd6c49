package router_test

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/dataserver"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/protocol/datawire"
)

func TestAStreamFindsAServerThatHasComeBackAtAnotherAddress(t *testing.T) {
	t.Parallel()
	const n = 100 // MiB, which is more than a stream asks for ahead of its client
	c := clustertest.Start(t, oneRouter)
	rows := paddedRows("a", each(1<<20))
	before := declare(t, c, "a", rows)
	add(t, c, segments("s", n, "a"))
	var after *scripted
	seen := rowCount{}
	answer, err := c.Router(0).Stream(t.Context(), streamedQuery, func(result io.Reader) error {
		if after == nil {
			after = declare(t, c, "a", rows)
			before.stop()
		}
		return seen.read(result, each(1<<20))
	})
	result{answer, err}.counts(t, n)
	if seen.wantEachOnce(t, n); after.asked.Load() == 0 {
		t.Error("nothing was asked at the new address")
	}
}

// steps puts the events of a test in order. Each waits until the test lets it go on, or ends.
type steps struct {
	*testing.T
	next chan struct{}
	come atomic.Int64
}

func newSteps(t *testing.T) *steps { return &steps{T: t, next: make(chan struct{}, 1)} }

func (s *steps) wait() {
	s.come.Add(1)
	select {
	case <-s.next:
	case <-s.Context().Done():
	}
}

func (s *steps) await(n int64) {
	s.Helper()
	clustertest.Eventually(s, clustertest.Patience, func() error {
		if s.come.Load() < n {
			return errors.New("a request has yet to come")
		}
		return nil
	})
}

// holding answers as rows does, one step for each request.
func (s *steps) holding(rows script) script {
	return func(version uint64, ids []uint64, reply *scriptedReply) {
		rows(version, ids, reply)
		write := reply.Long
		reply.Long = func(w io.Writer) error {
			s.wait()
			return write(w)
		}
	}
}

func TestAResultThatIsLostLateCostsNoneThatItsServerHasMadeAgain(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, oneRouter)
	rows := paddedRows("a", each(1<<20))
	oldReplies, oldFetches, newReplies := newSteps(t), newSteps(t), newSteps(t)
	data := dataserver.NewHandler(dataserver.HandlerConfig{Name: "a", Identity: c.Identity(), Engine: &scripted{script: oldReplies.holding(rows)}, Workers: 2})
	old := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !datawire.IsFetch(r) {
			data.ServeHTTP(w, r)
			return
		}
		oldFetches.wait()
		w.WriteHeader(http.StatusGone)
	}))
	t.Cleanup(old.Close)
	t.Cleanup(data.Close)
	commit(t, c, client.Op{Op: client.OpServer, Server: "a", State: client.Up, Address: old.Listener.Addr().String()})
	add(t, c, segments("s", 2, "a"))
	seen, answered := rowCount{}, make(chan result, 1)
	go func() {
		answer, err := c.Router(0).Stream(t.Context(), streamedQuery, func(result io.Reader) error { return seen.read(result, each(1<<20)) })
		answered <- result{answer, err}
	}()
	oldReplies.await(2)
	declare(t, c, "a", newReplies.holding(rows))

	t.Log("One result is lost, and asked for at the new address.")
	oldReplies.next <- struct{}{}
	oldFetches.next <- struct{}{}
	newReplies.await(1)

	t.Log("The other comes from the old address, and is lost once the first has been made again.")
	close(oldReplies.next)
	oldFetches.await(2)
	close(newReplies.next)
	clustertest.Eventually(t, clustertest.Patience, func() error {
		if _, listed := get(t, c, c.Router(0).URL+"/v1/queries"); strings.Contains(listed, `"outcome":"waiting"`) {
			return errors.New(listed)
		}
		return nil
	})
	close(oldFetches.next)
	(<-answered).counts(t, 2)
	seen.wantEachOnce(t, 2)
}
