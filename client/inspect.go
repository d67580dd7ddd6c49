package client

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
)

// Location says where a segment is, and how it got there.
type Location struct {
	Version uint64   `json:"version"`
	Segment *Segment `json:"segment"` // Nil if the table has no such segment now.
	// Bounds has what servers measured of the columns that its table names.
	Bounds []ColumnBounds `json:"bounds,omitempty"`
	// Available says that a replica is online on a server that is not down.
	Available bool      `json:"available"`
	Replicas  []Replica `json:"replicas,omitempty"`
	// Leaving has the copies under this name that servers may keep, though they are no longer listed.
	Leaving []LeavingCopy `json:"leaving,omitempty"`
	// Changes lists the latest kept versions that touched it, newest first,
	// each cut down to this segment.
	Changes []LogLine `json:"changes,omitempty"`
}

// ColumnBounds holds every value of one of a segment's columns, but null.
type ColumnBounds struct {
	Column string `json:"column"`
	// Kind is "number" or "text"; or "empty" if it has only nulls, or "unknown" if servers could not tell.
	Kind string `json:"kind"`
	// Min and Max are as they are kept: a number rounded to a float64 and written out, or the first bytes of a text.
	Min string `json:"min"`
	Max string `json:"max"`
}

// Replica is one listed copy of a segment.
type Replica struct {
	Server Server `json:"server"`
	State  State  `json:"state"`
	// Disabled says that a replica op, not the server's report, took it offline.
	Disabled bool `json:"disabled,omitempty"`
	// Problem says why an offline replica is not loaded, if that is known.
	Problem string `json:"problem,omitempty"`
	// Barred says that it is online outside the zone or tier that its table requires.
	Barred bool `json:"barred,omitempty"`
}

// LeavingCopy is a copy that takes no queries, and stays on the store's record until it is unloaded.
type LeavingCopy struct {
	Server Server `json:"server"`
	// ID is the segment's id in the server's holdings. Earlier content under the same name has another.
	ID uint64 `json:"id"`
	// Orphan says that a restore forgot it. It stays until it is listed again, or an operator releases it.
	Orphan bool `json:"orphan,omitempty"`
	// AwaitsTable and AwaitsSegment name a successor that no running server has confirmed, if there is one.
	AwaitsTable   string `json:"awaits_table,omitempty"`
	AwaitsSegment string `json:"awaits_segment,omitempty"`
	// Growing says that it also stays until its successors have read as far.
	Growing bool `json:"growing,omitempty"`
	// Leased says that it also stays until a [Lease] ends.
	Leased bool `json:"leased,omitempty"`
}

// Locate looks a segment up at a version, or at the head if at is nil. A name
// found neither there nor in the log is an [*Error] with status 404.
func (s *Store) Locate(ctx context.Context, table, segment string, at *uint64) (Location, error) {
	query := url.Values{"table": {table}, "segment": {segment}}
	if at != nil {
		query.Set("version", fmt.Sprint(*at))
	}
	return decodeReply[Location](s.send(ctx, http.MethodGet, "/v1/segment?"+query.Encode(), nil))
}

// Difference is one segment, server or table that two versions disagree on.
// Exactly one of the pairs is set.
type Difference struct {
	Segment *Pair[Segment] `json:"segment,omitempty"`
	Server  *Pair[Server]  `json:"server,omitempty"`
	Table   *Pair[Table]   `json:"table,omitempty"` // Name and Settings only.
	// OtherData says that the segment's name stands for other data than it did,
	// which its two lines need not show.
	OtherData bool `json:"other_data,omitempty"`
}

// Pair is a thing at two versions, nil where it did not exist.
type Pair[T any] struct {
	Before *T `json:"before"`
	After  *T `json:"after"`
}

// Diff streams what differs between version from and version to, or the head
// if to is nil.
func (s *Store) Diff(ctx context.Context, from uint64, to *uint64) (*Stream[Difference], error) {
	path := fmt.Sprint("/v1/diff?from=", from)
	if to != nil {
		path += fmt.Sprint("&to=", *to)
	}
	return openStream[Difference](ctx, s, path)
}
