package ops

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/tidemark/tidemark/internal/store/servers/copies"
	"github.com/tidemark/tidemark/placement"
)

// A server keeps a copy that is no longer listed on it until another is confirmed. The placement
// does not show such copies, and the server's own account has gaps: it may be stopped, have just
// restarted, or have lost its records. So any segment without a confirmed copy may be one.

// checkKept refuses to give up a server that may keep a last copy which is not listed on it. The others
// are as in fleet. It passes over the segments that a change has settled.
func (d *Draft) checkKept(server placement.Server, fleet copies.Fleet, settled func(table, name string) bool) error {
	if server.External {
		return nil
	}
	listed := copies.FleetOf(d.head)
	unconfirmed := func(online, offline []placement.ServerID) bool {
		r := copies.Replicas{Online: online, Offline: offline}
		// One on external servers alone never has a confirmed copy, and would stand in the way for good.
		return !fleet.Confirms(r) && !listed.OnlyClaimed(r)
	}
	for t := range d.head.Tables() {
		for s := range Where(t, unconfirmed) {
			if settled(t.Name(), s.Name) || !lists(&s, server.ID) && d.change.Unmoved.has(s.ID) {
				continue
			}
			lacks := "no running server has confirmed"
			if listed.Confirms(copies.Of(&s)) {
				lacks = "only draining servers have confirmed"
			}
			return fmt.Errorf("server %q may keep the last copy of segment %q in table %q, which %s; give that a replica or drop it first",
				server.Name, s.Name, t.Name(), lacks)
		}
	}
	return nil
}

// CheckUnanswered refuses to drain a server that does not say what it holds, for the given
// reason, while there is a last copy which only that could rule out.
func CheckUnanswered(head *placement.Snapshot, server placement.Server, reason string) error {
	err := checkUnlisted(head, server, func(string, *placement.Segment) bool { return true })
	if err != nil {
		return fmt.Errorf("server %q %s, and %w; try again once it answers", server.Name, reason, err)
	}
	return nil
}

// checkRecorded refuses to drain a server whose record says that it was left with a last copy, whatever it says now.
func checkRecorded(head *placement.Snapshot, server placement.Server) error {
	kept := copies.UnlistedLast.Of(server)
	if len(kept) == 0 {
		return nil
	}
	if err := checkClaimed(head, func(_ string, s *placement.Segment) bool { return kept.Has(s.ID) }); err != nil {
		return fmt.Errorf("server %q %w; give that a replica or drop it first", server.Name, err)
	}
	return nil
}

// checkUnlisted says which copy a server may keep that no replica in the placement accounts for.
// Of the segments on external servers alone, it looks at those that matter.
func checkUnlisted(head *placement.Snapshot, server placement.Server, matters func(table string, s *placement.Segment) bool) error {
	switch copies.OrphansOf(server) {
	case copies.SomeOrphans:
		return errors.New("keeps orphans, which a restored store has forgotten")
	case copies.UnknownOrphans:
		return errors.New("may keep orphans, since it has not accounted for its copies after the store was restored")
	}
	return checkClaimed(head, matters)
}

// checkClaimed names a segment that matters, is on external servers alone, and whose old copies may not be unloaded.
func checkClaimed(head *placement.Snapshot, matters func(table string, s *placement.Segment) bool) error {
	fleet := copies.FleetOf(head)
	doubtful := func(online, offline []placement.ServerID) bool {
		r := copies.Replicas{Online: online, Offline: offline}
		return fleet.OnlyClaimed(r) && !fleet.AllowsUnload(r)
	}
	for t := range head.Tables() {
		for s := range Where(t, doubtful) {
			if matters(t.Name(), &s) {
				return fmt.Errorf("may keep the last copy of segment %q in table %q, which is listed on external servers alone", s.Name, t.Name())
			}
		}
	}
	return nil
}

// checkRetired is [Draft.checkKept] and [checkUnlisted] for a server that the change retires.
func (j judge) checkRetired(o *retireOp) error {
	server, known := j.head.ServerByName(o.name)
	if !known || server.External {
		return nil // It keeps nothing unlisted. One that is not known was declared by the same change.
	}
	fleet := copies.FleetOf(j.head)
	settled := func(table, name string) bool {
		t := j.byName[table]
		if t == nil {
			return false
		}
		s := t.slots[name]
		if s == nil {
			return t.dropped
		}
		return !s.exists || j.after.Confirms(copies.Of(new(j.outcome(s))))
	}
	if err := j.checkKept(server, fleet, settled); err != nil {
		return err
	}
	servers := slices.Collect(j.head.Servers())
	entrusted := map[string]bool{}
	for t := range j.head.Tables() {
		entrusted[t.Name()] = slices.ContainsFunc(servers, func(s placement.Server) bool { return copies.Carries(s, t.Name()) })
	}
	// A server that is retired can never be asked, so a segment that is known to have had only a writer's word must not count.
	err := checkUnlisted(j.head, server, func(table string, s *placement.Segment) bool {
		// A member of an earlier release, leading during an upgrade, only vouches.
		return (!copies.Tracked(server) || entrusted[table] || fleet.Vouched(copies.Of(s))) && !settled(table, s.Name)
	})
	if err != nil {
		return fmt.Errorf("server %q %w", server.Name, err)
	}
	return nil
}

// maxUnmoved bounds an [Unmoved]. To forget a segment only makes a drain wait for it.
const maxUnmoved = 1 << 16

// Unmoved remembers the new segments that were added with no replica online, until their
// servers change. No other server can have a copy of one. So a writer that lists each segment
// before it is loaded does not keep drains waiting for ever. It is safe for concurrent use.
type Unmoved struct {
	mu  sync.Mutex
	ids map[placement.SegmentID]struct{}
}

// Note takes a draft that is about to be committed.
func (u *Unmoved) Note(d *Draft) {
	u.mu.Lock()
	defer u.mu.Unlock()
	for _, s := range d.slots {
		fresh := s.exists && d.isFresh(s.now.ID)
		switch {
		case len(u.ids) > 0 && s.givesUp():
			delete(u.ids, s.before.ID)
		case fresh && !s.existed && len(s.now.Online) == 0 && !d.change.fills():
			if u.ids == nil || len(u.ids) >= maxUnmoved {
				u.ids = map[placement.SegmentID]struct{}{}
			}
			u.ids[s.now.ID] = struct{}{}
		}
	}
}

func (u *Unmoved) has(id placement.SegmentID) bool {
	if u == nil {
		return false
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	_, ok := u.ids[id]
	return ok
}
