package faults

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"testing/iotest"
	"time"

	"github.com/tidemark/tidemark/test/sim/model"
)

// What a proxy can do to a write.
const (
	lostReply    = "lost-reply"
	lateRequest  = "late-request" // It fails at once, and is sent on later.
	brokenUpload = "broken-upload"
	lostHeader   = "lost-header" // Every request loses its X-Request-Id, like one from a plain HTTP client.
)

// ProxyKinds names the faults of a [Proxy].
func ProxyKinds() []string { return []string{lostReply, lateRequest, brokenUpload, lostHeader} }

// Proxy returns what puts an unreliable proxy in front of a transport. It harms one write in so many.
func Proxy(m *model.Model, kinds []string, oneIn int) func(http.RoundTripper) http.RoundTripper {
	return func(next http.RoundTripper) http.RoundTripper { return proxy{m, kinds, oneIn, next} }
}

type proxy struct {
	model *model.Model
	kinds []string
	oneIn int
	next  http.RoundTripper
}

var errProxy = errors.New("the proxy hung up")

func (p proxy) RoundTrip(r *http.Request) (*http.Response, error) {
	if slices.Contains(p.kinds, lostHeader) {
		r = r.Clone(r.Context())
		r.Header.Del("X-Request-Id")
	}
	if r.Body == nil || len(p.kinds) == 0 || rand.N(p.oneIn) > 0 {
		return p.next.RoundTrip(r)
	}
	defer r.Body.Close()
	body, err := io.ReadAll(r.Body)
	if err != nil {
		return nil, err
	}
	kind := p.kinds[rand.N(len(p.kinds))]
	p.model.Notef("proxy: %s of %s %.60q", kind, r.URL.Path, body)
	r = r.Clone(context.Background())
	switch kind {
	case lostReply:
		p.forward(r, bytes.NewReader(body))
	case lateRequest:
		time.AfterFunc(rand.N(time.Second<<rand.N(6)), func() { p.forward(r, bytes.NewReader(body)) })
	case brokenUpload:
		p.forward(r, io.MultiReader(bytes.NewReader(body[:len(body)/2]), iotest.ErrReader(errProxy)))
	}
	return nil, errProxy
}

// forward sends a request whose reply nobody gets.
func (p proxy) forward(r *http.Request, body io.Reader) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second<<rand.N(4))
	defer cancel()
	r = r.WithContext(ctx)
	r.Body, r.GetBody = io.NopCloser(body), nil
	if reply, err := p.next.RoundTrip(r); err == nil {
		text, _ := io.ReadAll(reply.Body) // The trace takes what there is.
		_ = reply.Body.Close()
		p.model.Notef("proxy: drops the reply to %s: %.200q", r.URL.Path, text)
	}
}
