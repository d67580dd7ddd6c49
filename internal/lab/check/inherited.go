package check

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strconv"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/check/model"
)

// A writer's segment may be listed on more servers than it names, if it names just as many as its table's target.
// No log says which partitions a balancer relieves, so every one is taken to be.

// partitionRef names a partition.
type partitionRef struct {
	table  string
	number int64
}

// donor is a segment at a version that left it past its table's target.
type donor struct {
	*model.Segment
	version uint64
}

// donors has each partition's, in order of version.
type donors struct {
	logged map[partitionRef][]donor
	atBase map[partitionRef][]donor // It is read when first needed, since few runs do.
}

// noteDonors is told of each line once it has been judged.
func (c *checker) noteDonors(line client.LogLine) {
	if c.donors.logged == nil {
		c.donors.logged = map[partitionRef][]donor{}
	}
	for _, s := range line.Put {
		c.noteDonor(c.donors.logged, donor{c.model.Segment(s.Table, s.Name), line.Version})
	}
}

func (c *checker) noteDonor(to map[partitionRef][]donor, d donor) {
	if s := d.At(d.version); s != nil && len(s.Replicas)+len(s.Offline) > c.replicasOf(d.Table, d.version) && c.balanced(d.Table, d.version) {
		at := partitionRef{d.Table, s.Partition}
		to[at] = append(to[at], d)
	}
}

// replicasOf returns a table's target, or 0 if that is no number.
func (c *checker) replicasOf(table string, version uint64) int {
	settings, _ := c.model.Settings(table, version)
	target, _ := strconv.Atoi(settings["replicas"])
	return target
}

// inherited reports whether got, at a version, is want with extra replicas that the store may add. The change was sent after version since.
func (c *checker) inherited(ref client.SegmentRef, want, got *listing, since, version uint64) bool {
	if want == nil || !sameData(want, got) || want.Growing || len(want.online) != c.replicasOf(ref.Table, version) {
		return false
	}
	extras := maps.Clone(got.online)
	for server, online := range want.online {
		if _, listed := extras[server]; !listed || !online {
			return false
		}
		delete(extras, server)
	}
	// No extra replica may stand in for the writer's.
	if !slices.ContainsFunc(slices.Collect(maps.Keys(want.online)), func(server string) bool { return got.online[server] }) {
		return false
	}
	if was := c.stateAt(ref, version-1); sameData(was, want) {
		return keeps(was, want, got, extras)
	}
	return c.hasDonor(ref, got, extras, since, version)
}

// keeps reports whether a segment stays online on some of its old servers, and on no more than before. It may not if it was only to lose one.
func keeps(was, want, got *listing, extras map[string]bool) bool {
	moved := false
	for server := range want.online {
		_, listed := was.online[server]
		moved = moved || !listed
	}
	for server, online := range extras {
		if !online || !was.online[server] {
			return false
		}
	}
	room := 0
	for _, online := range was.online {
		if online {
			room++
		}
	}
	return (moved || room > len(want.online)+1) && len(got.online) <= room
}

// hasDonor reports whether one segment had all the extras, and as many replicas, while the change was on its way.
// It starts no later than the new one, or its data is gone by the change. A segment with no start comes after all others.
func (c *checker) hasDonor(ref client.SegmentRef, got *listing, extras map[string]bool, since, version uint64) bool {
	if c.donors.atBase == nil {
		c.donors.atBase = map[partitionRef][]donor{}
		for _, s := range c.model.Segments() {
			c.noteDonor(c.donors.atBase, donor{s, c.model.Base})
		}
	}
	gives := func(d donor) bool {
		s, from := d.At(d.version), client.SegmentRef{Table: d.Table, Name: d.Name}
		now := d.At(version)
		replaced := now == nil || now.Content != s.Content
		if d.At(max(d.version, since)) != s || s.Start > got.Start && got.Start != math.MinInt64 && !replaced || len(s.Replicas)+len(s.Offline) < len(got.online) {
			return false
		}
		on := c.stateAt(from, d.version).online
		for server := range extras {
			if _, listed := on[server]; !listed {
				return false
			}
		}
		return true
	}
	at := partitionRef{ref.Table, got.Partition}
	earlier, _ := slices.BinarySearchFunc(c.donors.logged[at], version, func(d donor, v uint64) int { return cmp.Compare(d.version, v) })
	for _, d := range slices.Backward(c.donors.logged[at][:earlier]) {
		if gives(d) {
			return true
		}
	}
	return slices.ContainsFunc(c.donors.atBase[at], gives)
}
