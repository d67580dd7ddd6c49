package client

import (
	"context"
	"net/http"
	"net/url"
	"time"
)

// Queries is what one router knows of its running and slow queries, newest first.
type Queries struct {
	// SlowAfterMS is how long a query must take to be kept.
	SlowAfterMS int64         `json:"slow_after_ms"`
	Running     []QueryRecord `json:"running"`
	Slow        []QueryRecord `json:"slow"`
	// Unlisted counts the running queries that were left out. They are the newest.
	Unlisted int `json:"unlisted,omitempty"`
}

// QueryRecord describes a query or a SQL statement. It has no payload, key or SQL, which are users' data.
// The queries that a statement sends have its RequestID.
type QueryRecord struct {
	RequestID string    `json:"request_id"`
	Router    string    `json:"router"`
	At        time.Time `json:"at"`
	Tables    []string  `json:"tables"`
	Client    string    `json:"client,omitempty"`
	// Doing is set while it runs, and Status once it has ended.
	Doing  string  `json:"doing,omitempty"`
	Status Outcome `json:"status,omitempty"`
	Reason string  `json:"reason,omitempty"`
	Shared bool    `json:"shared,omitempty"`
	// Timings has only Total for a statement, or a query that is running.
	Timings Timings `json:"timings"`
	// Statement is nil for a router's own kind of query.
	Statement *StatementTimings `json:"statement,omitempty"`
	// Requests counts those sent to servers, and Slowest has a few of them, slowest first.
	Requests int             `json:"requests"`
	Slowest  []ServerRequest `json:"slowest,omitempty"`
}

// StatementTimings divides a SQL statement's time, in microseconds. The parts add up to Total.
type StatementTimings struct {
	Total   int64 `json:"total_us"`   // Until the answer, or a streamed one's first rows.
	Wait    int64 `json:"wait_us"`    // For a place in the gateway, and for the version.
	Plan    int64 `json:"plan_us"`    // From then until servers were first asked.
	Servers int64 `json:"servers_us"` // While any of its parts was with the router and the servers.
	Finish  int64 `json:"finish_us"`  // In the gateway again: taking in rows, and the last step.
}

// ServerRequest is one request of a query to a server. Its times are in microseconds.
type ServerRequest struct {
	Server string `json:"server"`
	// Request is as in [Timings].
	Request string `json:"request"`
	// Outcome is "answered", "failed", "waiting", or "unanswered" for one that was given up or turned away.
	Outcome string `json:"outcome"`
	// Sent counts from the query's arrival. Took counts from Sent, to its last reply or else until it was given up.
	Sent  int64 `json:"sent_us"`
	Took  int64 `json:"took_us"`
	Queue int64 `json:"queue_us"`
	Work  int64 `json:"work_us"`
}

// Queries returns up to 100 each of the router's running and slow queries. Given a request id, it returns only those that have it.
func (r *Router) Queries(ctx context.Context, requestID string) (Queries, error) {
	return decodeReply[Queries](send(ctx, r.HTTP, http.MethodGet, r.URL, "/v1/queries?request_id="+url.QueryEscape(requestID), nil))
}

// Cancel has the router refuse its running queries that have a request id, and stop their servers' work. It reports whether there were any.
func (r *Router) Cancel(ctx context.Context, requestID string) (bool, error) {
	reply, err := decodeReply[struct{ Cancelled bool }](send(ctx, r.HTTP, http.MethodDelete, r.URL, "/v1/queries?request_id="+url.QueryEscape(requestID), nil))
	return reply.Cancelled, err
}
