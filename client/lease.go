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
	// Tables are those that will be read, or none for all. Only a recent version's lease on all is prolonged.
	Tables []string `json:"tables,omitempty"`
}

// NoTable is for a [LeaseRequest] that needs only the version's listing.
const NoTable = ""

// LeaseScope is what one lease keeps: the sealed replicas of a version, and of every later one.
type LeaseScope struct {
	Version uint64 `json:"version"`
	// All says that it is for every table, and not just for Table.
	All   bool   `json:"all,omitempty"`
	Table string `json:"table,omitempty"`
	// Floors has the tables whose replicas took too much disk, each with the first version that is still kept.
	Floors map[string]uint64 `json:"floors,omitempty"`
}

// Serves reports whether the lease keeps a table as a version has it.
func (s LeaseScope) Serves(version uint64, table string) bool {
	return version >= max(s.Version, s.Floors[table]) && (s.All || table == s.Table || table == NoTable)
}

// ServesAll reports whether the lease keeps all of a version.
func (s LeaseScope) ServesAll(version uint64) bool {
	for _, floor := range s.Floors {
		if version < floor {
			return false
		}
	}
	return s.All && version >= s.Version
}

// Lease is the store's word that it will unload no replica in a scope, unless those come to take too much disk, or an operator
// ends it. Its times run from the request.
type Lease struct {
	LeaseScope
	LastsMS int64 `json:"lasts_ms"`
	// RenewMS is when another request would prolong it.
	RenewMS int64 `json:"renew_ms"`
}

// Leases are all that the store has, in the order in which they end.
type Leases struct {
	Leases []Lease `json:"leases"`
}

// Serving returns the lease whose end is that of a request's, or false if some table has none.
func (ls Leases) Serving(request LeaseRequest) (Lease, bool) {
	last := func(serves func(Lease) bool) int {
		i := len(ls.Leases) - 1
		for i >= 0 && !serves(ls.Leases[i]) {
			i--
		}
		return i
	}
	at := len(ls.Leases) - 1
	if len(request.Tables) == 0 {
		at = last(func(l Lease) bool { return l.ServesAll(request.Version) })
	}
	for _, table := range request.Tables {
		at = min(at, last(func(l Lease) bool { return l.Serves(request.Version, table) }))
	}
	if at < 0 {
		return Lease{}, false
	}
	return ls.Leases[at], true
}

// Lease takes or prolongs a lease on some tables of a version, or all, as routers do for the queries that name it.
// One that is gone gets status 410.
func (s *Store) Lease(ctx context.Context, request LeaseRequest) (Leases, error) {
	return decodeReply[Leases](s.send(ctx, http.MethodPost, "/v1/lease", request))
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
