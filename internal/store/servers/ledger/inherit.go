package ledger

import (
	"github.com/tidemark/tidemark/internal/store/servers/copies"
	"github.com/tidemark/tidemark/placement"
)

// Writers can add to a dead server's entries without end. These say when they give way to heirs.
const (
	maxEnded   = 512 // Entries of segments that have ended.
	maxCommits = 16  // That one entry has followed.
)

// inheritance is the part of a revision that keeps the records of heirs.
type inheritance struct {
	*Scales
	heirs   Heirs
	lineage map[placement.Version][]successor
}

func newInheritance(snapshot *placement.Snapshot) *inheritance {
	return &inheritance{NewScales(snapshot, Listed(copies.FleetOf(snapshot)), nil), Heirs{}, map[placement.Version][]successor{}}
}

// trim writes off the ended copies of dead servers whose entries have grown too many or too large.
func (in *inheritance) trim(all []*revised) {
	ended := map[placement.ServerID][]*revised{}
	for _, e := range all {
		for _, id := range e.Servers {
			if in.fleet.Server(id).Heard() || e.IsOrphan(id) || e.MayBeAhead(id) {
				continue
			}
			if _, listed := e.In(in.snapshot); !listed {
				ended[id] = append(ended[id], e)
			}
		}
	}
	for id, entries := range ended {
		for _, e := range entries {
			if (len(entries) > maxEnded || in.commitsFollowed(&e.Entry) > maxCommits) && in.Weakest(e.Entry).Safe() {
				e.WriteOff(id)
				e.changed = true
			}
		}
	}
}

// commitsFollowed returns how many sealed successors a growing copy has for each growing one.
func (in *inheritance) commitsFollowed(e *Entry) int {
	if !e.Growing {
		return 0
	}
	count := map[bool]int{}
	for _, end := range e.Ends {
		for _, s := range successorsOf(in.snapshot, end) {
			count[s.Growing]++
		}
	}
	return count[false] / max(1, count[true])
}

// bequeath makes heirs of the successors of an entry's copies that were written off. One that was only dropped has none.
func (in *inheritance) bequeath(e *Entry) {
	if len(e.writtenOff) == 0 {
		return
	}
	segments := in.descendants(e.Ref, e.Version)
	if holder, found := in.snapshot.Table(e.Table).Lookup(e.Name); found {
		segments = append(segments, successor{Ref: RefOf(e.Table, &holder), Growing: holder.Growing})
	}
	for _, server := range e.writtenOff {
		in.heirs.add(server, e.Ref, e.ReadTo, segments...)
	}
}

// follow makes heirs of what has replaced heirs, since the entries that say so are about to go.
func (in *inheritance) follow(spent []Entry) {
	replaced := map[string][]*Entry{}
	for i := range spent {
		if e := &spent[i]; e.Ends != nil {
			replaced[e.Table] = append(replaced[e.Table], e)
		}
	}
	if len(replaced) == 0 {
		return
	}
	for at, value := range estates(in.snapshot, heirsPrefix) {
		if replaced[at.in] == nil {
			continue
		}
		h, ends := decode[heirs](value), map[placement.Version]bool{}
		for _, e := range replaced[at.in] {
			if h.has(e) {
				for _, end := range e.Ends {
					ends[end] = true
				}
			}
		}
		for end := range ends {
			in.heirs.add(at.server, Ref{Table: at.from, ID: h.Last}, h.ReadTo, in.broughtSince(end)...)
		}
	}
}

// descendants returns all that the versions from since on have put in a segment's place. It walks as [Scales.weigh] does.
func (in *inheritance) descendants(of Ref, since placement.Version) (all []successor) {
	for _, e := range in.covering(of, since) {
		for _, end := range e.Ends {
			all = append(all, in.broughtSince(end)...)
		}
	}
	return all
}

// broughtSince returns a version's successors, and their descendants.
func (in *inheritance) broughtSince(version placement.Version) []successor {
	if _, known := in.lineage[version]; !known {
		all := successorsOf(in.snapshot, version)
		for _, s := range all {
			all = append(all, in.descendants(s.Ref, version+1)...)
		}
		in.lineage[version] = condensed(all, maxHeirs)
	}
	return in.lineage[version]
}
