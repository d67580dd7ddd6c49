package gateway

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/testkit"
)

func TestTheHopReusesOnlyAConnectionWhoseLastReplyWasReadWhole(t *testing.T) {
	waiting, cancel := context.WithCancel(t.Context())
	defer cancel()
	router := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body := testkit.Must(io.ReadAll(r.Body))
		if string(body) == "wait" {
			cancel()
			<-r.Context().Done() // The router must learn that its client has gone.
		}
		_, _ = w.Write(body)
	}))
	defer router.Close()
	dials := 0
	c := &http.Client{Transport: &hop{dial: func(ctx context.Context, address string) (net.Conn, error) {
		dials++
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	}}}
	defer c.CloseIdleConnections()
	post := func(ctx context.Context, text string) (*http.Response, error) {
		return c.Do(testkit.Must(http.NewRequestWithContext(ctx, http.MethodPost, router.URL, strings.NewReader(text))))
	}
	echo := func(text string, wantDials int) {
		t.Helper()
		response := testkit.Must(post(t.Context(), text))
		defer response.Body.Close()
		if got := string(testkit.Must(io.ReadAll(response.Body))); got != text || dials != wantDials {
			t.Errorf("%s: got %q, after %d dials", text, got, dials)
		}
	}
	echo("first", 1)
	echo("second", 1)
	router.CloseClientConnections()
	echo("after the router closed it", 2)
	testkit.Must(post(t.Context(), "unread")).Body.Close()
	echo("after an unread reply", 3)
	if _, err := post(waiting, "wait"); !errors.Is(err, context.Canceled) {
		t.Errorf("once cancelled: %v", err)
	}
	echo("after a cancelled request", 4)
}
