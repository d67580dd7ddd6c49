package intake

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/internal/protocol/logentry"
	"github.com/tidemark/tidemark/internal/store/consensus/peers"
	"github.com/tidemark/tidemark/internal/store/log/history"
	"github.com/tidemark/tidemark/internal/store/refusal"
)

// fullAfterElection is others whose second leader has no room for a change, and so never looks for its first attempt.
type fullAfterElection struct{ others }

func (o *fullAfterElection) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Host != "ready" || !strings.HasSuffix(r.URL.Path, ChangesPath) {
		return o.others.RoundTrip(r)
	}
	w := httptest.NewRecorder()
	w.WriteHeader(http.StatusServiceUnavailable)
	err := json.NewEncoder(w).Encode(refusal.New(refusal.Busy, "too many changes are in hand, so nothing was changed"))
	return w.Result(), err
}

func TestARefusalAfterALostLeadLeavesTheOutcomeOpen(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o, h := &fullAfterElection{others{elected: make(chan struct{})}}, history.New(logentry.Position{}, nil)
		p := peers.New(peers.Config{Self: "self", Members: []string{"self", "loading", "ready"}, Seats: o, HTTP: &http.Client{Transport: o}, History: h})
		ctx, stop := context.WithCancel(t.Context())
		defer func() { stop(); time.Sleep(time.Second) }()
		go p.Run(ctx)
		time.Sleep(time.Second)
		time.AfterFunc(time.Second, func() { close(o.elected) })
		_, err := New(Config{History: h, Peers: p}).Write(ctx, []byte(`{"ops":[{"op":"drop","table":"t","segment":"s"}]}`), Origin{})
		if !refusal.Is(err, refusal.Unavailable) || !strings.Contains(err.Error(), "in hand") || strings.Contains(err.Error(), "nothing was changed") {
			t.Errorf("got %v", err)
		}
	})
}
