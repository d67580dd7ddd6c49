package roster

import (
	"slices"

	"github.com/tidemark/tidemark/internal/protocol/holdings"
	"github.com/tidemark/tidemark/placement"
)

// listing summarises the replicas that a snapshot lists on one server.
type listing struct {
	digest  holdings.Digest // Of every one, whatever its state.
	awaited int
	growing int
}

// standing is how a snapshot lists one replica.
type standing uint8

const (
	unlisted standing = iota
	online
	awaited  // Offline until the server reports it.
	disabled // Offline on a writer's word, whatever the server reports.
)

func standingOf(seg *placement.Segment, id placement.ServerID) standing {
	switch {
	case slices.Contains(seg.Online, id):
		return online
	case slices.Contains(seg.Disabled, id):
		return disabled
	case slices.Contains(seg.Offline, id):
		return awaited
	}
	return unlisted
}

func (l *listing) move(id placement.SegmentID, from, to standing) {
	if from == unlisted {
		l.digest.Add(id)
	}
	if to == unlisted {
		l.digest.Remove(id)
	}
	if from == awaited {
		l.awaited--
	}
	if to == awaited {
		l.awaited++
	}
}

// slot returns the element at id, growing the slice to reach it.
func slot[T any](list *[]T, id placement.ServerID) *T {
	if short := int(id) + 1 - len(*list); short > 0 {
		*list = append(*list, make([]T, short)...)
	}
	return &(*list)[id]
}

func (r *Roster) listingOf(s *server) listing {
	if !s.listed {
		return listing{}
	}
	return *slot(&r.listings, s.record.ID)
}

// Reset starts again from a snapshot that was not reached through
// [Roster.Applied]. It reads every replica once.
func (r *Roster) Reset(snapshot *placement.Snapshot) {
	var listings []listing
	growing := map[placement.SegmentID]*growth{}
	scan(snapshot, func(run *replicaRun) {
		l := slot(&listings, run.server)
		for _, id := range run.ids {
			l.move(id, unlisted, run.standing)
		}
		for i := 0; i < len(run.ids) && run.table.HasGrowing(); i++ {
			if run.batch.Growing(run.first + i) {
				l.moveGrowing(growing, run.server, placement.TableOf(run.table.Name()), new(run.segment(i)), run.standing)
			}
		}
	})
	r.mu.Lock()
	defer r.mu.Unlock()
	r.snapshot = snapshot
	r.finder = nil
	r.listings = listings
	r.growing = growing
	clear(r.sweeps)
	r.byID = nil
	// A session has missed the versions in between, so each server starts another.
	for _, s := range r.servers {
		s.listed = false
		r.retract(s)
		if s.session != nil {
			r.hangUp(s)
		}
	}
	for record := range snapshot.Servers() {
		r.bind(record)
	}
	r.dismissStubs()
}

func (r *Roster) bind(record placement.Server) {
	s := r.named(record.Name)
	s.listed = true
	s.record = record
	*slot(&r.byID, record.ID) = s
	r.dismissTwin(s)
	r.reconsider(s)
}

// tableChanged looks nothing up by name, so applying never waits for an index. For a
// staged table, it skips what the table itself had or has, which is counted there.
func (r *Roster) tableChanged(before *placement.Table, t *placement.TableDelta, had, has *placement.Table) {
	table := placement.TableOf(t.Name)
	var none placement.Segment
	puts, unindexed := map[string]int{}, t.Put // An import overwrites nothing, and fills no map.
	paired := make([]bool, len(t.Put))
	for old := range t.Overwritten(before) {
		if had.Has(&old) {
			continue
		}
		for i := range unindexed {
			puts[unindexed[i].Name] = i
		}
		unindexed = nil
		// Under another id the name is another segment: the old one goes, and the new is added below.
		now := &none
		if i, ok := puts[old.Name]; ok && t.Put[i].ID == old.ID && !has.Has(&t.Put[i]) {
			now = &t.Put[i]
			paired[i] = true
		}
		r.segmentChanged(table, &old, now)
		if now == &none {
			r.lead.noteReleased(table, &old)
			r.lead.noteEnded(t.Name, &old)
		} else if old.URI != now.URI || old.DataDigest != now.DataDigest {
			r.describedAnew(table, &old, now)
		}
	}
	for i := range t.Put {
		if !paired[i] && !has.Has(&t.Put[i]) {
			r.segmentChanged(table, &none, &t.Put[i])
		}
	}
}

// segmentChanged takes two forms of one segment, either of which may be empty.
func (r *Roster) segmentChanged(table string, old, now *placement.Segment) {
	if now.Growing && r.growing[now.ID] != nil {
		r.growing[now.ID].partition = now.Partition // A put can change it and leave every replica as it is.
		r.growing[now.ID].firstRow = now.DataDigest
	}
	for _, servers := range [...][]placement.ServerID{old.Online, old.Offline} {
		for _, id := range servers {
			if from, to := standingOf(old, id), standingOf(now, id); to == unlisted {
				r.replicaChanged(id, table, old, from, to)
			}
		}
	}
	for _, servers := range [...][]placement.ServerID{now.Online, now.Offline} {
		for _, id := range servers {
			if from, to := standingOf(old, id), standingOf(now, id); from != to {
				r.replicaChanged(id, table, now, from, to)
			}
		}
	}
}

func (r *Roster) replicaChanged(id placement.ServerID, table string, seg *placement.Segment, from, to standing) {
	slot(&r.listings, id).move(seg.ID, from, to)
	if seg.Growing {
		r.listings[id].moveGrowing(r.growing, id, table, seg, to)
	}
	if from == unlisted {
		r.noteListed(id, seg.ID)
	}
	s := r.numbered(id)
	if s == nil {
		return
	}
	p := s.pinOf(seg.ID)
	if p != nil {
		p.listed = to != unlisted
	}
	if s.session != nil {
		r.follow(s.session, table, seg, to, p)
	} else if r.lead != nil && r.lead.ctx.Err() == nil {
		s.noteUnordered(seg.ID, from, to)
	}
}
