package backup

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tidemark/tidemark/internal/protocol/feedwire"
	"github.com/tidemark/tidemark/placement"
)

// span is the versions from first through last.
type span struct{ first, last uint64 }

func (s span) has(version uint64) bool { return s.first <= version && version <= s.last }

// trailed is every origin that routers saw each id given, within a span of versions. It never changes.
//
// A trail runs on through a restore, which may have undone the end of any epoch but the last.
// No router knows how much, so that is found by what adds up to its digest of origins.
type trailed struct {
	span
	byID map[placement.SegmentID][]trailedOrigin // Oldest first.
	// earlier are the epochs before the last, oldest first.
	earlier []span
}

type trailedOrigin struct {
	origin
	name    string
	version uint64
	staged  bool
}

// compare orders by version. Within one, what was listed comes last.
func (o trailedOrigin) compare(other trailedOrigin) int {
	switch {
	case o.version != other.version || o.staged == other.staged:
		return cmp.Compare(o.version, other.version)
	case o.staged:
		return -1
	}
	return 1
}

// with returns t and some more steps, up to a version. It returns t itself if they tell nothing new.
func (t *trailed) with(steps []feedwire.Step, through uint64) *trailed {
	byID, grew := map[placement.SegmentID][]trailedOrigin{}, false
	for id, list := range t.byID {
		byID[id] = slices.Clip(list) // So that an insertion copies it.
	}
	for _, step := range steps {
		if step.Version > through {
			continue
		}
		for _, o := range step.Origins {
			next := trailedOrigin{origin{o.Content, o.URI, o.DataDigest}, o.Name, step.Version, o.Staged}
			if i, known := slices.BinarySearchFunc(byID[o.ID], next, trailedOrigin.compare); !known {
				byID[o.ID], grew = slices.Insert(byID[o.ID], i, next), true
			}
		}
	}
	if !grew {
		return t
	}
	next := &trailed{span: t.span, byID: byID}
	next.earlier = next.findEarlierEpochs()
	return next
}

// epochLeap is the least that versions rise by from one restore to the next: a quarter of a second, by [numbersAt].
const epochLeap = 1 << 18

func (t *trailed) findEarlierEpochs() (epochs []span) {
	seen := map[uint64]bool{t.last: true}
	for _, list := range t.byID {
		for _, o := range list {
			seen[o.version] = true
		}
	}
	versions := slices.Sorted(maps.Keys(seen))
	first := versions[0]
	for i, version := range versions[1:] {
		if before := versions[i]; version-before >= epochLeap {
			epochs, first = append(epochs, span{first, before}), version
		}
	}
	return epochs
}

// reading is one way to choose among the origins that a segment is known to have had. The zero one takes the last that it was listed with.
type reading struct {
	switched bool   // All that was staged was also switched in.
	undone   []span // Restores undid these.
}

// find returns the last origin that s was given, by one reading.
func (t *trailed) find(s *placement.Segment, by reading) (_ trailedOrigin, found bool) {
	for _, o := range slices.Backward(t.byID[s.ID]) {
		if (by.switched || !o.staged) && !slices.ContainsFunc(by.undone, func(s span) bool { return s.has(o.version) }) {
			return o, o.name == s.Name
		}
	}
	return trailedOrigin{}, false
}

// everListed reports whether the id was seen other than staged.
func (t *trailed) everListed(id placement.SegmentID) bool {
	return slices.ContainsFunc(t.byID[id], func(o trailedOrigin) bool { return !o.staged })
}

// maxUndoings bounds the search for what restores undid in one table, from each end. Each try reads the segments that have steps.
const maxUndoings = 128

// undoings returns what restores may have undone, given the versions at which to cut an epoch short makes a difference.
func (t *trailed) undoings(cuts []uint64) [][]span {
	ways := cutShort(t.earlier, cuts)
	if len(ways) == maxUndoings {
		// A restore from a recent backup cuts near an epoch's end.
		epochs, cuts := slices.Clone(t.earlier), slices.Clone(cuts)
		slices.Reverse(epochs)
		slices.Reverse(cuts)
		ways = append(ways, cutShort(epochs, cuts)[1:]...)
	}
	// The commonest restores are tried whatever the bound: those that went back to this same backup.
	if len(t.earlier) > 0 {
		ways = append(ways, t.earlier)
	}
	return append(ways, []span{t.span})
}

// cutShort returns the first [maxUndoings] ways to cut epochs short, in the order given. The first cuts none.
func cutShort(epochs []span, cuts []uint64) [][]span {
	ways := [][]span{nil}
	for _, epoch := range epochs {
		before := ways
		for _, cut := range cuts {
			for _, way := range before {
				if epoch.has(cut) && len(ways) < maxUndoings {
					ways = append(ways, append(slices.Clip(way), span{cut, epoch.last}))
				}
			}
		}
	}
	return ways
}
