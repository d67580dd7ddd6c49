package intake

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/internal/protocol/logentry"
	"github.com/tidemark/tidemark/internal/store/consensus/peers"
	"github.com/tidemark/tidemark/internal/store/feedserver/hub"
	"github.com/tidemark/tidemark/internal/store/log/history"
	"github.com/tidemark/tidemark/internal/store/refusal"
)

// others plays the other two members. "loading" leads at first but takes no change; "ready" takes any.
type others struct {
	elected chan struct{} // Closing it makes "ready" the leader.
	tries   atomic.Int64
	since   atomic.Value // Of the last try.
}

func (*others) URL(name string) string { return "http://" + name }

func (o *others) Leader() (string, bool) {
	select {
	case <-o.elected:
		return "ready", false
	default:
		return "loading", false
	}
}

func (o *others) LeaderChanged() <-chan struct{} {
	if name, _ := o.Leader(); name == "ready" {
		return nil
	}
	return o.elected
}

func (o *others) RoundTrip(r *http.Request) (*http.Response, error) {
	if strings.HasSuffix(r.URL.Path, peers.ProgressPath) {
		return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(beats{r.Context()})}, nil
	}
	o.tries.Add(1)
	o.since.Store(r.URL.Query().Get("since"))
	w, reply := httptest.NewRecorder(), any(Reply{Version: 7})
	if r.URL.Host == "loading" {
		w.WriteHeader(http.StatusServiceUnavailable)
		reply = refusal.New(refusal.NotLeader, "not sequencing")
	}
	err := json.NewEncoder(w).Encode(reply)
	return w.Result(), err
}

const othersHead = 6

// beats is the progress of a member that serves othersHead.
type beats struct{ ctx context.Context }

func (b beats) Read(p []byte) (int, error) {
	time.Sleep(100 * time.Millisecond)
	return copy(p, binary.LittleEndian.AppendUint64(nil, othersHead)), b.ctx.Err()
}

func writeThroughAFollower(t *testing.T, o *others) (uint64, time.Duration, error) {
	h := history.New(logentry.Position{}, nil)
	p := peers.New(peers.Config{Self: "self", Members: []string{"self", "loading", "ready"}, Seats: o, HTTP: &http.Client{Transport: o}, History: h})
	ctx, stop := context.WithCancel(t.Context())
	defer func() { stop(); time.Sleep(time.Second) }()
	go p.Run(ctx)
	time.Sleep(time.Second)
	began := time.Now()
	version, err := New(Config{History: h, Peers: p}).Write(ctx, []byte(`{"ops":[{"op":"drop","table":"t","segment":"s"}]}`), Origin{})
	return version, time.Since(began), err
}

func TestAWaitingChangeDoesNotHammerALeaderThatIsLoading(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o := &others{elected: make(chan struct{})}
		_, waited, err := writeThroughAFollower(t, o)
		if no, ok := errors.AsType[*refusal.Error](err); !ok || no.Code != refusal.Unavailable || waited > patience+2*retryBackoff.First {
			t.Errorf("got %v after %v, want a refusal after %v", err, waited, patience)
		}
		if n := o.tries.Load(); n < 5 || n > 15 {
			t.Errorf("the leader was asked %d times, want 5 to 15", n)
		}
	})
}

func TestAWaitingChangeGoesToANewLeaderAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const election = 1700 * time.Millisecond
		o := &others{elected: make(chan struct{})}
		time.AfterFunc(time.Second+election, func() { close(o.elected) })
		if version, waited, err := writeThroughAFollower(t, o); version != 7 || waited > election+retryBackoff.First {
			t.Errorf("got version %d, %v after %v; want 7 within %v of the election at %v", version, err, waited, retryBackoff.First, election)
		}
	})
}

// With a version from before the log begins, the leader would say that the change may have been made and trimmed.
func TestAMemberWithNoLogYetDatesARetryByTheOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o := &others{elected: make(chan struct{})}
		time.AfterFunc(2*time.Second, func() { close(o.elected) })
		if _, _, err := writeThroughAFollower(t, o); err != nil || o.since.Load() != fmt.Sprint(othersHead) {
			t.Errorf("got %v with since=%v, want since=%d", err, o.since.Load(), othersHead)
		}
	})
}

// lateWord is others that serve the head, but name their routers only from some time on.
type lateWord struct {
	others
	from time.Time
}

func (o *lateWord) RoundTrip(r *http.Request) (*http.Response, error) {
	if strings.HasSuffix(r.URL.Path, RearPath) && time.Now().Before(o.from) {
		return nil, errors.New("connection reset")
	}
	return o.others.RoundTrip(r)
}

func TestNoChangeIsAcknowledgedUntilAMajorityHasNamedItsRouters(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o := &lateWord{from: time.Now().Add(3 * time.Second)}
		p := peers.New(peers.Config{Self: "self", Members: []string{"self", "loading", "ready"}, Seats: o, HTTP: &http.Client{Transport: o}})
		in := New(Config{Self: "self", Peers: p, QuorumHead: noQuorum, Rear: func(string, uint64) hub.Rear { return hub.Rear{} }})
		ctx, stop := context.WithCancel(t.Context())
		defer func() { stop(); time.Sleep(time.Second) }()
		go p.Run(ctx)
		go in.Run(ctx)
		time.Sleep(time.Second)
		err := in.awaitServed(ctx, othersHead)
		if after := time.Since(o.from); err != nil || after < 0 || after > 2*lookEvery {
			t.Errorf("got %v, %v after a second member first answered", err, after)
		}
	})
}
