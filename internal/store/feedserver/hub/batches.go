package hub

import (
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/feed/bootclock"
	"github.com/tidemark/tidemark/internal/protocol/feedwire"
	"github.com/tidemark/tidemark/internal/protocol/logentry"
	"github.com/tidemark/tidemark/placement"
)

const (
	// batchBytes bounds the entries in a frame, unless one is larger.
	batchBytes = 1 << 20
	// packFrom is the number of entries from which a release is packed. A smaller one keeps
	// its hashes, without which a follower takes an exchange more to prove its freshness.
	packFrom = 8
	// Packed releases are kept for a follower that has just joined or been held up.
	maxReleases, releaseLife = 128, 8 * time.Second
	// Followers that keep up share a cursor, so a few other batches serve them all.
	maxOthers, otherLife = 8, 2 * time.Second
)

// batch is what one frame carries. It is encoded once, for however many followers.
type batch struct {
	after   logentry.Position
	entries *feedwire.Entries
	at      bootclock.Instant

	release bool              // it may be packed
	excerpt *feedwire.Excerpt // once somebody has wanted it so
	sorted  *sorted           // likewise
}

// batches cuts the log into frames.
//
// Only releases, which are what one [Hub.Advance] added, are packed, and any other
// batch ends where a release begins. So packing costs the member once for each entry,
// wherever the followers are. With a packed batch for every cursor, a crowd that
// had fallen behind waited for the compressor, gave up, and asked again for ever.
type batches struct {
	releases []*batch // oldest first
	others   []*batch
}

// noteRelease keeps the entries between two served positions, if they are worth packing.
func (h *Hub) noteRelease(from, to logentry.Position) {
	list, _ := h.source.After(from, batchBytes) // A restore leaves no way from one to the other.
	list = upTo(list, to.Version)
	if len(list) >= packFrom {
		b := h.newBatch(from, list)
		b.release = true
		h.batches.releases = appendWithin(maxReleases, h.batches.releases, b)
	}
}

func (h *Hub) newBatch(after logentry.Position, list []logentry.Entry) *batch {
	// Followers keep no facts, and writers wait for the bytes that those would take. See journal/the-slowest-router.md.
	list = slices.Clone(list)
	for i := range list {
		list[i].Delta = placement.WithoutFacts(list[i].Delta)
	}
	entries := &feedwire.Entries{List: list, Mark: h.markFor(list[len(list)-1].Version)}
	return &batch{after: after, entries: entries, at: h.now}
}

// batchAfter returns nil if nothing is served after p.
func (h *Hub) batchAfter(p logentry.Position) (*batch, error) {
	end := h.served.Version
	for _, b := range h.batches.releases {
		if b.after == p {
			return b, nil
		}
		if b.after.Version > p.Version {
			end = b.after.Version
			break
		}
	}
	for _, b := range h.batches.others {
		if b.after == p {
			return b, nil
		}
	}
	list, err := h.source.After(p, batchBytes)
	list = upTo(list, end)
	if len(list) == 0 {
		return nil, err
	}
	b := h.newBatch(p, list)
	h.batches.others = appendWithin(maxOthers, h.batches.others, b)
	return b, nil
}

func (c *batches) expire(now bootclock.Instant) {
	c.releases = slices.DeleteFunc(c.releases, func(b *batch) bool { return now.Sub(b.at) > releaseLife })
	c.others = slices.DeleteFunc(c.others, func(b *batch) bool { return now.Sub(b.at) > otherLife })
}

// upTo cuts consecutive entries off after a version.
func upTo(list []logentry.Entry, version uint64) []logentry.Entry {
	if len(list) == 0 || list[0].Version > version {
		return nil
	}
	return list[:min(uint64(len(list)), version-list[0].Version+1)]
}

// appendWithin drops the oldest to make room.
func appendWithin(limit int, list []*batch, b *batch) []*batch {
	if len(list) == limit {
		list = slices.Delete(list, 0, 1)
	}
	return append(list, b)
}

// packed returns the batch as an excerpt of every table, which takes far fewer bytes.
func (b *batch) packed() *feedwire.Excerpt {
	if b.excerpt != nil {
		return b.excerpt
	}
	list := b.entries.List
	last := &list[len(list)-1]
	x := &feedwire.Excerpt{
		After: b.after, Through: last.Position(), Digest: placement.PeekDelta(last.Delta).Digest,
		Deltas: make([][]byte, len(list)), Mark: b.entries.Mark, Pack: true,
	}
	lean := make([]byte, 0, b.entries.Size())
	for i := range list {
		from := len(lean)
		lean = placement.AppendLean(lean, list[i].Delta)
		x.Deltas[i] = lean[from:]
	}
	b.excerpt = x
	return x
}
