package client_test

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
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
	if r.URL.Path == "/v1/status" || r.URL.Path == "/healthz" {
		return replying(http.StatusOK, readyAt(7))(r)
	}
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

func readyAt(version int) string {
	return fmt.Sprintf(`{"identity":"test","ready":true,"digest":"d","version":%d}`, version)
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
		"a body cut short, after silence":   {attemptScript{silent, replying(http.StatusBadRequest, `{"code":"malformed"}`)}, "", false},
		"a base that the log lacks":         {attemptScript{replying(http.StatusGone, `{"code":"unknown_base"}`)}, "", false},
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

func TestABaseRisesOnlyOnTheStoresWord(t *testing.T) {
	for name, c := range map[string]struct {
		change client.Change
		want   []string
	}{
		"the client's id":        {client.Change{}, []string{"7", "7", "8", "11"}},
		"a caller's id and base": {client.Change{ID: "mine", Base: new(uint64(3))}, []string{"3", "3", "8", "11"}},
		"a caller's id alone":    {client.Change{ID: "mine"}, []string{"", "", "8", "11"}},
	} {
		var sent []string
		script := attemptScript{
			replying(http.StatusServiceUnavailable, `{"code":"unavailable"}`),
			replying(http.StatusServiceUnavailable, `{"code":"unconfirmed","base":8}`),
			replying(http.StatusConflict, `{"code":"refused_before","base":11}`),
			replying(http.StatusOK, `{"version":12}`),
		}
		_, err := attemptScript{func(r *http.Request) (*http.Response, error) {
			var body struct{ Base json.Number }
			err := json.NewDecoder(r.Body).Decode(&body)
			if err != nil {
				return nil, err
			}
			sent = append(sent, body.Base.String())
			return script.RoundTrip(r)
		}}.apply(t, c.change)
		if err != nil || !slices.Equal(sent, c.want) {
			t.Errorf("%s: sent the bases %q, and got %v", name, sent, err)
		}
	}
}

func TestABaseComesOnlyFromACurrentNodeOfTheStore(t *testing.T) {
	for name, first := range map[string]string{
		"a member that is catching up": `{"identity":"test","digest":"d","version":1}`,
		"another store's router":       `{"identity":"other","ready":true,"digest":"d","version":900}`,
		"a stale router":               `{"identity":"test","ready":true,"stale":true,"digest":"d","version":1}`,
		"a data server":                `{"identity":"test","ready":true}`,
	} {
		statuses := roundTripper(func(r *http.Request) (*http.Response, error) {
			if strings.HasPrefix(r.URL.String(), threeMembers[0]) {
				return replying(http.StatusOK, first)(r)
			}
			return replying(http.StatusOK, readyAt(7))(r)
		})
		store := &client.Store{URLs: threeMembers, Identity: "test", HTTP: &http.Client{Transport: statuses}}
		if base, err := store.Base(t.Context()); base != 7 || err != nil {
			t.Errorf("after %s: base %d, %v", name, base, err)
		}
	}
}

type roundTripper func(*http.Request) (*http.Response, error)

func (f roundTripper) RoundTrip(r *http.Request) (*http.Response, error) { return f(r) }

func TestARepeatThatReachesNoMemberHasAnUnknownOutcome(t *testing.T) {
	refused := func(*http.Request) (*http.Response, error) { return nil, &net.OpError{Op: "dial", Err: io.EOF} }
	for id, unknown := range map[string]bool{"mine": true, "": false} {
		_, err := attemptScript{refused}.apply(t, client.Change{ID: id})
		if errors.Is(err, client.ErrOutcomeUnknown) != unknown || !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("id %q: %v", id, err)
		}
	}
}
