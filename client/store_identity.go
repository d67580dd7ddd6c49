package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"
)

// IdentityHeader names a store. A member turns away a request that names another, and names its own in every reply.
const IdentityHeader = "Tidemark-Identity"

// dissentPatience is how long the other URLs have to name a store, beyond twice the time that the first took.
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

// identify returns the identity of the store that the URLs stand for: the one that most of them give.
// If fewer answer, and agree, it is theirs only if that store has a member at one of the silent URLs.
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
	for identity, voters := range votes {
		// The cluster's view is how an operator finds out what is wrong, so it needs no proof.
		if 2*len(voters) <= len(s.URLs) && len(votes) == 1 && strings.HasSuffix(req.URL.Path, "/v1/cluster") {
			return identity, nil
		}
		if 2*len(voters) > len(s.URLs) || len(votes) == 1 && s.knowsTheSilent(req.Context(), voters) {
			s.learnt.CompareAndSwap(nil, &identity)
			return *s.learnt.Load(), nil
		}
	}
	if len(votes) > 1 {
		return "", fmt.Errorf("the URLs lead to %d different stores, and no store has most of them", len(votes))
	}
	return "", errors.New("too few of the URLs answer to tell which store they stand for: give only those of members that run, or spell them as the members' --members does")
}

// knowsTheSilent reports whether the voters' store has a member at one of the other URLs.
func (s *Store) knowsTheSilent(ctx context.Context, voters []string) bool {
	view, err := decodeReply[Cluster](send(ctx, s.HTTP, http.MethodGet, voters[0], "/v1/cluster", nil))
	return err == nil && slices.ContainsFunc(s.URLs, func(base string) bool {
		return !slices.Contains(voters, base) && slices.ContainsFunc(view.Members, func(m ClusterMember) bool { return m.URL == strings.TrimSuffix(base, "/") })
	})
}

// poll returns the URLs that give each identity, once one has most of them or the rest have had their time.
func (s *Store) poll(req *http.Request) (map[string][]string, error) {
	ctx, cancel := context.WithCancel(req.Context())
	defer cancel()
	type vote struct {
		base, identity string
		err            error
	}
	ask := func(base string) vote {
		status, err := decodeReply[Status](send(ctx, s.HTTP, http.MethodGet, base, "/v1/status", nil))
		return vote{base, status.Identity, err}
	}
	// The request's own member is asked first, so that an outage costs one dial for each attempt.
	asked := time.Now()
	votes, others, most := map[string][]string{}, []string{}, 0
	count := func(v vote) {
		votes[v.identity] = append(votes[v.identity], v.base)
		most = max(most, len(votes[v.identity]))
	}
	for _, base := range s.URLs {
		if most > 0 || !strings.HasPrefix(req.URL.String(), strings.TrimSuffix(base, "/")+"/") {
			others = append(others, base)
			continue
		}
		first := ask(base)
		if first.err != nil {
			return nil, first.err
		}
		count(first)
	}
	heard := make(chan vote, len(others))
	for _, base := range others {
		go func() { heard <- ask(base) }()
	}
	enough := time.After(dissentPatience + 2*time.Since(asked))
	for left := len(others); left > 0 && 2*most <= len(s.URLs); left-- {
		select {
		case v := <-heard:
			if v.err == nil {
				count(v)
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
