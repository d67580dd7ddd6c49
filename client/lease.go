package client

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"net/http"
	"net/url"
	"strconv"
	"time"
)

// CurrentVersion is the [Query.Version] that names whichever version the router has. The answer says which that was.
const CurrentVersion uint64 = math.MaxUint64

// OpEndLeases ends every lease, so that servers unload what only named versions need.
const OpEndLeases OpKind = "end_leases"

// LeaseRequest asks the store to keep a version's replicas.
type LeaseRequest struct {
	Version uint64 `json:"version"`
}

// Lease is the store's word that it will unload no sealed replica of a version, or of a later one. Its times run from the request.
type Lease struct {
	LastsMS int64 `json:"lasts_ms"`
	// RenewMS is when another request would prolong it.
	RenewMS int64 `json:"renew_ms"`
}

// Lease takes or prolongs a lease, as routers do for each query that names a version. One that is gone gets status 410.
func (s *Store) Lease(ctx context.Context, version uint64) (Lease, error) {
	return decodeReply[Lease](s.send(ctx, http.MethodPost, "/v1/lease", LeaseRequest{version}))
}

// WayBackPath is where a member serves [Store.WayBack].
//
// Internal use only.
const WayBackPath = "/feed/back"

// WayBack opens the deltas that take some tables, or all, from a head back to a version. The caller closes them.
//
// Internal use only.
func (s *Store) WayBack(ctx context.Context, version uint64, tables []string) (head uint64, deltas io.ReadCloser, _ error) {
	names, _ := json.Marshal(tables) // They always encode.
	query := url.Values{"version": {strconv.FormatUint(version, 10)}, "tables": {string(names)}}
	// Past a large import a member works for seconds, and asking another would only repeat that.
	resp, err := s.retryAllowing(ctx, time.Minute, func(ctx context.Context, base string) (*http.Response, error) {
		return send(ctx, s.client(), http.MethodGet, base, WayBackPath+"?"+query.Encode(), nil)
	})
	if err != nil {
		return 0, nil, err
	}
	if head, err = strconv.ParseUint(resp.Header.Get(VersionHeader), 10, 64); err != nil {
		_ = resp.Body.Close()
		return 0, nil, fmt.Errorf("the reply names no version: %w", err)
	}
	return head, resp.Body, nil
}
