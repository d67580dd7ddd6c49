package ledger

import (
	"cmp"
	"slices"
	"sort"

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
	lineage *tracer[[]successor]
	// lost has the entries that were written off under each name. They share its replacements.
	lost map[loss][]*Entry
	// bequests has only Last and ReadTo. Many entries lead to one version, whose successors are added once.
	bequests map[bequest]heirs
	commits  map[placement.Version]commits
}

// bequest says that a version's successors are heirs of a server's copies in a table.
type bequest struct {
	server placement.ServerID
	from   string
	end    placement.Version
}

// loss is a name under which a server's copies were written off.
type loss struct {
	server      placement.ServerID
	table, name string
}

// commits sums up a list of successors.
type commits struct {
	sealed, growing int
	chased          bool // Some one has a ReadTo.
}

func newInheritance(snapshot *placement.Snapshot) *inheritance {
	in := &inheritance{
		Scales: NewScales(snapshot, Listed(copies.FleetOf(snapshot))), heirs: Heirs{},
		lost: map[loss][]*Entry{}, bequests: map[bequest]heirs{}, commits: map[placement.Version]commits{},
	}
	in.lineage = newTracer(snapshot, in.traceBrought)
	return in
}

// trim writes off the ended copies of dead servers whose entries have grown too many or too large, or hold up a crowded name.
func (in *inheritance) trim(all []*revised) {
	ended, leases := map[placement.ServerID][]*revised{}, LeasesOf(in.snapshot)
	for _, e := range all {
		// Its server may only be restarting, and no lease keeps a copy that has no entry.
		if leases.keep(&e.Entry) || e.Leasable && !e.Growing {
			continue
		}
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
			if (len(entries) > maxEnded || e.crowded || in.commitsFollowed(&e.Entry) > maxCommits) && in.Weakest(e.Entry).Safe() {
				e.WriteOff(id)
				e.changed = true
			}
		}
	}
}

// commitsFollowed returns how many sealed successors a copy that follows a stream has for each growing one.
func (in *inheritance) commitsFollowed(e *Entry) int {
	all := commits{chased: e.Growing}
	for _, end := range slices.Concat(e.Ends, e.NameEnds) {
		c := in.commitsOf(end)
		all = commits{all.sealed + c.sealed, all.growing + c.growing, all.chased || c.chased}
	}
	if !all.chased {
		return 0
	}
	return all.sealed / max(1, all.growing)
}

func (in *inheritance) commitsOf(version placement.Version) commits {
	c, known := in.commits[version]
	if known {
		return c
	}
	for _, s := range successorsOf(in.snapshot, version) {
		c.chased = c.chased || s.ReadTo > 0
		if s.Growing {
			c.growing++
		} else {
			c.sealed++
		}
	}
	in.commits[version] = c
	return c
}

// bequeath makes heirs of the successors of an entry's copies that were written off. One that was only dropped has none.
func (in *inheritance) bequeath(e *Entry) {
	if len(e.writtenOff) == 0 {
		return
	}
	var ends []placement.Version
	if e.IsRange() {
		ends = append(in.ends(e.Ref, e.Version), in.laterEnds(e)...)
	} else {
		ends = in.nameEnds(e.Ref, e.Version)
	}
	holder, held := in.snapshot.Table(e.Table).Lookup(e.Name)
	for _, server := range e.writtenOff {
		in.heirs.add(server, e.Ref, e.ReadTo, e.laterSuccessors()...)
		if held {
			in.heirs.add(server, e.Ref, e.ReadTo, successor{Ref: RefOf(e.Table, &holder), Growing: holder.Growing})
		}
		for _, end := range ends {
			in.note(bequest{server, e.Table, end}, e.LastID(), e.ReadTo)
		}
		if e.IsRange() {
			in.keepName(server, e.Ref, in.anyWide(ends))
			continue
		}
		at := loss{server, e.Table, e.Name}
		in.lost[at] = append(in.lost[at], e)
	}
}

// bequeathReplacements makes heirs of what has replaced a name's segments. Each replacement is noted once, for all the copies before it.
func (in *inheritance) bequeathReplacements(at loss, lost []*Entry) {
	slices.SortFunc(lost, func(a, b *Entry) int { return cmp.Compare(a.Version, b.Version) })
	var before heirs
	var lastWide placement.Version
	rest := lost
	for _, later := range slices.Backward(in.replacementsOf(everyHolder(at.table, at.name)).since(lost[0].Version)) {
		for ; len(rest) > 0 && rest[0].Version <= later.Version; rest = rest[1:] {
			before.add(heirs{Last: rest[0].ID, ReadTo: rest[0].ReadTo})
		}
		for _, end := range later.Ends {
			in.note(bequest{at.server, at.table, end}, before.Last, before.ReadTo)
		}
		if in.anyWide(later.Ends) {
			lastWide = later.Version
		}
	}
	for _, e := range lost {
		in.keepName(at.server, e.Ref, e.Version <= lastWide || in.anyWide(in.nameEnds(e.Ref, e.Version)))
	}
}

func (in *inheritance) anyWide(ends []placement.Version) bool {
	return slices.ContainsFunc(ends, func(end placement.Version) bool { return isWide(in.lineage.of(end)) })
}

// keepName adds to [heirs.Names], in the record that has the copy's heirs in its own table.
func (in *inheritance) keepName(server placement.ServerID, ref Ref, wide bool) {
	at := estate{server: server, from: ref.Table, in: ref.Table}
	if wide {
		at.from = anyTable
	}
	in.heirs.addTo(at, namesakesOf(ref))
}

func (in *inheritance) note(b bequest, last placement.SegmentID, readTo Reach) {
	if isWide(in.lineage.of(b.end)) {
		b.from = anyTable
	}
	h := in.bequests[b]
	h.add(heirs{Last: last, ReadTo: readTo})
	in.bequests[b] = h
}

// isWide reports whether a [condensed] list has over namedTables tables.
func isWide(list []successor) bool {
	for range namedTables {
		list = list[sort.Search(len(list), func(i int) bool { return list[i].Table != list[0].Table }):]
	}
	return len(list) > 0
}

// edits returns what records all that has been bequeathed.
func (in *inheritance) edits() []Edit {
	for at, lost := range in.lost {
		in.bequeathReplacements(at, lost)
	}
	for b, h := range in.bequests {
		in.heirs.add(b.server, Ref{Table: b.from, ID: h.Last}, h.ReadTo, in.lineage.of(b.end)...)
	}
	return in.heirs.Missing(in.snapshot)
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
			in.note(bequest{at.server, at.from, end}, h.Last, h.ReadTo)
		}
	}
}

// traceBrought returns a version's successors, and their descendants. It walks as [Scales.weigh] does.
func (in *inheritance) traceBrought(version placement.Version) []successor {
	all := successorsOf(in.snapshot, version)
	inherit := func(descendants []successor, readTo Reach) {
		for _, s := range descendants {
			all = append(all, s.owing(readTo))
		}
	}
	later := map[placement.Version]Reach{}
	for _, s := range all {
		if in.hasRecurred(s.Ref) {
			inherit(in.broughtInPlaceOf(s.Ref, version+1), s.ReadTo)
			continue
		}
		for _, end := range in.ends(s.Ref, version+1) {
			later[end] = max(later[end], s.ReadTo)
		}
	}
	for end, readTo := range later {
		inherit(in.lineage.of(end), readTo)
	}
	return condensed(all, maxHeirs)
}

// broughtInPlaceOf returns what the versions from since on have put in a segment's place, and its descendants.
func (in *inheritance) broughtInPlaceOf(ref Ref, since placement.Version) []successor {
	r := in.replacementsOf(ref)
	return sumUp(r.since(since), &r.brought, nil, func(e *Entry, later []successor) []successor {
		all := slices.Clone(later)
		for _, end := range e.Ends {
			all = append(all, in.lineage.of(end)...)
		}
		return condensed(all, maxHeirs)
	})
}
