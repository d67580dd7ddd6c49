package run

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/check/recording"
	"github.com/tidemark/tidemark/internal/lab/workload/trace"
)

// advisedOp matches the op that a refusal asks for.
var advisedOp = regexp.MustCompile(`\{"op":"(cover|backfill)","table":"([^"]+)"(?:,"from":(-?\d+))?`)

// applyOverBoundaries sends a change again, as the store advises, while it is refused for a hybrid table's sake. A trace's
// halves are random, so neither covers the other. Every other guard sees the change as the trace has it.
// It returns all attempts, since the refused ones must not be in the log.
func (r *runner) applyOverBoundaries(ctx context.Context, change trace.Change) (attempts []recording.Write) {
	for id := change.ID; ; change.ID = fmt.Sprint(id, "-advised-", len(attempts)) {
		w := r.apply(ctx, change)
		attempts = append(attempts, w)
		advice := advisedOp.FindStringSubmatch(w.Error)
		switch {
		case !w.Rejected || !strings.Contains(w.Error, "hybrid table"):
			return attempts
		case advice != nil:
			change.Ops = declaring(change.Ops, client.OpKind(advice[1]), advice[2], advice[3])
		case !change.Force && strings.Contains(w.Error, "set force"):
			change.Force = true
		default:
			return attempts
		}
	}
}

// declaring returns ops with a declaration for a table. A cover starts at the boundary given, and a new one also ends there.
func declaring(ops []client.Op, kind client.OpKind, table, boundary string) []client.Op {
	ops = slices.Clone(ops)
	if i := slices.IndexFunc(ops, func(o client.Op) bool { return o.Op == kind && o.Table == table }); i >= 0 {
		ops[i].From = boundary
		return ops
	}
	return append(ops, client.Op{Op: kind, Segment: client.Segment{Table: table}, From: boundary, To: boundary})
}
