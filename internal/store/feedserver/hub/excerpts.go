package hub

import (
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/feed/bootclock"
	"github.com/tidemark/tidemark/internal/protocol/feedwire"
	"github.com/tidemark/tidemark/internal/protocol/logentry"
	"github.com/tidemark/tidemark/placement"
)

// idleExcerptEvery spaces the excerpts that have no delta and only move a follower's
// version on. It is what other tables' changes cost that follower, until writers have to wait for it.
const idleExcerptEvery = 100 * time.Millisecond

// excerpts is the state of a session that takes only its own tables' deltas.
type excerpts struct {
	// told is where the last excerpt ended. The session's cursor runs ahead of it
	// over entries that are not the follower's concern.
	told   logentry.Position
	toldAt bootclock.Instant
	digest uint64 // of the whole placement at the cursor
}

// sifted reports whether the session is sent only some tables' deltas.
func (s *Session) sifted() bool { return len(s.hello.Tables) > 0 }

// owesExcerpt reports whether the follower is due to hear how far the log has gone without it.
func (h *Hub) owesExcerpt(s *Session) bool {
	if !s.subscribed || !s.sifted() || s.excerpts.told == s.cursor {
		return false
	}
	// Writers wait for its version as for any other's, so the spacing would be added to their wait.
	awaited := h.wanted != 0 && h.now.Sub(h.wantedAt) <= idleExcerptEvery
	return awaited || h.now.Sub(s.excerpts.toldAt) >= idleExcerptEvery
}

// nextExcerpt looks through one batch. It only peeks at each delta, as it runs
// under the caller's lock: a [Sieve] does the rest.
func (h *Hub) nextExcerpt(s *Session) feedwire.Message {
	b, gone := h.advanceCursor(s)
	if gone != nil {
		gone.After = s.excerpts.told // The follower knows of no later position.
		return gone
	}
	x := &feedwire.Excerpt{After: s.excerpts.told, Through: s.cursor, Mark: h.markFor(s.cursor.Version)}
	if b != nil {
		x.Deltas, s.excerpts.digest = b.deltasOf(s.hello.Tables)
	}
	// A backlog is reported batch by batch, so that the follower sees it moving.
	backlog := b != nil && s.cursor != h.served
	if len(x.Deltas) == 0 && !backlog && !h.owesExcerpt(s) {
		return nil
	}
	x.Digest = s.excerpts.digest
	if s.cursor == h.served {
		x.Part = h.partFor(s)
	}
	s.excerpts.told = s.cursor
	s.excerpts.toldAt = h.now
	return x
}

// sorted says where each table's deltas are in a batch, so that a crowd need not each look through it.
type sorted struct {
	byTable map[string][]int
	mixed   []int
	digest  uint64 // after the last
}

// deltasOf returns the deltas that may concern some tables, and the digest that the batch leads to.
func (b *batch) deltasOf(tables []string) (deltas [][]byte, digest uint64) {
	list := b.entries.List
	if b.sorted == nil {
		b.sorted = &sorted{byTable: map[string][]int{}}
		for i := range list {
			heading := placement.PeekDelta(list[i].Delta)
			b.sorted.digest = heading.Digest
			if table := string(heading.Table); heading.Mixed {
				b.sorted.mixed = append(b.sorted.mixed, i)
			} else {
				b.sorted.byTable[table] = append(b.sorted.byTable[table], i)
			}
		}
	}
	places := slices.Clone(b.sorted.mixed)
	for _, table := range tables {
		places = append(places, b.sorted.byTable[table]...)
	}
	slices.Sort(places)
	for _, i := range slices.Compact(places) {
		deltas = append(deltas, list[i].Delta)
	}
	return deltas, b.sorted.digest
}

// partFor returns the digest of what a follower should hold at the served version.
func (h *Hub) partFor(s *Session) feedwire.Part {
	return feedwire.Part{Given: true, Digest: h.snapshot.DigestOf(s.hello.Tables)}
}

// vouch adds to an answer what a follower needs that has seen only some of the log's hashes.
func (h *Hub) vouch(s *Session, head *feedwire.Head) {
	if !h.loaded {
		return
	}
	if s.sifted() {
		head.Part = h.partFor(s)
	}
	if _, err := h.source.After(s.report.Held, 1); err == nil {
		head.Knows = s.report.Held
	}
}
