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
// before it begins. If it stops in that pass all the same, it has succeeded: its data is in, and surplus replicas lose nothing.

// stoppedLate returns the note of a job that stopped once its data was in. It rewords
// the cause, which speaks of one change as if it were the whole job.
func stoppedLate(cause error) string {
	return "the data is in, but some moves in strict tables, or drops of empty ones, are left for another run: " +
		strings.ReplaceAll(cause.Error(), "nothing was changed", "that step was not made")
}

// widened returns a put that adds servers to a segment as it is, unless it has them all.
func widened(now client.Segment, servers []string) (_ client.Op, needed bool) {
	had := len(now.Replicas)
	now.Replicas = slices.Compact(slices.Sorted(slices.Values(slices.Concat(now.Replicas, servers))))
	now.Offline = slices.DeleteFunc(now.Offline, func(name string) bool { return slices.Contains(servers, name) })
	return client.Op{Op: client.OpPut, Segment: now}, len(now.Replicas) > had
}
