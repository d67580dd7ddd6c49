package client

import (
	"context"
	"fmt"
	"net/http"
	"time"
)

// baseLife is how long a version serves as the base of new changes. It spares a busy
// writer a request before each one, and is far less than any log reaches back.
const baseLife = 100 * time.Millisecond

// seenVersion was the head at some time after since.
type seenVersion struct {
	version uint64
	since   time.Time
}

// Base returns a recent version, to be the [Change.Base] of a change that has never been sent.
func (s *Store) Base(ctx context.Context) (uint64, error) {
	if seen := s.seen.Load(); seen != nil && time.Since(seen.since) < baseLife {
		return seen.version, nil
	}
	var seen seenVersion
	resp, err := s.retry(ctx, func(ctx context.Context, url string) (*http.Response, error) {
		asked := time.Now()
		resp, err := send(ctx, s.client(), http.MethodGet, url, "/v1/status", nil)
		status, err := decodeReply[Status](resp, err)
		switch {
		case err != nil:
			return nil, err
		case s.isOthers(status):
			// Only a member turns away a request that names another store.
			return nil, &Error{StatusCode: http.StatusMisdirectedRequest, Message: url + " is not a member of the store"}
		case !status.Ready || status.Stale:
			return nil, &Error{StatusCode: http.StatusServiceUnavailable, Message: fmt.Sprintf("%s is not ready: %s", status.Name, status.Reason)}
		}
		seen = seenVersion{status.Version, asked}
		return resp, nil
	})
	if err != nil {
		return 0, err
	}
	s.seen.Store(&seen)
	return seen.version, resp.Body.Close()
}

// isOthers reports whether a status is that of a data server, which has no placement, or of another store's node.
func (s *Store) isOthers(status Status) bool {
	own := s.Identity
	if learnt := s.learnt.Load(); own == "" && learnt != nil {
		own = *learnt
	}
	return status.Ready && status.Digest == "" || own != "" && status.Identity != own
}
