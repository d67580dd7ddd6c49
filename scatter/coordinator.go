// Package scatter runs a query's plan and accounts for every segment. The
// transport and the merge are the caller's; retries, hedges and the verdict on
// the answer are here, so an engine that uses this package keeps Tidemark's
// promises without code of its own:
//
//   - An answer is about one version. It covers each matching segment exactly
//     once, or names what it lacks.
//   - A query pins the feed's view after it arrives, so versions only move forward.
//   - Staleness is judged last, by the view that was pinned.
//   - Requests go only to replicas that the version lists as online.
//
// [Do] is the blocking form. It drives a [Run], a state machine with time and
// replies as its inputs, which an event loop can drive instead.
package scatter

import (
	"cmp"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/internal/query/choice"
	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
)

// The defaults of Config.
const (
	DefaultTimeout    = 5 * time.Second
	DefaultHedgeAfter = 2 * time.Millisecond
	DefaultHedgeShare = 0.04
)

// These pass between routers and servers in the data protocol.
type (
	// Load is what a server says of itself.
	Load = choice.Load
	// Report is a server's account of one request.
	Report = choice.Report
	// Terms are what a server is told of a request's cost and urgency.
	Terms = choice.Terms
)

// Config tunes a Coordinator. The zero value is the default.
type Config struct {
	// Timeout applies to a query that sets none. The default is DefaultTimeout.
	Timeout time.Duration
	// HedgeAfter is the least time that a request waits before it is also sent to other
	// replicas. The wait grows to twice what the request should take. The default is DefaultHedgeAfter.
	HedgeAfter time.Duration
	// HedgeShare caps each table's hedges, and its retries of requests that still run, as a share of its requests. The
	// default is DefaultHedgeShare, and a negative share turns hedges off. A request whose
	// connection fails, or whose server is silent or stuck, is retried whatever the share.
	HedgeShare float64
	// MaxSegments is the most segments in one Request. The default is 8,192. It
	// does not apply to tables that read each partition from one server.
	MaxSegments int
	// Zone is where this process runs, for tables that prefer or require the local zone.
	Zone string
	// Tuning is for this project's own experiments, and cannot be set from outside it.
	Tuning *choice.Tuning
}

// Query is what a client asks.
type Query struct {
	plan.Query
	// AllowPartial accepts an answer with missing segments in place of a refusal.
	AllowPartial bool
	// MinVersion makes the query wait, within its timeout, for this version.
	MinVersion uint64
	// Version, unless zero, is the one to answer on, under a lease: see [feed.Feed.Named]. It may be [CurrentVersion].
	// It takes the place of a Retry's.
	Version uint64
	// MaxAge, unless zero, refuses an answer whose view was proved fresh longer ago.
	MaxAge time.Duration
	// Timeout bounds the whole query. Zero means Config.Timeout.
	Timeout time.Duration
	// PlanOnly stops after planning, for a caller that hands on the plan in Run.Scratch. The
	// Outcome then says whether the plan covers the query.
	PlanOnly bool
	// Stream has the caller ask for the plan piece by piece, and take results as they come. It is for the stock router.
	Stream bool
	// First lets a query for the newest or oldest rows leave segments unread. The caller must then use [Run.Enough]. [Do] reads them all.
	First plan.First
	// Retry narrows the query to part of an earlier one.
	Retry *Retry
	// Kind, if it differs between queries of a table that cost unlike amounts, lets each
	// cost be learnt apart. [KindOf] makes one from a query's text.
	Kind uint64
	// Flow names whose load the query is. Each has its own budget for retries after engines' errors.
	Flow uint32
}

// Retry plans some segments again on the version of an earlier answer.
type Retry struct {
	Version uint64
	// Segments are names. Nil means all that the query matches, and an empty list none.
	Segments []string
	// IDs, unless nil, takes the place of Segments.
	IDs []placement.SegmentID
	// Exclude names servers not to use.
	Exclude []string
}

// KindOf returns a Query.Kind that is the same for texts which differ only in their numbers.
func KindOf(text []byte) uint64 { return choice.KindOf(text) }

// Coordinator holds what queries share: the feed, and what has been learnt of servers
// and of queries' costs. It is safe for concurrent use.
type Coordinator struct {
	source     Source
	cfg        Config
	tuning     *choice.Tuning
	hedgeShare float64 // that first requests earn; with hedges off, retries still have one

	epoch    time.Time
	setEpoch sync.Once
	reported atomic.Bool // some server has said how busy it is
	servers  choice.Servers
	zones    choice.Zones
	tables   choice.Tables
}

// New returns a Coordinator that plans on the views of source.
func New(source Source, cfg Config) *Coordinator {
	cfg.Timeout = cmp.Or(cfg.Timeout, DefaultTimeout)
	cfg.MaxSegments = cmp.Or(cfg.MaxSegments, 8192)
	cfg.HedgeAfter = cmp.Or(cfg.HedgeAfter, DefaultHedgeAfter)
	return &Coordinator{
		source: source, cfg: cfg, tuning: cmp.Or(cfg.Tuning, &choice.Default),
		hedgeShare: cmp.Or(max(cfg.HedgeShare, 0), DefaultHedgeShare),
	}
}

// instant counts from an hour before the first time that it was given, since time is
// the caller's to supply and goroutines' readings of it arrive out of order.
func (c *Coordinator) instant(now time.Time) choice.Instant {
	c.setEpoch.Do(func() { c.epoch = now.Add(-time.Hour) })
	return now.Sub(c.epoch)
}

// Heard records the load that came with any message from a server. Ended says that the
// message ends a request, even one that is no longer awaited.
func (c *Coordinator) Heard(now time.Time, id placement.ServerID, load *Load, ended bool) {
	server := c.servers.Of(id)
	server.Heard(c.instant(now), load)
	c.zones.Of(id).Heard(c.instant(now))
	if load != nil && !c.reported.Load() {
		c.reported.Store(true)
	}
	if ended {
		server.Replied()
	}
}

// RoundTrip records that a request ended so long after it was sent, with this report. Call it even
// for one that is no longer awaited: behind a slow link, most lose to their hedges.
func (c *Coordinator) RoundTrip(now time.Time, id placement.ServerID, took time.Duration, report *Report) {
	server, transit := c.servers.Of(id), took-report.Queued-report.Ran
	if transit >= choice.LeastLag || !server.Quick() {
		server.Travelled(c.instant(now), took, min(transit, took))
	}
}

// Resting counts the servers that plans now avoid because they lately failed or were silent.
func (c *Coordinator) Resting() int { return c.servers.Resting(c.instant(time.Now())) }

// HedgeDelay is how long a request that should take no time now waits before it is hedged.
func (c *Coordinator) HedgeDelay() time.Duration {
	return max(c.cfg.HedgeAfter, c.tables.Transit()*3/2)
}
