package client_test

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/client"
)

// attemptScript answers each attempt in turn, and the last of them from then on.
type attemptScript []func(*http.Request) (*http.Response, error)

func (s *attemptScript) RoundTrip(r *http.Request) (*http.Response, error) {
	next := (*s)[0]
	if len(*s) > 1 {
		*s = (*s)[1:]
	}
	return next(r)
}

func (s attemptScript) apply(t *testing.T, c client.Change) (version uint64, err error) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		version, err = (&client.Store{URLs: threeMembers, Identity: "test", HTTP: &http.Client{Transport: &s}}).Apply(ctx, c)
	})
	return version, err
}

func replying(status int, body string) func(*http.Request) (*http.Response, error) {
	return func(*http.Request) (*http.Response, error) {
		return &http.Response{StatusCode: status, Body: io.NopCloser(strings.NewReader(body))}, nil
	}
}

func silent(r *http.Request) (*http.Response, error) {
	<-r.Context().Done()
	return nil, r.Context().Err()
}

func TestApplyReportsARefusalOnlyIfNoAttemptCanCommit(t *testing.T) {
	unconfirmed := replying(http.StatusServiceUnavailable, `{"code":"unconfirmed","error":"late, so nothing was changed"}`)
	invalid := replying(http.StatusBadRequest, `{"code":"invalid","error":"the name is in use"}`)
	forbidden := replying(http.StatusForbidden, `{"error":"no role"}`)
	for name, c := range map[string]struct {
		attempts attemptScript
		id       string
		refused  bool
	}{
		"only 503s":                         {attemptScript{unconfirmed}, "", true},
		"503s that another run may follow":  {attemptScript{unconfirmed}, "mine", false},
		"silence after a 503":               {attemptScript{unconfirmed, silent}, "", false},
		"503s after silence":                {attemptScript{silent, unconfirmed}, "", false},
		"a refusal that fences the silence": {attemptScript{silent, invalid}, "mine", true},
		"a refusal that cannot":             {attemptScript{silent, forbidden}, "", false},
		"that refusal alone":                {attemptScript{forbidden}, "mine", true},
	} {
		_, err := c.attempts.apply(t, client.Change{ID: c.id})
		_, refused := errors.AsType[*client.Error](err)
		if refused != c.refused || errors.Is(err, client.ErrOutcomeUnknown) == refused || !refused && strings.Contains(err.Error(), "nothing was changed") {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestApplyGoesOnPastAReplyThatIsNotTheStores(t *testing.T) {
	for name, first := range map[string]func(*http.Request) (*http.Response, error){
		"cut off": func(*http.Request) (*http.Response, error) {
			return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(iotest.ErrReader(io.ErrUnexpectedEOF))}, nil
		},
		"with no version":        replying(http.StatusOK, `{}`),
		"of another node's kind": replying(http.StatusNotFound, `404 page not found`),
		"under an expired certificate": func(*http.Request) (*http.Response, error) {
			return nil, &tls.CertificateVerificationError{Err: errors.New("expired")}
		},
	} {
		if version, err := (attemptScript{first, replying(http.StatusOK, `{"version":9}`)}).apply(t, client.Change{}); version != 9 || err != nil {
			t.Errorf("after a reply %s: version %d, %v", name, version, err)
		}
	}
}
