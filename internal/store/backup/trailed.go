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
// No router is told how much, so that is found by its digests of origins: see [trailed.doubted] and [originFinder.search].
type trailed struct {
	span
	byID map[placement.SegmentID][]trailedOrigin // Oldest first.
	sums map[string][]trailedSum                 // By table, oldest first. Trails of some builds have none.
	// earlier are the epochs before the last, oldest first.
	earlier []span
}

type trailedOrigin struct {
	origin
	name    string
	version uint64
	staged  bool
}

type trailedSum struct{ version, was, is uint64 }

func (s trailedSum) compare(other trailedSum) int { return cmp.Compare(s.version, other.version) }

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
	next, grew := &trailed{span: t.span, byID: clipped(t.byID), sums: clipped(t.sums)}, false
	for _, step := range steps {
		if step.Version > through {
			continue
		}
		for _, o := range step.Origins {
			grew = insert(next.byID, o.ID, trailedOrigin{origin{o.Content, o.URI, o.DataDigest}, o.Name, step.Version, o.Staged}, trailedOrigin.compare) || grew
		}
		for _, sum := range step.Sums {
			grew = insert(next.sums, sum.Table, trailedSum{step.Version, sum.Was, sum.Is}, trailedSum.compare) || grew
		}
	}
	if !grew {
		return t
	}
	next.earlier = next.findEarlierEpochs()
	return next
}

// clipped copies a map, such that an insertion copies its list.
func clipped[K comparable, V any](lists map[K][]V) map[K][]V {
	copied := make(map[K][]V, len(lists))
	for key, list := range lists {
		copied[key] = slices.Clip(list)
	}
	return copied
}

// insert adds to a sorted list, and reports whether the item was new.
func insert[K comparable, V any](lists map[K][]V, key K, item V, compare func(a, b V) int) bool {
	i, known := slices.BinarySearchFunc(lists[key], item, compare)
	if !known {
		lists[key] = slices.Insert(lists[key], i, item)
	}
	return !known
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
	for _, list := range t.sums {
		for _, sum := range list {
			seen[sum.version] = true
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

// doubted returns the parts of earlier epochs that are not shown to be in a table's history.
//
// An epoch goes on from the last earlier step that left the table's digest of origins as that epoch first had it.
// The steps between the two were undone. If there is no such step, all before may have been.
func (t *trailed) doubted(table string) (spans []span) {
	sums, wanted, known := t.sums[table], uint64(0), false
	// shownFrom notes how the table entered the part of its history that has been shown so far.
	shownFrom := func(shown []trailedSum) {
		if len(shown) > 0 {
			wanted, known = shown[0].was, true
		}
	}
	for _, epoch := range slices.Backward(t.earlier) {
		end, _ := slices.BinarySearchFunc(sums, trailedSum{version: epoch.last + 1}, trailedSum.compare)
		shownFrom(sums[end:])
		begin, _ := slices.BinarySearchFunc(sums, trailedSum{version: epoch.first}, trailedSum.compare)
		for end > begin && (!known || sums[end-1].is != wanted) {
			end--
		}
		if sums = sums[:end]; end > begin {
			epoch.first = sums[end-1].version + 1
		}
		spans = append(spans, epoch)
	}
	return spans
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
func (t *trailed) undoings(table string, cuts []uint64) [][]span {
	ways := cutShort(t.earlier, cuts)
	if len(ways) == maxUndoings {
		// A restore from a recent backup cuts near an epoch's end.
		epochs, cuts := slices.Clone(t.earlier), slices.Clone(cuts)
		slices.Reverse(epochs)
		slices.Reverse(cuts)
		ways = append(ways, cutShort(epochs, cuts)[1:]...)
	}
	// The commonest restores are tried whatever the bound: those that the sums show, and those that went back to this same backup.
	if len(t.earlier) > 0 {
		ways = append(ways, t.doubted(table), t.earlier)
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
