package balance

import (
	"maps"
	"slices"

	"github.com/tidemark/tidemark/placement"
)

// This file keeps the counts of replicas in step with the snapshot.

// amount is some segments or replicas.
type amount struct {
	count int
	bytes int64
}

func (a *amount) add(more amount) {
	a.count += more.count
	a.bytes += more.bytes
}

func (a amount) times(n int) amount { return amount{a.count * n, a.bytes * int64(n)} }

// edit is a segment that has been added or changed.
type edit struct {
	table   *table
	segment *placement.Segment
}

// countChanges returns the segments that have changed, and the tables that are new
// or have new rules. Those are counted afresh, and their segments are not in edits.
func (p *Planner) countChanges() (edits []edit, fresh []*table) {
	recounted := map[string]*table{}
	for name, t := range p.tables {
		if now := p.snapshot.Table(name); now != t.now && (now == nil || rulesOf(now) != t.rules || t.outgrownBy(now)) {
			p.countTable(t, -1)
			p.forgetTable(name)
			recounted[name] = t
		}
	}
	for now := range p.snapshot.Tables() {
		t := p.tables[now.Name()]
		if t == nil {
			t = newTable(now, p.dates.safe)
			p.tables[now.Name()] = t
			p.countTable(t, +1)
			fresh = append(fresh, t)
			if was := recounted[now.Name()]; was != nil && t.Replicas > 0 && !t.Everywhere {
				t.keepWarm(was)
			}
		} else if t.now != now {
			edits = p.countEdits(t, now, edits)
		}
		edits = p.age(t, edits)
	}
	for _, was := range recounted {
		was.warm = nil
		p.pruneWarm()
	}
	return edits, fresh
}

// keepWarm takes over the heat of the table as it was under other rules.
func (t *table) keepWarm(was *table) {
	t.warm = was.warm
	for _, pt := range t.warm {
		pt.table = t
		pt.cut()
	}
}

// countSegment adds a segment to the counts, and to its stretch if it has one, or takes it off.
func (p *Planner) countSegment(t *table, s *placement.Segment, sign int) {
	t = t.viewOf(s.End)
	p.count(t, t.shardNumber(s.Partition, s.Start, s.Name), listingOf(s), amount{1, t.sizeOf(s)}.times(sign))
	if pt := t.warmOf(s.Partition, s.Growing); pt != nil {
		at := pt.index(placeOf(s))
		pt.count(&pt.stretches[at], listingOf(s), amount{1, t.sizeOf(s)}.times(sign))
		p.edited[stretchRef{pt, at}] = struct{}{}
	}
}

func (p *Planner) countTable(t *table, sign int) {
	for r := range t.runs(placement.Filter{}) {
		p.count(r.table, r.shard, r.listing, t.amountOf(r).times(sign))
	}
}

func (p *Planner) forgetTable(name string) {
	delete(p.tables, name)
	p.worklist.forgetTable(name)
	maps.DeleteFunc(p.shifts, func(r ref, _ shift) bool { return r.table == name })
	maps.DeleteFunc(p.orders, func(r ref, _ order) bool { return r.table == name })
	maps.DeleteFunc(p.strikes, func(r ref, _ int) bool { return r.table == name })
}

func (p *Planner) countEdits(t *table, now *placement.Table, edits []edit) []edit {
	for before, after := range now.ChangesSince(t.now) {
		p.churn++
		// Adding comes first, so that a shard of one segment does not vanish in between.
		if after != nil {
			p.countSegment(t, after, +1)
			p.noteWrite(t.viewOf(after.End), before, after)
			edits = append(edits, edit{t, after})
		}
		if before == nil {
			continue
		}
		p.countSegment(t, before, -1)
		r := ref{now.Name(), before.Name}
		p.worklist.forget(r)
		delete(p.strikes, r)
		t.forgetMove(before.Name, after)
		if after == nil {
			delete(p.shifts, r)
		} else {
			p.noteEdit(t.viewOf(after.End), before, after)
		}
	}
	t.now = now
	return edits
}

// noteEdit draws conclusions from how a segment's replicas have changed.
func (p *Planner) noteEdit(t *table, before, after *placement.Segment) {
	was, is := listingOf(before), listingOf(after)
	for _, id := range is.online {
		if was.awaits(id) { // Its loads are moving.
			p.fleet.servers[id].pace++
			p.fleet.servers[id].stalled = 0
			p.fleet.servers[id].suspectLeft = 0
		}
	}
	// Another balancer may have chosen other servers for the shard. Each would undo
	// the other's work for ever, unless both chose again from what is there now.
	if sh := t.shards[t.shardNumber(after.Partition, after.Start, after.Name)]; sh != nil {
		added, removed := without(is.all(), was.all()), without(was.all(), is.all())
		if len(without(added, sh.target)) > 0 || len(without(removed, sh.target)) < len(removed) {
			p.surprises++
		}
	}
}

// count adds segments that are listed alike to the counts, or takes them off.
func (p *Planner) count(t *table, number int32, l listing, segments amount) {
	sh, n := p.resizeShard(t, number, segments), segments.count
	p.replicas.add(segments.times(len(l.online) + len(l.offline)))
	for _, ids := range [...][]serverID{l.online, l.offline} {
		for _, id := range ids {
			s := &p.fleet.servers[id]
			s.listed.add(segments)
			if sh == nil {
				s.weight += segments.bytes
			} else {
				addTo(sh.listed, id, n)
			}
			if sh != nil && slices.Contains(l.online, id) {
				addTo(sh.online, id, n)
			}
			if t.Replicas == 0 {
				continue
			}
			s.managed += n
			s.shared += n * ifSo(t.Everywhere)
			if sh == nil && !t.Everywhere {
				s.single += segments.bytes
			}
			if listed := len(l.online) + len(l.offline); sh == nil && listed > t.Replicas {
				s.spare += segments.bytes
				s.extra += segments.bytes * int64(listed-t.Replicas) / int64(listed)
			}
			addTo(t.replicasOn, id, n)
			if l.awaits(id) {
				s.loading += n
			}
		}
	}
}

// addTo keeps a map of counts free of zeros.
func addTo(counts map[serverID]int, id serverID, n int) {
	counts[id] += n
	if counts[id] == 0 {
		delete(counts, id)
	}
}
