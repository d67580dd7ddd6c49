package intake

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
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
	"github.com/tidemark/tidemark/internal/testkit"
)

// baseless plays members of release 97b36fe6, which does not know a change's base.
type baseless struct{ *others }

func (b baseless) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.Method != http.MethodPost || !bytes.Contains(testkit.Must(io.ReadAll(r.Body)), []byte(`"base"`)) {
		return b.others.RoundTrip(r)
	}
	w := httptest.NewRecorder()
	w.WriteHeader(http.StatusBadRequest)
	err := json.NewEncoder(w).Encode(refusal.New(refusal.Malformed, `unknown field "base"`))
	return w.Result(), err
}

func TestAChangeWithABaseCommitsUnderALeaderThatHasGoneBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o := baseless{&others{elected: make(chan struct{})}}
		close(o.elected)
		cfg := Config{History: history.New(logentry.Position{Version: othersHead}, nil)}
		cfg.Peers = peers.New(peers.Config{Self: "self", Members: []string{"self", "ready"}, Seats: o, HTTP: &http.Client{Transport: o}, History: cfg.History})
		ctx, stop := context.WithCancel(t.Context())
		defer func() { stop(); time.Sleep(time.Second) }()
		go cfg.Peers.Run(ctx)
		time.Sleep(time.Second)
		write := func(fields string) error {
			_, err := New(cfg).Write(ctx, []byte(`{`+fields+`,"ops":[{"op":"drop","table":"t","segment":"s"}]}`), Origin{})
			return err
		}
		testkit.Check(write(`"id":"one"`))
		err := write(`"id":"one","base":1`)
		testkit.KnownBug(t, "a member passes on an old leader's final 400 for a change's base", refusal.Is(err, refusal.Malformed) && strings.Contains(err.Error(), "unknown field"))
	})
}
