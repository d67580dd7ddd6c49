// Package plan turns a query into the segments that each server is asked for,
// on one snapshot. It does no I/O.
//
// Every matching segment ends up either in exactly one [Assignment], on a
// server that the snapshot lists as online for it, or in [Plan.Missing].
package plan

import (
	"errors"
	"math"
	"slices"

	"github.com/tidemark/tidemark/bounds"
	"github.com/tidemark/tidemark/placement"
)

var (
	// ErrUnknownTable means that the snapshot does not hold the query's table.
	ErrUnknownTable = errors.New("unknown table")
	// ErrBadQuery marks a reversed range, or a partition or key that the table cannot have.
	ErrBadQuery = errors.New("bad query")
	// ErrTooLarge means that more segments match than the query's Limit.
	ErrTooLarge = errors.New("too many segments match")
	// ErrUnknownSegment means that a segment to plan again does not match the
	// query on this snapshot.
	ErrUnknownSegment = errors.New("segment does not match the query")
)

// Query selects segments of one table.
type Query struct {
	Table string
	// Start and End are a half-open range. Use placement.NoStart or
	// placement.NoEnd to leave one side open. Both zero means any time.
	Start, End int64
	// Partitions may be in any order. None means every partition.
	Partitions []int32
	// Keys prunes to their partitions, by the table's partition function.
	Keys []string
	// Where prunes to the segments whose bounds allow a row that meets all of these.
	Where []bounds.Condition
	// Affinity, unless empty, makes the choice of replica a function of this key and
	// of which servers are usable, and not of their cost or of chance.
	Affinity string
	// Prefer puts servers that have all these labels ahead of a table's own preferences.
	Prefer placement.Attrs
	// Limit, if positive, makes planning stop early with ErrTooLarge when more
	// segments than this match, with those that Where rules out.
	Limit int
	// LimitNeeds counts a strict plan's [Needs] toward Limit, for a caller that will ask for them.
	LimitNeeds bool
}

// Avoid is a cost that keeps a server for the segments that no other usable
// server has, not even a draining one.
const Avoid = math.MaxFloat32

// Health is the caller's own view of the servers. It can only narrow the
// replicas that the snapshot lists as online. A plan asks about a server once.
type Health interface {
	// Usable is false for a server that must not be asked.
	Usable(placement.ServerID) bool
	// Cost is the price of one request, in any positive unit. A server of
	// twice the cost must offer twice the segments to be chosen.
	Cost(placement.ServerID) float32
}

// Reason says why a matching segment could not be assigned.
type Reason string

// The reasons for a missing segment.
const (
	// NoReplica: the snapshot lists no online replica on a server that is not down.
	NoReplica Reason = "no_online_replica"
	// Unreachable: the caller has ruled out each online replica. A router does
	// so only for a route's exclude_servers.
	Unreachable Reason = "unreachable"
	// SplitPartition: the table reads a partition from one server, and no
	// usable server has all of the partition's matching segments.
	SplitPartition Reason = "split_partition"
	// NotAllowed: each online replica is outside the zone or the tiers that the table requires.
	NotAllowed Reason = "no_allowed_replica"
)

// Assignment is what one server is asked for.
type Assignment struct {
	Server placement.ServerID
	IDs    []placement.SegmentID
}

// Missing is a matching segment that no server is asked for.
type Missing struct {
	ID     placement.SegmentID
	Reason Reason
}

// Plan is the result of planning. The zero value is ready for use. Planning
// into the same Plan again reuses its memory, so it allocates nothing once
// warm, and overwrites the earlier result.
type Plan struct {
	// Assignments has one entry for each server, or on a hybrid table for each half and server.
	Assignments []Assignment
	Missing     []Missing
	// Matched counts the segments assigned and missing.
	Matched int
	// RuledOut counts the others in the query's range and partitions, which its Where left out.
	RuledOut int
	// Strict is set when the table reads each partition from one server. A
	// retry must then cover a whole assignment and discard its partial reply.
	Strict bool
	// Halves is empty unless the table is hybrid. The fields above then join those of
	// the halves' plans, in order, and each request needs its own half's table and range.
	Halves []Half

	work       workspace
	halves     *hybridMemory
	partitions []int32 // Room for the partitions to read.
	read       []int32 // Those of the last plan.
}

// Partitions returns the partitions that the query's own and its keys come to. None means all. For a hybrid table, ask each half's Plan.
func (p *Plan) Partitions() []int32 { return slices.Clone(p.read) }

// Seed makes the chance in the next plans repeatable, for simulations. Zero is no seed.
func (p *Plan) Seed(seed uint64) { p.work.seed = seed }

// Planner plans queries. The zero value is ready for use, and it is safe for
// concurrent use with different Plans.
type Planner struct {
	// Health may be nil, in which case every server is usable at equal cost.
	Health Health
	// Zone is where the caller runs, for tables that prefer or require the local zone.
	Zone string
	// ZonePrice is added to the Health's Cost of a server outside a table's preferred zone. So a server
	// inside it is passed over only once it costs more than that. With zero, no cost outweighs the preference.
	ZonePrice float32
	// Share is how many segments one server takes before FewestServers would rather
	// ask another replica too. Raise it for servers that spend little on a segment.
	Share int
	// Kept, if set, has the query's earlier plans, which makes Replan quicker. Such a
	// Planner is for that query alone.
	Kept *Kept
	// Yield is called every few thousand segments of a large plan, so that it
	// does not hold up other work. The default is [runtime.Gosched].
	Yield func()
}
