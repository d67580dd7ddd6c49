package choice

import (
	"time"

	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
)

// Tuning is the constants of the choice of replica. The product always runs Default;
// experiments/choice varies it. journal/few-rules.md has what each gains.
type Tuning struct {
	// Piece is the least work in a piece of a cut request, in requests' own costs. So
	// cutting adds at most its inverse to servers' work.
	Piece float32
	// LeastPiece is the least work in a piece, whatever a request costs.
	LeastPiece time.Duration
	// Pieces is the most that one server's part of a query is cut into, and Window the most on a server at once.
	Pieces, Window int
	// Patience is the least wait that a server is asked to report at once, beyond a round trip.
	Patience time.Duration
	// Late is how many times its expected time a request may take before it is hedged.
	Late float32
	// Yield is how long a query lets later ones go first, in multiples of its largest part's work.
	Yield float32
	// A request leaves its table's preferred zone only to gain ZoneWork times its own work, and ZoneWait more.
	ZoneWork float32
	ZoneWait time.Duration
	// Plan chooses the replicas. It must be safe for concurrent use.
	Plan func(Question, *plan.Plan) error
}

// Default is the product's Tuning.
var Default = Tuning{
	Piece: 3.5, LeastPiece: 2 * time.Millisecond, Pieces: 48, Window: 4,
	Patience: time.Millisecond, Late: 2, Yield: 10, ZoneWork: 2, ZoneWait: 2 * time.Millisecond, Plan: Question.Plan,
}

// Question is the arguments of one call of plan.Planner.Replan, with what its Health goes by.
type Question struct {
	Now      Instant
	Servers  *Servers
	Planner  plan.Planner
	Snapshot *placement.Snapshot
	Query    plan.Query
	IDs      []placement.SegmentID
	Exclude  []placement.ServerID
}

// Plan makes that call.
func (q Question) Plan(out *plan.Plan) error {
	return q.Planner.Replan(q.Snapshot, q.Query, q.IDs, q.Exclude, out)
}
