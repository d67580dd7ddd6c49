package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"
)

// IdentityHeader names a store. A member turns away a request that names another, and names its own in every reply.
const IdentityHeader = "Tidemark-Identity"

// dissentPatience is how long the rest of the URLs have to name another store, when most have named none.
const dissentPatience = 500 * time.Millisecond

// unsentError says that a request reached no member of the store, so it can have no effect.
type unsentError struct{ error }

func (e unsentError) Unwrap() error { return e.error }

// toOwnStore names the writer and its store in each request. Addresses get reused, so
// one of a store's URLs can lead to a member of another.
type toOwnStore struct {
	*Store
	next http.RoundTripper
}

func (s *Store) client() *http.Client {
	hc := *cmp.Or(s.HTTP, http.DefaultClient)
	hc.Transport = toOwnStore{s, cmp.Or(hc.Transport, http.DefaultTransport)}
	return &hc
}

func (s toOwnStore) RoundTrip(req *http.Request) (*http.Response, error) {
	identity, err := s.identify(req)
	if err != nil {
		if req.Body != nil {
			_ = req.Body.Close()
		}
		return nil, unsentError{err}
	}
	req = req.Clone(req.Context())
	if identity != "" {
		req.Header.Set(IdentityHeader, identity)
	}
	if s.Writer != "" {
		req.Header.Set(WriterHeader, s.Writer)
	}
	resp, err := s.next.RoundTrip(req)
	if err == nil && len(s.URLs) == 1 {
		if own := resp.Header.Get(IdentityHeader); own != "" {
			s.learnt.CompareAndSwap(nil, &own)
		}
	}
	return resp, err
}

// identify returns the identity of the store that the URLs stand for: the one that most of
// them give, or that half give and none disputes. A read needs no such share, since
// it must work on a store that has lost most of its members.
func (s *Store) identify(req *http.Request) (string, error) {
	if learnt := s.learnt.Load(); s.Identity == "" && learnt != nil {
		return *learnt, nil
	}
	if s.Identity != "" || len(s.URLs) == 1 {
		return s.Identity, nil
	}
	votes, err := s.poll(req)
	if err != nil {
		return "", err
	}
	for identity, count := range votes {
		if 2*count > len(s.URLs) || 2*count == len(s.URLs) && len(votes) == 1 {
			s.learnt.CompareAndSwap(nil, &identity)
			return *s.learnt.Load(), nil
		}
		if len(votes) == 1 && req.Method == http.MethodGet {
			return identity, nil
		}
	}
	if len(votes) > 1 {
		return "", fmt.Errorf("the URLs lead to %d different stores, and no store has most of them", len(votes))
	}
	return "", errors.New("under half of the URLs lead to a running member, which is too few to tell which store they stand for")
}

// poll counts the URLs that give each identity, until it has heard enough for req.
func (s *Store) poll(req *http.Request) (map[string]int, error) {
	ctx, cancel := context.WithCancel(req.Context())
	defer cancel()
	type vote struct {
		identity string
		err      error
	}
	ask := func(base string) vote {
		status, err := decodeReply[Status](send(ctx, s.HTTP, http.MethodGet, base, "/v1/status", nil))
		return vote{status.Identity, err}
	}
	// The request's own member is asked first, so that an outage costs one dial for each attempt.
	votes, others := map[string]int{}, []string{}
	for _, base := range s.URLs {
		if len(votes) > 0 || !strings.HasPrefix(req.URL.String(), strings.TrimSuffix(base, "/")+"/") {
			others = append(others, base)
			continue
		}
		first := ask(base)
		if first.err != nil {
			return nil, first.err
		}
		votes[first.identity]++
	}
	heard := make(chan vote, len(others))
	for _, base := range others {
		go func() { heard <- ask(base) }()
	}
	var enough <-chan time.Time
	for range others {
		most := 0
		for _, count := range votes {
			most = max(most, count)
		}
		if 2*most > len(s.URLs) {
			break
		}
		if enough == nil && (2*most == len(s.URLs) || req.Method == http.MethodGet) {
			enough = time.After(dissentPatience)
		}
		select {
		case v := <-heard:
			if v.err == nil {
				votes[v.identity]++
			}
		case <-enough:
			return votes, nil
		}
	}
	return votes, nil
}

// fromStranger reports whether err is final for one URL, but not the store's own refusal. The URL may lead to
// a member of another store, to a node of another kind, or to a member whose certificate has expired.
func fromStranger(err error) bool {
	reply, answered := errors.AsType[*Error](err)
	return err != nil && !worthRetrying(err) && (!answered || reply.refusal().Code == "")
}
