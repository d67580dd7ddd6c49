package backup

import (
	"context"
	"iter"
	"maps"
	"slices"
	"sync"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/protocol/feedwire"
	"github.com/tidemark/tidemark/internal/protocol/holdings"
	"github.com/tidemark/tidemark/internal/store/log/lines"
	"github.com/tidemark/tidemark/placement"
)

// originFinder gives a router's placement back what routers leave out: each segment's content, URI and data digest.
//
// The backup, routers' trails and servers each know some, and the router has a digest of each table's. If what was found
// does not add up to that, the table gets only what is [origin.fixed].
type originFinder struct {
	bare *placement.Snapshot
	// known are earlier placements with their origins: the backup or the disk, and then any earlier run's seeds.
	known   []*placement.Snapshot
	trailed trailed

	mu sync.Mutex
	// held has an entry for each id that the backup lacks, with what its servers loaded it with.
	held map[placement.SegmentID]*origin
}

type origin struct {
	content, uri string
	dataDigest   uint64
}

func (o origin) setIn(s *placement.Segment) {
	s.Content, s.URI, s.DataDigest = o.content, o.uri, o.dataDigest
}

// fixed is the part that never changes under one id, so that any source for the id is right.
// A writer may replace the URI of a segment that has a content. Without one, another URI gives another id.
func (o origin) fixed() origin {
	if o.content != "" {
		o.uri = ""
	}
	return o
}

func originIn(table *placement.Table, s *placement.Segment) (_ origin, found bool) {
	if old, ok := table.Lookup(s.Name); ok && old.ID == s.ID {
		return origin{old.Content, old.URI, old.DataDigest}, true
	}
	return origin{}, false
}

func newOriginFinder(bare *placement.Snapshot, from *base) *originFinder {
	f := &originFinder{bare: bare, known: append(slices.Clip(from.replaced), from.Snapshot), trailed: trailed{}, held: map[placement.SegmentID]*origin{}}
	f.trailed.add(from.earlier.Trail)
	for table := range bare.Tables() {
		if table.OriginsDigest() == 0 {
			continue
		}
		for s := range table.All() {
			if _, ok := originIn(f.known[0].Table(table.Name()), &s); !ok {
				f.held[s.ID] = new(origin)
			}
		}
	}
	return f
}

// note takes one line of a server's holdings. A nil finder needs none.
func (f *originFinder) note(h client.Holding, online bool) {
	if f == nil {
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	o := f.held[h.ID]
	if o == nil {
		return
	}
	if hasSource(h.Content, h.URI) { // Not every storage remembers them.
		o.content, o.uri = h.Content, h.URI
	}
	// An offline replica may be so because its digest is the wrong one.
	if online && h.Digest != "" {
		o.dataDigest = holdings.HashData(h.Digest)
	}
}

// reading is one way to choose among the origins that a table's segments are known to have had.
type reading func(*placement.Segment) origin

// latest returns the last origin that steps, which come newest first, gave each id. Staged ones count only if switched is set.
func latest(steps []tableStep, switched bool) map[placement.SegmentID]origin {
	set := map[placement.SegmentID]origin{}
	for _, step := range slices.Backward(steps) {
		for _, staged := range []bool{true, false} { // Within one version, what was listed comes last.
			for _, o := range step.origins {
				if o.Staged == staged && (switched || !staged) {
					set[o.ID] = origin{o.Content, o.URI, o.DataDigest}
				}
			}
		}
	}
	return set
}

// readings yields those to try for a table: some of the trails' steps, on top of one of the known placements.
func (f *originFinder) readings(table *placement.Table, steps []tableStep) iter.Seq[reading] {
	return func(yield func(reading) bool) {
		anywhere := f.anywhere(table.Name(), steps)
		for _, known := range f.known {
			old := known.Table(table.Name())
			beneath := func(s *placement.Segment) origin {
				if o, found := originIn(old, s); found {
					return o
				}
				return anywhere(s)
			}
			linked, later := chain(steps, table.OriginsDigest(), old.OriginsDigest()), after(steps, known.Version())
			for _, switched := range []bool{false, true} {
				more := yield(over(beneath, latest(linked, switched))) &&
					yield(over(beneath, latest(later, switched))) && // The trails have a gap.
					yield(over(onlyFixed(beneath), latest(linked, switched))) // An earlier restore withheld them.
				if !more {
					return
				}
			}
		}
	}
}

// anywhere takes the first source that anything has for an id.
func (f *originFinder) anywhere(table string, steps []tableStep) reading {
	trailed := latest(steps, true)
	return func(s *placement.Segment) origin {
		found := trailed[s.ID]
		consider := func(o origin) {
			if !hasSource(found.content, found.uri) && o != (origin{}) {
				found = o
			}
		}
		if held := f.held[s.ID]; held != nil {
			consider(*held)
		}
		for _, known := range f.known {
			o, _ := originIn(known.Table(table), s)
			consider(o)
		}
		return found
	}
}

// lastKnown is for a table that does not add up. It takes what the trails' last unbroken run of steps set, or else the backup's source, or else any.
func (f *originFinder) lastKnown(table *placement.Table, steps []tableStep) reading {
	backup, anywhere := f.known[0].Table(table.Name()), f.anywhere(table.Name(), steps)
	beneath := func(s *placement.Segment) origin {
		if o, _ := originIn(backup, s); hasSource(o.content, o.uri) {
			return o
		}
		return anywhere(s)
	}
	newest := slices.IndexFunc(steps, func(step tableStep) bool { return step.sum.Table != "" && step.version > f.known[0].Version() })
	if newest < 0 {
		return beneath
	}
	return over(beneath, latest(chain(steps, steps[newest].sum.Is, backup.OriginsDigest()), false))
}

func over(beneath reading, set map[placement.SegmentID]origin) reading {
	return func(s *placement.Segment) origin {
		if o, found := set[s.ID]; found {
			return o
		}
		return beneath(s)
	}
}

func onlyFixed(read reading) reading {
	return func(s *placement.Segment) origin { return read(s).fixed() }
}

func (read reading) addsUp(table *placement.Table) bool {
	var sum uint64
	for s := range table.All() {
		read(&s).setIn(&s)
		sum += s.OriginsShare()
	}
	return sum == table.OriginsDigest()
}

// prove adds a reading that adds up, for each table that lacks one and can have one. It returns the others' steps.
func (f *originFinder) prove(ctx context.Context, proven map[string]reading) (inexact map[string][]tableStep) {
	inexact, tableOf := map[string][]tableStep{}, map[uint64]string{}
	steps := f.trailed.through(f.bare.Version())
	stepped := map[uint64]bool{}
	for _, step := range steps {
		for _, o := range step.Origins {
			stepped[o.ID] = true
		}
	}
	for table := range f.bare.Tables() {
		if table.OriginsDigest() == 0 || proven[table.Name()] != nil {
			continue
		}
		inexact[table.Name()] = nil
		scan(table, func(b *placement.Batch) {
			for _, id := range b.IDs {
				if stepped[id] {
					tableOf[id] = table.Name()
				}
			}
		})
	}
	split := byTable(steps, tableOf)
	for name := range inexact {
		table := f.bare.Table(name)
		inexact[name] = split[name]
		for read := range f.readings(table, split[name]) {
			if ctx.Err() != nil {
				return inexact
			}
			if read.addsUp(table) {
				proven[name] = read
				delete(inexact, name)
				break
			}
		}
	}
	return inexact
}

// Sources is what a roll forward could not recover.
type Sources struct {
	// Inexact names the tables whose contents, URIs and data digests do not add up to the router's digest of them.
	Inexact []string `json:"inexact,omitempty"`
	// Withheld are the segments of those tables that have a content, and get no URI since a writer may have replaced it. Each line has the last one known.
	Withheld []client.Segment `json:"withheld,omitempty"`
	// Sourceless are the segments of those tables, each as table/name, that are newer
	// than the backup and for which nothing gave a content or a URI.
	Sourceless []string `json:"sourceless,omitempty"`
}

// foundOrigins is a router's placement with its origins.
type foundOrigins struct {
	Sources
	snapshot *placement.Snapshot
	// These are of the inexact tables, for a repeat of the command to go on from.
	digests map[string]uint64
	trail   []feedwire.Step
}

// find reads one more router's trail, for as long as some table does not add up.
func (f *originFinder) find(ctx context.Context, trails trails, routers []nodeStatus) foundOrigins {
	chosen := map[string]reading{}
	inexact := f.prove(ctx, chosen)
	for _, router := range routers {
		if len(inexact) > 0 && f.trailed.add(trails.origins(ctx, router)) {
			inexact = f.prove(ctx, chosen)
		}
	}
	found := foundOrigins{Sources: Sources{Inexact: slices.Sorted(maps.Keys(inexact))}, digests: map[string]uint64{}}
	for _, name := range found.Inexact {
		table := f.bare.Table(name)
		unproven := f.lastKnown(table, inexact[name])
		chosen[name] = onlyFixed(unproven)
		f.nameLosses(&found.Sources, table, unproven)
		found.digests[name] = table.OriginsDigest()
		for _, step := range inexact[name] {
			found.trail = append(found.trail, step.frame())
		}
	}
	found.snapshot, _ = f.bare.WithoutStaged().WithOrigins(func(table string, s *placement.Segment) { chosen[table](s).setIn(s) })
	return found
}

func (f *originFinder) nameLosses(lost *Sources, table *placement.Table, unproven reading) {
	servers := lines.NamesIn(f.bare)
	for s := range table.All() {
		switch unproven(&s).setIn(&s); {
		case s.URI != "" && s.Content != "":
			lost.Withheld = append(lost.Withheld, lines.Asked(table.Name(), s, servers))
		case !hasSource(s.Content, s.URI) && f.held[s.ID] != nil:
			lost.Sourceless = append(lost.Sourceless, table.Name()+"/"+s.Name)
		}
	}
}
