package backup

import (
	"cmp"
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
	backup  *placement.Snapshot
	trailed *trailed

	mu sync.Mutex
	// later has an entry for each id that is not in the backup.
	later map[placement.SegmentID]*origin
}

type origin struct {
	content, uri string
	dataDigest   uint64
}

func newOriginFinder(backup, router *placement.Snapshot, trailed *trailed) *originFinder {
	f := &originFinder{backup: backup, trailed: trailed, later: map[placement.SegmentID]*origin{}}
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

// reading is one way to choose among the origins that a segment is known to have had.
type reading int

const (
	likeliest reading = iota // The last that it was listed with.
	switched                 // Likewise, if all that was staged was also switched in.
	untrailed                // As if a restore had undone what the trail has.
)

func (f *originFinder) find(table string, s *placement.Segment, t *trailed, by reading) {
	o, backedUp := f.inBackup(table, s)
	if !backedUp {
		o = *f.later[s.ID]
	}
	// An id that is listed, and that was never seen but staged, was switched in.
	_, listed := t.listed[s.ID]
	if last, found := t.find(s, by == switched || !backedUp && !listed); found && by != untrailed {
		o = last
	}
	s.Content, s.URI, s.DataDigest = o.content, o.uri, o.dataDigest
}

// restore returns a router's placement with its origins, and names the tables in which those do not add up to the router's
// digest of them. It calls more for other routers' trails. Those may be of another history, so they count only where they add up.
func (f *originFinder) restore(bare *placement.Snapshot, more func() *trailed) (_ *placement.Snapshot, inexact []string) {
	type choice struct {
		*trailed
		by reading
	}
	chosen := map[string]choice{}
	read := func(from *placement.Snapshot, otherwise choice) (*placement.Snapshot, []string) {
		return from.WithOrigins(func(table string, s *placement.Segment) {
			c := cmp.Or(chosen[table], otherwise)
			f.find(table, s, c.trailed, c.by)
		})
	}
	try := func(t *trailed, readings ...reading) {
		for _, by := range readings {
			if len(inexact) == 0 {
				return
			}
			_, still := read(bare.Only(inexact), choice{t, by})
			for _, table := range inexact {
				if !slices.Contains(still, table) {
					chosen[table] = choice{t, by}
				}
			}
			inexact = still
		}
	}
	restored, inexact := read(bare, choice{f.trailed, likeliest})
	if try(f.trailed, switched, untrailed); len(inexact) > 0 {
		try(more(), likeliest, switched)
	}
	if len(chosen) == 0 {
		return restored, inexact
	}
	return read(bare, choice{f.trailed, likeliest})
}

// noteInexact records what a repeat of the command needs, to tell whether a newer backup has better origins for some tables.
func (f *originFinder) noteInexact(detail *consensus.SeedDetail, bare *placement.Snapshot, tables []string) {
	detail.Inexact, detail.Trailed = map[string]uint64{}, map[uint64]uint64{}
	for _, table := range tables {
		detail.Inexact[table] = bare.Table(table).OriginsDigest()
		for s := range bare.Table(table).All() {
			if last := f.trailed.listed[s.ID]; last.name == s.Name {
				detail.Trailed[s.ID] = last.version
			}
		}
	}
}

// unknownIn names the segments of some tables that were left without a content and a URI.
func (f *originFinder) unknownIn(snapshot *placement.Snapshot, tables []string) (names []string) {
	for _, table := range tables {
		for s := range snapshot.Table(table).All() {
			if _, later := f.later[s.ID]; later && s.Content == "" && s.URI == "" {
				names = append(names, table+"/"+s.Name)
			}
		}
	}
	return names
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
