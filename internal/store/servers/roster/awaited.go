package roster

import (
	"maps"
	"slices"

	"github.com/tidemark/tidemark/internal/protocol/holdings"
	"github.com/tidemark/tidemark/placement"
)

// A server that returns is marked up at once, for the replicas that it has. But until it has the
// rest online too, no other server can be spared. So it is told how many are left, for its /readyz.
// Orders that come later do not count, or steady changes would keep it waiting.

// beginAwaiting must come just before Verified, so that the server is never ready in between.
func (ses *session) beginAwaiting(snapshot *placement.Snapshot) {
	// The change that pinned a replica may have stopped waiting for this server while it was down.
	ses.awaited = slices.AppendSeq(slices.Collect(maps.Keys(ses.repairs)), maps.Keys(ses.server.pins))
	slices.Sort(ses.awaited)
	ses.awaited = slices.DeleteFunc(slices.Compact(ses.awaited), ses.settled)
	ses.reviewNeed(snapshot, len(ses.awaited))
	ses.tellAwaited(ses.awaited)
}

// reviewAwaited takes one tick.
func (ses *session) reviewAwaited(snapshot *placement.Snapshot) {
	if ses == nil || len(ses.awaited) == 0 {
		return
	}
	was, needed := len(ses.awaited), ses.need.reason
	ses.awaited = slices.DeleteFunc(ses.awaited, ses.settled)
	ses.reviewNeed(snapshot, needsPerTick)
	if len(ses.awaited) < was || ses.need.reason != needed {
		ses.tellAwaited(nil)
	}
}

// settled reports whether a replica is online, will be as its change commits, or is no longer wanted.
// A load that has failed is tried again, or its segment may be put anew. The server limits its own wait for that, unless there is a [need].
func (ses *session) settled(id placement.SegmentID) bool {
	if ses.repairs[id] != nil {
		return false
	}
	p := ses.server.pins[id]
	return p == nil || p.confirmed
}

func (ses *session) tellAwaited(named []placement.SegmentID) {
	if len(ses.awaited) == 0 {
		ses.awaited = nil // A wiped server makes it large.
	}
	ses.link.Send(holdings.Message{Kind: holdings.Awaited, IDs: named, Text: ses.need.reason, Digest: holdings.Digest{Count: uint64(len(ses.awaited))}})
}
