package router

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/go-faster/jx"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/protocol/datawire"
	"github.com/tidemark/tidemark/internal/query/choice"
	"github.com/tidemark/tidemark/internal/query/front"
	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
	"github.com/tidemark/tidemark/scatter"
)

const routeEndpoint = 1

var endpoints = []front.Endpoint{
	{Path: "/v1/query", Limit: datawire.MaxPayload + 1<<20},
	routeEndpoint: {Path: "/v1/route", Limit: 16 << 20}, // A retry lists segments by name.
}

// Limits on a request.
const (
	maxPartitions = 1 << 16
	maxList       = 1 << 18
	maxLabels     = 8

	// MaxTimeout is the longest that a query may ask for.
	MaxTimeout = 5 * time.Minute
)

var errLongPayload = fmt.Errorf("payload is over the limit of %d bytes", datawire.MaxPayload)

var priorities = map[client.Priority]choice.Priority{
	"": choice.Normal, client.Low: choice.Low, client.Normal: choice.Normal, client.High: choice.High,
}

// requestBody is the body of a query or a route request.
type requestBody struct {
	client.RouteQuery
	route     bool
	stream    bool
	arrow     bool   // its format
	versioned bool   // Config.Versioned
	merge     []byte // as JSON, in place of Query.Merge
	where     string // likewise, of Query.Where

	// Memory that outlasts one request, so that the usual one allocates nothing.
	decoder    jx.Decoder
	start, end int64
	partitions []int32
	raw        []byte // the payload and the merge, once copied
}

func (q *requestBody) reset() {
	q.stream, q.arrow = false, false
	q.where = ""
	q.RouteQuery, q.route, q.merge, q.raw = client.RouteQuery{}, false, nil, emptied(q.raw)
}

// copyRaw moves the payload and the merge out of the body's memory.
func (q *requestBody) copyRaw() {
	if n := len(q.Payload); n+len(q.merge) > 0 {
		q.raw = append(append(q.raw, q.Payload...), q.merge...)
		q.Payload, q.merge = q.raw[:n:n], q.raw[n:]
	}
}

// kept returns the query in memory of its own, without its payload and with its lists cut short.
func (q *requestBody) kept() client.Query {
	kept := q.Query
	kept.Payload = nil
	kept.Partitions = slices.Clone(kept.Partitions[:min(len(kept.Partitions), scatter.MaxNamed)])
	kept.Keys, kept.Affinity = nil, "" // They are users' data, like the payload.
	if kept.Version == scatter.CurrentVersion {
		kept.Version = 0 // The answer has the number.
	}
	for _, bound := range []**int64{&kept.Start, &kept.End} {
		if *bound != nil {
			*bound = new(**bound)
		}
	}
	return kept
}

// check validates the request and turns it into a query.
func (q *requestBody) check() (scatter.Query, error) {
	const longestAge = int64(1<<63-1) / int64(time.Millisecond)
	query := scatter.Query{
		Query: plan.Query{
			Table: q.Table, Start: placement.NoStart, End: placement.NoEnd, Partitions: q.Partitions, Keys: q.Keys,
			Affinity: q.Affinity, Prefer: q.Prefer,
		},
		AllowPartial: q.AllowPartial,
		MinVersion:   q.MinVersion,
		Version:      q.Query.Version,
		MaxAge:       time.Duration(min(q.MaxAgeMS, longestAge)) * time.Millisecond,
		Timeout:      time.Duration(q.TimeoutMS) * time.Millisecond,
		PlanOnly:     q.route,
	}
	if q.Start != nil {
		query.Start = *q.Start
	}
	if q.End != nil {
		query.End = *q.End
	}
	var err error
	if q.Version != nil {
		query.Retry, err = q.retry()
	}
	_, knownPriority := priorities[q.Priority]
	switch {
	case len(q.Payload) > datawire.MaxPayload:
		err = errLongPayload
	case !knownPriority:
		err = fmt.Errorf("priority %.40q is not low, normal or high", q.Priority)
	case len(q.Client) > placement.MaxNameBytes:
		err = fmt.Errorf("client has %d bytes, over the limit of %d", len(q.Client), placement.MaxNameBytes)
	case len(q.Affinity) > placement.MaxNameBytes:
		err = fmt.Errorf("affinity has %d bytes, over the limit of %d", len(q.Affinity), placement.MaxNameBytes)
	case q.Table == "":
		err = errors.New("table is required")
	case len(q.Table) > placement.MaxNameBytes:
		err = fmt.Errorf("table has %d bytes, over the limit of %d", len(q.Table), placement.MaxNameBytes)
	case query.Start >= query.End && (q.Start == nil || q.End == nil):
		err = errors.New("start or end is at the limit of time, which leaves an empty range")
	case query.Start >= query.End:
		err = fmt.Errorf("start %d is not before end %d", query.Start, query.End)
	case len(q.Partitions) > 0 && slices.Min(q.Partitions) < 0:
		err = fmt.Errorf("partition %d is negative", slices.Min(q.Partitions))
	case q.MaxAgeMS < 0:
		err = fmt.Errorf("max_age_ms %d is negative", q.MaxAgeMS)
	case q.TimeoutMS < 0 || q.TimeoutMS > MaxTimeout.Milliseconds():
		err = fmt.Errorf("timeout_ms %d is not from 0 to %d: a query may take at most %v minutes", q.TimeoutMS, MaxTimeout.Milliseconds(), MaxTimeout.Minutes())
	case q.Version == nil && (q.Segments != nil || len(q.ExcludeServers) > 0):
		err = errors.New("segments and exclude_servers need the version of the plan to retry")
	case query.Version != 0 && query.Version < q.MinVersion:
		err = fmt.Errorf("version %d is below min_version %d", query.Version, q.MinVersion)
	case q.Version != nil && *q.Version < q.MinVersion:
		err = fmt.Errorf("version %d is below min_version %d", *q.Version, q.MinVersion)
	}
	return query, err
}

func (q *requestBody) retry() (*scatter.Retry, error) {
	retry := &scatter.Retry{Version: *q.Version, Segments: q.Segments, Exclude: q.ExcludeServers}
	if !q.ByID || q.Segments == nil {
		return retry, nil
	}
	retry.Segments, retry.IDs = nil, make([]placement.SegmentID, len(q.Segments))
	for i, digits := range q.Segments {
		id, err := strconv.ParseUint(digits, 10, 64)
		if err != nil {
			return nil, fmt.Errorf("segments: entry %d: %.40q is not an id, which by_id calls for", i, digits)
		}
		retry.IDs[i] = id
	}
	return retry, nil
}
