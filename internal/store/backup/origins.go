package backup

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/protocol/holdings"
	"github.com/tidemark/tidemark/internal/store/consensus"
	"github.com/tidemark/tidemark/placement"
)

// originFinder gives a router's placement back what routers leave out: each
// segment's content, URI and data digest. Routers' trails have those that were set since
// the backup, which has the others. Where a trail has a gap, servers have what they loaded a segment with.
type originFinder struct {
	backup *placement.Snapshot
	// trailed is of routers that are shown to have passed through the placement's history.
	trailed *trailed
	passed  digests // Of that history.

	mu sync.Mutex
	// later has an entry for each id that is not in the backup.
	later map[placement.SegmentID]*origin
}

type origin struct {
	content, uri string
	dataDigest   uint64
}

func newOriginFinder(backup, router *placement.Snapshot, trailed *trailed, passed digests) *originFinder {
	f := &originFinder{backup: backup, trailed: trailed, passed: passed, later: map[placement.SegmentID]*origin{}}
	for table := range router.Tables() {
		if table.OriginsDigest() == 0 {
			continue
		}
		for s := range table.All() {
			if _, ok := f.inBackup(table.Name(), &s); !ok {
				f.later[s.ID] = new(origin)
			}
		}
	}
	return f
}

func (f *originFinder) inBackup(table string, s *placement.Segment) (origin, bool) {
	old, ok := f.backup.Table(table).Lookup(s.Name)
	return origin{old.Content, old.URI, old.DataDigest}, ok && old.ID == s.ID
}

// note takes one line of a server's holdings. A nil finder needs none.
func (f *originFinder) note(h client.Holding, online bool) {
	if f == nil {
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	o := f.later[h.ID]
	if o == nil {
		return
	}
	if h.Content != "" || h.URI != "" { // Not every storage remembers them.
		o.content, o.uri = h.Content, h.URI
	}
	// An offline replica may be so because its digest is the wrong one.
	if online && h.Digest != "" {
		o.dataDigest = holdings.HashData(h.Digest)
	}
}

// choice is how one table's origins are read.
type choice struct {
	*trailed
	reading
	// doubted is set if they do not add up. Those steps may have been undone, and replace no source that the backup has.
	doubted []span
}

func (f *originFinder) safest(table string) choice {
	return choice{trailed: f.trailed, doubted: f.trailed.doubted(table)}
}

// choose returns the step that gives s its origin, if any does.
func (f *originFinder) choose(table string, s *placement.Segment, c choice) (_ trailedOrigin, found bool) {
	old, backedUp := f.inBackup(table, s)
	if c.doubted != nil && backedUp && hasSource(old.content, old.uri) {
		c.undone = c.doubted
	}
	// An id that is listed, and that was never seen but staged, was switched in.
	c.switched = c.switched || !backedUp && !c.everListed(s.ID)
	return c.find(s, c.reading)
}

// read gives a placement its origins, and names the tables in which those do not add up to the router's digest of them.
func (f *originFinder) read(bare *placement.Snapshot, how func(table string) choice) (_ *placement.Snapshot, inexact []string) {
	return bare.WithOrigins(func(table string, s *placement.Segment) { f.fill(table, s, how(table)) })
}

// fill gives s its origin.
func (f *originFinder) fill(table string, s *placement.Segment, c choice) {
	o, backedUp := f.inBackup(table, s)
	if last, found := f.choose(table, s, c); found {
		o = last.origin
	} else if !backedUp {
		o = *f.later[s.ID]
	}
	s.Content, s.URI, s.DataDigest = o.content, o.uri, o.dataDigest
}

// search looks for a reading by which one table adds up, until ctx ends.
// Only segments that have steps differ between readings, so the others are added up once.
func (f *originFinder) search(ctx context.Context, bare *placement.Snapshot, table string, t *trailed) (_ choice, found bool) {
	cuts := map[uint64]bool{}
	var stepped []placement.Segment
	want := bare.Table(table).OriginsDigest() // Of those.
	for s := range bare.Table(table).All() {
		steps := t.byID[s.ID]
		if len(steps) == 0 {
			f.fill(table, &s, choice{trailed: t})
			want -= s.OriginsShare()
			continue
		}
		stepped = append(stepped, placement.Segment{ID: s.ID, Name: s.Name})
		if _, backedUp := f.inBackup(table, &s); !backedUp {
			steps = steps[1:] // The id is still listed, so no restore undid its first.
		}
		for _, o := range steps {
			cuts[o.version] = true
		}
	}
	for _, undone := range t.undoings(table, slices.Sorted(maps.Keys(cuts))) {
		for _, switched := range []bool{false, true} {
			if ctx.Err() != nil {
				return choice{}, false
			}
			c, sum := choice{trailed: t, reading: reading{switched, undone}}, uint64(0)
			for i := range stepped {
				f.fill(table, &stepped[i], c)
				sum += stepped[i].OriginsShare()
			}
			if sum == want {
				return c, true
			}
		}
	}
	return choice{}, false
}

// restore returns a router's placement with its origins, and names the tables in which those do not add up. While any
// does not, it reads one more router's trail. What is not shown to be of the same history counts only where it adds up.
func (f *originFinder) restore(ctx context.Context, trails trails, bare *placement.Snapshot, routers []nodeStatus) (_ *placement.Snapshot, inexact []string) {
	first := choice{trailed: f.trailed}
	restored, inexact := f.read(bare, func(string) choice { return first })
	if len(inexact) == 0 {
		return restored, nil
	}
	chosen := map[string]choice{}
	try := func(t *trailed) {
		inexact = slices.DeleteFunc(inexact, func(table string) (found bool) {
			chosen[table], found = f.search(ctx, bare, table, t)
			return found
		})
	}
	all := f.trailed
	try(all)
	for _, router := range routers {
		if len(inexact) == 0 {
			break
		}
		passed := trails.digests(ctx, router, all.last)
		steps := trails.origins(ctx, router, all.span)
		if own := f.trailed.with(steps, f.passed.join(passed)); own != f.trailed {
			f.trailed = own
			try(own)
		}
		if more := all.with(steps, all.last); more != all {
			all = more
			try(all)
		}
	}
	for _, table := range inexact {
		chosen[table] = f.safest(table)
	}
	return f.read(bare, func(table string) choice {
		if c, searched := chosen[table]; searched {
			return c
		}
		return first
	})
}

// noteInexact records what a repeat of the command needs, to tell whether a newer backup has better origins for some tables.
func (f *originFinder) noteInexact(detail *consensus.SeedDetail, bare *placement.Snapshot, tables []string) {
	detail.Inexact, detail.Trailed = map[string]uint64{}, map[uint64]uint64{}
	for _, table := range tables {
		detail.Inexact[table] = bare.Table(table).OriginsDigest()
		safest := f.safest(table)
		for s := range bare.Table(table).All() {
			if last, found := f.choose(table, &s, safest); found {
				detail.Trailed[s.ID] = last.version
			}
		}
	}
}

// unknownIn returns the segments of some tables that were left without a content and a URI, by this run or an earlier one.
// Both lists of ids are sorted.
func (f *originFinder) unknownIn(snapshot *placement.Snapshot, tables []string, earlier []uint64) (names []string, ids []uint64) {
	for _, table := range tables {
		for s := range snapshot.Table(table).All() {
			_, later := f.later[s.ID]
			if _, before := slices.BinarySearch(earlier, s.ID); (later || before) && !hasSource(s.Content, s.URI) {
				names, ids = append(names, table+"/"+s.Name), append(ids, s.ID)
			}
		}
	}
	slices.Sort(ids)
	return names, ids
}

// withOriginsOf gives each segment of a seed's inexact tables whatever origin a backup of some version has for its id,
// unless a trail gave it a later one. It changes seed's version.
func withOriginsOf(backup *placement.Snapshot, version uint64, seed *placement.Snapshot, detail consensus.SeedDetail) (*placement.Snapshot, error) {
	f, delta := originFinder{backup: backup}, new(placement.Delta)
	for table := range seed.Tables() {
		if _, wanted := detail.Inexact[table.Name()]; !wanted {
			continue
		}
		var puts []placement.Segment
		for s := range table.All() {
			o, ok := f.inBackup(table.Name(), &s)
			if !hasSource(o.content, o.uri) { // The seed may have had them from a server.
				o.content, o.uri = s.Content, s.URI
			}
			o.dataDigest = cmp.Or(o.dataDigest, s.DataDigest)
			if ok && detail.Trailed[s.ID] <= version && o != (origin{s.Content, s.URI, s.DataDigest}) {
				s.Content, s.URI, s.DataDigest = o.content, o.uri, o.dataDigest
				puts = append(puts, s)
			}
		}
		if len(puts) > 0 {
			delta.Tables = append(delta.Tables, placement.TableDelta{Name: table.Name(), Put: puts})
		}
	}
	if len(delta.Tables) == 0 {
		return seed, nil
	}
	return seed.Seal(delta)
}
