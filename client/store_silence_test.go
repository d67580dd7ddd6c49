package client_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/backoff"
)

// unevenMembers take so long over a change. One whose name begins with "silent" answers nothing.
type unevenMembers struct {
	change, probe    time.Duration
	missProbes       bool
	sent, toTurnAway atomic.Int32
}

func (m *unevenMembers) RoundTrip(r *http.Request) (*http.Response, error) {
	reply := httptest.NewRecorder()
	switch {
	case strings.HasPrefix(r.URL.Host, "silent"), m.missProbes && r.URL.Path == "/healthz":
		<-r.Context().Done()
	case r.Method != http.MethodPost:
		backoff.Sleep(r.Context(), m.probe)
	case m.toTurnAway.Add(-1) >= 0:
		reply.WriteHeader(http.StatusServiceUnavailable)
	default:
		m.sent.Add(1)
		backoff.Sleep(r.Context(), m.change)
	}
	if err := r.Context().Err(); err != nil {
		return nil, err
	}
	_, _ = reply.WriteString(`{"version":1}`)
	return reply.Result(), nil
}

func timeChange(t *testing.T, store *client.Store) time.Duration {
	began := time.Now()
	if _, err := store.Apply(t.Context(), client.Change{Base: new(uint64)}); err != nil {
		t.Fatal(err)
	}
	return time.Since(began)
}

func TestASilentMemberIsSoonLeftAndThenAvoided(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		members := new(unevenMembers)
		store := &client.Store{Identity: "test", URLs: []string{"http://silent", "http://b"}, HTTP: &http.Client{Transport: members}}
		if took := timeChange(t, store); took > 1600*time.Millisecond {
			t.Errorf("the first change took %v", took)
		}
		members.toTurnAway.Store(1)
		if took := timeChange(t, store); took > 100*time.Millisecond {
			t.Errorf("a change that was sent twice took %v", took)
		}
	})
}

func TestTwoSilentMembersCostNoMoreThanOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		urls := []string{"http://silent-1", "http://silent-2", "http://c", "http://d", "http://e"}
		store := &client.Store{Identity: "test", URLs: urls, HTTP: &http.Client{Transport: &unevenMembers{probe: 20 * time.Millisecond}}}
		var calls sync.WaitGroup
		defer calls.Wait()
		for i := range 300 { // Some begin while the others are being probed.
			calls.Go(func() {
				if took := timeChange(t, store); took > 1600*time.Millisecond {
					t.Errorf("change %d took %v", i, took)
				}
			})
			time.Sleep(10 * time.Millisecond)
		}
	})
}

func TestASlowChangeWaitsNoLongerForASilentMemberThanAnyOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		members := &unevenMembers{change: 4 * time.Second}
		store := &client.Store{Identity: "test", URLs: []string{"http://a", "http://silent"}, HTTP: &http.Client{Transport: members}}
		if onSilent := timeChange(t, store) - 3*time.Second - members.change; onSilent > 1600*time.Millisecond {
			t.Errorf("it spent %v there", onSilent)
		}
	})
}

func TestAMemberThatIsSlowOverAChangeKeepsAllItsTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		members := &unevenMembers{change: 2900 * time.Millisecond}
		timeChange(t, &client.Store{Identity: "test", URLs: []string{"http://a", "http://b"}, HTTP: &http.Client{Transport: members}})
		if sent := members.sent.Load(); sent != 1 {
			t.Errorf("it was sent %d times", sent)
		}
	})
}

func TestALongChangeEndsThoughNoMemberAnswersAProbe(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		members := &unevenMembers{change: 20 * time.Second, missProbes: true}
		store := &client.Store{Identity: "test", URLs: []string{"http://a", "http://b"}, HTTP: &http.Client{Transport: members}}
		ctx, cancel := context.WithTimeout(t.Context(), 3*members.change)
		defer cancel()
		if _, err := store.Apply(ctx, client.Change{Base: new(uint64)}); err != nil {
			t.Error(err)
		}
	})
}
