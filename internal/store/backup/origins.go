package backup

import (
	"cmp"
	"sync"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/protocol/holdings"
	"github.com/tidemark/tidemark/placement"
)

// originFinder gives a router's placement back what routers leave out: each
// segment's content, URI and data digest. The backup has those of the ids that
// it lists, and servers those of the rest.
type originFinder struct {
	backup *placement.Snapshot

	mu sync.Mutex
	// later has an entry for each id that is not in the backup.
	later map[placement.SegmentID]*origin
}

type origin struct {
	content, uri string
	dataDigest   uint64
}

func newOriginFinder(backup, router *placement.Snapshot) *originFinder {
	f := &originFinder{backup: backup, later: map[placement.SegmentID]*origin{}}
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

func (f *originFinder) find(table string, s *placement.Segment) {
	o, ok := f.inBackup(table, s)
	if !ok {
		o = *f.later[s.ID]
	}
	s.Content, s.URI, s.DataDigest = o.content, o.uri, o.dataDigest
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

// withOriginsOf gives each segment of seed whatever origin the backup has for its id. It changes seed's version.
func withOriginsOf(backup, seed *placement.Snapshot) (*placement.Snapshot, error) {
	f, delta := originFinder{backup: backup}, new(placement.Delta)
	for table := range seed.Tables() {
		var puts []placement.Segment
		for s := range table.All() {
			o, ok := f.inBackup(table.Name(), &s)
			if !hasSource(o.content, o.uri) { // The seed may have had them from a server.
				o.content, o.uri = s.Content, s.URI
			}
			o.dataDigest = cmp.Or(o.dataDigest, s.DataDigest)
			if ok && o != (origin{s.Content, s.URI, s.DataDigest}) {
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
