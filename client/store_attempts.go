package client

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
)

// The marks in a change's X-Request-Id, as in "R;attempt=2" or "R;after=41;attempt=2".
const (
	// AttemptMark comes before the number of an attempt, from 1. Once the store has refused
	// one attempt, it refuses all those that have the same text before the mark.
	AttemptMark = ";attempt="
	// AfterMark comes before the "after" of the last reply to a change with this id, or 0. Once the
	// store has refused such an attempt, it commits none with that id that was sent before.
	AfterMark = ";after="
)

// ErrOutcomeUnknown is wrapped by the error of a change that was neither acknowledged nor
// refused. It may have been committed, or may be later. Sending it again with the same ID settles which.
var ErrOutcomeUnknown = errors.New("the change may or may not have been made")

// storeRefusal is what a program reads in a member's refusal.
type storeRefusal struct {
	Code  string
	After uint64
}

func (e *Error) refusal() (r storeRefusal) {
	_ = json.Unmarshal(e.Body, &r) // A proxy's error page is not JSON.
	return r
}

// attempts is what a writer knows of its attempts at one change. Once the outcome
// of one is open, only a success or a refusal that fences it closes it.
type attempts struct {
	// shared is set if other calls, such as an earlier run's, may have sent the same id.
	shared bool
	// open is set while an attempt of this call may yet commit.
	open bool

	request string
	number  int
	after   uint64
}

// next names an attempt. The store fences only what follows an open attempt, so with none it is the first of a new request.
func (a *attempts) next() string {
	if !a.open {
		a.request, a.number = rand.Text()[:16], 0
	}
	a.number++
	if a.shared {
		return fmt.Sprint(a.request, AfterMark, a.after, AttemptMark, a.number)
	}
	return fmt.Sprint(a.request, AttemptMark, a.number)
}

// failed takes in how an attempt ended.
func (a *attempts) failed(err error) {
	if neverSent(err) {
		return
	}
	reply, answered := errors.AsType[*Error](err)
	if !answered {
		a.open = true
		return
	}
	no, final := reply.refusal(), reply.StatusCode < http.StatusInternalServerError
	a.after = max(a.after, no.After)
	switch {
	case no.Code == "unavailable", no.Code == "" && !final: // The second is a proxy's.
		a.open = true
	case no.Code != "" && final:
		a.open = false
	}
}

func neverSent(err error) bool {
	_, unsent := errors.AsType[unsentError](err)
	failure, ok := errors.AsType[*net.OpError](err)
	return unsent || ok && failure.Op == "dial" || misconfigured(err)
}

// settle posts a change until it is acknowledged or refused. shared is as for [attempts].
func settle[T any](ctx context.Context, s *Store, path string, change any, shared bool) (T, error) {
	a := attempts{shared: shared}
	reply, err := decodeReply[T](s.retry(ctx, func(ctx context.Context, base string) (*http.Response, error) {
		req, err := newRequest(ctx, http.MethodPost, base, path, change)
		if err != nil {
			return nil, err
		}
		req.Header.Set("X-Request-Id", a.next())
		resp, err := acknowledgement(do(s.client(), req))
		if err != nil {
			a.failed(err)
		} else {
			a.open = true // It may yet come too late to count.
		}
		return resp, err
	}))
	last, answered := errors.AsType[*Error](err)
	// A 503 leaves no fence, so it cannot speak for another call's attempts.
	othersOpen := shared && answered && last.StatusCode >= http.StatusInternalServerError
	switch {
	case err == nil, !a.open && !othersOpen:
		return reply, err
	case answered && last.refusal().Code == "unavailable":
		return reply, openError{err.Error(), err}
	}
	// The refusal is not wrapped, since a caller would take it for the outcome.
	cause := strings.ReplaceAll(err.Error(), ", so nothing was changed", "")
	return reply, openError{fmt.Sprintf("%v; send it again with the same id: %s", ErrOutcomeUnknown, cause), ctx.Err()}
}

type openError struct {
	message string
	cause   error // May be nil.
}

func (e openError) Error() string { return e.message }

func (e openError) Unwrap() error { return e.cause }

func (e openError) Is(target error) bool { return target == ErrOutcomeUnknown }

// acknowledgement reads a reply whole, so that one that is cut off, or has no version, is a failed attempt.
func acknowledgement(resp *http.Response, err error) (*http.Response, error) {
	body, err := decodeReply[json.RawMessage](resp, err)
	if err != nil {
		return nil, err
	}
	var said struct{ Version *uint64 }
	if json.Unmarshal(body, &said) != nil || said.Version == nil {
		return nil, fmt.Errorf("the reply %.100q names no version", body)
	}
	resp.Body = io.NopCloser(bytes.NewReader(body))
	return resp, nil
}
