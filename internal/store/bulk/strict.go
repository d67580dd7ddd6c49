package bulk

import (
	"slices"
	"strings"

	"github.com/tidemark/tidemark/client"
)

// A strict table reads a partition only from a server that has all of it, and a large job's moves
// take many versions. So such a job moves those segments in two passes. It first widens each to
// its new servers, and changes its data. Only then does it take the old servers away.
//
// Only that second pass gives up copies, so it is the one that may be refused. The job is therefore rehearsed
// before it begins. If it stops in that pass all the same, its error says that the data has changed.

// stoppedLate words the error of a job that stopped once its data was in.
func stoppedLate(err error) error { return lateError{err} }

type lateError struct{ cause error }

// Error rewords the cause, which speaks of one change as if it were the whole job.
func (e lateError) Error() string {
	return "its data has been changed, and only moves in strict tables or drops of empty ones remain: " +
		strings.ReplaceAll(e.cause.Error(), "nothing was changed", "that step was not made")
}

func (e lateError) Unwrap() error { return e.cause }

// widened returns a put that adds servers to a segment as it is, unless it has them all.
func widened(now client.Segment, servers []string) (_ client.Op, needed bool) {
	had := len(now.Replicas)
	now.Replicas = slices.Compact(slices.Sorted(slices.Values(slices.Concat(now.Replicas, servers))))
	now.Offline = slices.DeleteFunc(now.Offline, func(name string) bool { return slices.Contains(servers, name) })
	return client.Op{Op: client.OpPut, Segment: now}, len(now.Replicas) > had
}
