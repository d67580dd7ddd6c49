package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
)

// maxErrorBody bounds what is kept of a reply that is not a success.
const maxErrorBody = 1 << 20

// Error is a node's reply with a status other than 200.
type Error struct {
	StatusCode int
	Message    string
	Body       []byte
}

func (e *Error) Error() string { return fmt.Sprintf("%s (HTTP %d)", e.Message, e.StatusCode) }

// send makes one request, with in as its JSON body unless in is nil.
func send(ctx context.Context, hc *http.Client, method, base, path string, in any) (*http.Response, error) {
	req, err := newRequest(ctx, method, base, path, in)
	if err != nil {
		return nil, err
	}
	return do(hc, req)
}

func newRequest(ctx context.Context, method, base, path string, in any) (*http.Request, error) {
	var body io.Reader
	if data, ok := in.(encoded); ok {
		body = bytes.NewReader(data)
	} else if in != nil {
		data, err := json.Marshal(in)
		if err != nil {
			return nil, err
		}
		body = bytes.NewReader(data)
	}
	req, err := http.NewRequestWithContext(ctx, method, strings.TrimSuffix(base, "/")+path, body)
	if err != nil {
		return nil, err
	}
	if in != nil {
		req.Header.Set("Content-Type", "application/json")
	}
	return req, nil
}

// do runs req. Any status but 200 is an [*Error]; otherwise the caller closes the body.
func do(hc *http.Client, req *http.Request) (*http.Response, error) {
	return doKeeping(hc, req, maxErrorBody)
}

// doKeeping is do, and keeps so many bytes of an error's body.
func doKeeping(hc *http.Client, req *http.Request, most int64) (*http.Response, error) {
	resp, err := cmp.Or(hc, http.DefaultClient).Do(req)
	if err != nil || resp.StatusCode == http.StatusOK {
		return resp, err
	}
	defer resp.Body.Close()
	body, err := io.ReadAll(io.LimitReader(resp.Body, most))
	if err != nil {
		return nil, err
	}
	var said struct{ Error, Reason string }
	_ = json.Unmarshal(body, &said) // A proxy's error page is not JSON.
	return nil, &Error{resp.StatusCode, cmp.Or(said.Error, said.Reason, http.StatusText(resp.StatusCode)), body}
}

// decodeReply reads the JSON reply to a call of send or do.
func decodeReply[T any](resp *http.Response, err error) (T, error) {
	var out T
	if err != nil {
		return out, err
	}
	defer resp.Body.Close()
	body, err := io.ReadAll(resp.Body) // To its end, so that the connection is reused.
	if err != nil {
		return out, err
	}
	return out, json.Unmarshal(body, &out)
}

// worthRetrying tells a passing fault from a reply or setting that is wrong.
func worthRetrying(err error) bool {
	if reply, ok := errors.AsType[*Error](err); ok {
		return reply.StatusCode >= http.StatusBadGateway || reply.StatusCode == http.StatusTooManyRequests
	}
	return !misconfigured(err)
}

// misconfigured reports whether the two ends disagree about TLS.
func misconfigured(err error) bool {
	_, untrusted := errors.AsType[*tls.CertificateVerificationError](err)
	return untrusted || errors.Is(err, http.ErrSchemeMismatch)
}

// cancelOnClose ends a request's context along with its reply.
type cancelOnClose struct {
	io.ReadCloser
	cancel context.CancelFunc
}

func (c cancelOnClose) Close() error {
	defer c.cancel()
	return c.ReadCloser.Close()
}
