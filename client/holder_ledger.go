package client

import (
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/protocol/holdings"
)

// ledger is what a holder knows of each replica. It does no I/O and reads no clock.
//
//	        order          loaded         release            unload, once due
//	absent ──────▶ loading ──────▶ kept ◀─────────▶ released ────────────────▶ absent
//	                                 ▲      order      │ ▲
//	                                 │       a restore ▼ │ an operator
//	                                 └───────────── orphan
type ledger struct {
	held    map[uint64]bool // True once the server has been told that a version lists it.
	kept    holdings.Digest // Of those held that are neither released nor orphans.
	loading map[uint64]bool // True while the current session wants it.
	// spoiled loads were reported lost while under way, so their success says nothing.
	spoiled map[uint64]bool
	// revised has the latest order for a load that was ordered more than once.
	revised map[uint64]SegmentInfo
	// unloading replicas are no longer held, but the storage is still at work on
	// them. An order for one waits here.
	unloading map[uint64]*SegmentInfo
	// unfinished replicas have had an unload fail, and none succeed since. They may be held, but are never
	// kept. An order for one waits here.
	unfinished map[uint64]*SegmentInfo
	// parting describes the replicas that the store has given up, until an unload of them succeeds. A storage
	// may stop finding one before it deletes anything, and the store must be asked about it all the same.
	parting map[uint64]SegmentInfo
	// leaves has the store's latest for each of unloading.
	leaves map[uint64]leave
	// claimed replicas are orphans that a change has ordered and not yet listed, or that the
	// storage has lost. If the change fails, or the storage finds them, they are orphans again.
	claimed map[uint64]struct{}
	// lost replicas have been reported so, at these times, and not ordered since. They may yet be found.
	lost map[uint64]time.Time
	// growing has the growing replicas among all these, and some that have gone since the last report of progress.
	growing map[uint64]struct{}
	// justGone has those that have gone since the storage was last asked for its progress.
	justGone []uint64
	// fetched replicas were loaded while a forgetful store's first comparison was
	// under way. It ordered them, so they are not something that it has forgotten.
	fetched []uint64
	// committed are the last replicas that it was told of as listed, oldest first.
	committed []uint64
	fates     fates
	// Nothing here is durable but those, the unfinished and the orphans, claimed or not. A restart makes
	// everything else kept, and the store releases again what it does not list.
	released map[uint64]release
	orphans  map[uint64]struct{}
}

// duty is what a load order leaves the holder to do.
type duty uint8

const (
	mustWait  duty = iota // For a load or an unload that is under way.
	mustCheck             // That what is held under the id is the segment ordered.
	mustLoad
	mustPutOff // Until an unfinished unload has succeeded.
)

type release struct {
	due time.Time // When the grace period ends.
	ask time.Time // When next to ask for the unload.
	// aside says that the store has allowed that, and takes the copy for gone. See [ledger.setAside].
	aside bool
}

func newLedger(held iter.Seq[uint64], orphans []uint64) *ledger {
	l := &ledger{
		held: map[uint64]bool{}, loading: map[uint64]bool{}, spoiled: map[uint64]bool{},
		released: map[uint64]release{}, orphans: map[uint64]struct{}{},
		revised: map[uint64]SegmentInfo{}, unloading: map[uint64]*SegmentInfo{}, claimed: map[uint64]struct{}{},
		lost: map[uint64]time.Time{}, growing: map[uint64]struct{}{}, unfinished: map[uint64]*SegmentInfo{},
		parting: map[uint64]SegmentInfo{}, leaves: map[uint64]leave{}, fates: fates{unknown: map[uint64]fate{}, unloaded: map[uint64]uint64{}},
	}
	for id := range held {
		l.keep(id)
	}
	for _, id := range orphans {
		l.claimed[id] = struct{}{} // In case the storage lacks it for now.
		l.orphan(id)
	}
	return l
}

// state returns "" for a replica that is not held.
func (l *ledger) state(id uint64) HoldingState {
	if _, ok := l.held[id]; !ok {
		return ""
	}
	if _, ok := l.released[id]; ok {
		return Released
	}
	if _, ok := l.orphans[id]; ok {
		return Orphan
	}
	return Kept
}

func (l *ledger) keep(id uint64) {
	if l.state(id) != Kept {
		if l.state(id) == "" {
			l.held[id] = false
		}
		l.kept.Add(id)
		delete(l.released, id)
		delete(l.orphans, id)
	}
}

// order takes a load order.
func (l *ledger) order(r SegmentInfo) duty {
	delete(l.lost, r.ID)
	if r.Growing {
		l.growing[r.ID] = struct{}{}
	}
	if _, ok := l.unloading[r.ID]; ok {
		l.unloading[r.ID] = new(r)
		given := l.leaves[r.ID]
		given.last = true
		l.leaves[r.ID] = given
		return mustWait
	}
	if _, ok := l.unfinished[r.ID]; ok {
		l.unfinished[r.ID] = new(r)
		return mustPutOff
	}
	state := l.state(r.ID)
	if state == "" || state == Released {
		l.fates.await(r.ID, state == Released)
	}
	if state != "" {
		if state == Orphan {
			l.claimed[r.ID] = struct{}{}
		}
		l.keep(r.ID)
		return mustCheck
	}
	_, started := l.loading[r.ID]
	l.loading[r.ID] = true
	if started {
		l.revised[r.ID] = r
		return mustWait
	}
	return mustLoad
}

// latest returns the last order for the id of r, which is being loaded.
func (l *ledger) latest(r SegmentInfo) SegmentInfo {
	if revised, ok := l.revised[r.ID]; ok {
		return revised
	}
	return r
}

// start reports whether a load whose turn has come is still wanted.
func (l *ledger) start(id uint64) bool {
	delete(l.spoiled, id)
	wanted := l.loading[id]
	if !wanted {
		delete(l.loading, id)
		delete(l.revised, id)
	}
	return wanted
}

// loaded ends a load, and reports whether to confirm it.
func (l *ledger) loaded(id uint64, due time.Time) bool {
	wanted := l.loading[id]
	delete(l.loading, id)
	delete(l.revised, id)
	l.keep(id)
	if !wanted {
		l.release(id, due)
	}
	return wanted
}

// release starts the grace period, or starts it again.
func (l *ledger) release(id uint64, due time.Time) {
	if _, ok := l.claimed[id]; ok && l.state(id) == Kept {
		l.orphan(id)
		return
	}
	if l.unloading[id] != nil {
		l.unloading[id] = nil
	}
	if _, unfinished := l.unfinished[id]; unfinished {
		l.unfinished[id] = nil
		if l.state(id) == Released { // It has not been confirmed since, so no router has had cause to come back.
			return
		}
	}
	switch l.state(id) {
	case Kept:
		l.kept.Remove(id)
		fallthrough
	case Released:
		l.released[id] = release{due: due, ask: due}
	default:
		if l.loading[id] {
			l.loading[id] = false
		}
	}
}

// disown marks the loads under way as wanted by no one. A new session orders
// again those that it wants, without losing their progress.
func (l *ledger) disown() {
	l.fetched = nil // The next session may be of yet another epoch.
	for id := range l.loading {
		l.loading[id] = false
	}
	for id := range l.unfinished {
		l.unfinished[id] = nil
	}
	for id := range l.unloading {
		l.unloading[id] = nil
	}
}

// extend starts every grace period again. Between sessions the store may have
// unlisted a replica without being able to say so, and an earlier release of it
// may have come from a deposed sequencer, so only this moment is a safe start.
func (l *ledger) extend(due time.Time) {
	for id, r := range l.released {
		if !r.aside || r.due.Before(due) {
			l.released[id] = release{due: due, ask: due}
		}
	}
}

// maxAsked bounds the replicas asked about with one beat. The store reads a server's
// messages in order, so confirmations would wait behind a question about millions.
const maxAsked = 1 << 14

// toAsk returns the replicas to ask about now, and not again before next.
func (l *ledger) toAsk(now, next time.Time) (ids []uint64) {
	for id, r := range l.released {
		if !now.Before(r.ask) {
			l.released[id] = release{due: r.due, ask: next}
			ids = append(ids, id)
		}
		if len(ids) == maxAsked {
			break
		}
	}
	return ids
}

// isDue reports whether an unload may go ahead. It may not if a load order has
// arrived since the question was asked, even if a new release followed.
func (l *ledger) isDue(id uint64, now time.Time) bool {
	r, ok := l.released[id]
	return ok && !now.Before(r.due)
}

func (l *ledger) startUnload(ids []uint64) {
	l.forget(ids)
	for _, id := range ids {
		l.unloading[id] = l.unfinished[id]
		l.fates.unload(id)
	}
}

// endUnload returns the orders that waited for it. The replicas that are left
// are released again.
func (l *ledger) endUnload(ids, left []uint64, due time.Time) (waiting []SegmentInfo) {
	for _, id := range ids {
		if r := l.unloading[id]; r != nil {
			waiting = append(waiting, *r)
		}
		delete(l.unloading, id)
		delete(l.leaves, id)
		if _, unfinished := l.unfinished[id]; !unfinished {
			delete(l.parting, id)
		}
	}
	for _, id := range left {
		l.keep(id)
		l.release(id, due)
	}
	return waiting
}

// lose is [ledger.forget] for replicas that may come back.
func (l *ledger) lose(ids []uint64, now time.Time) (known bool) {
	for _, id := range ids {
		if l.state(id) != "" {
			l.lost[id] = now
		}
	}
	return l.forget(ids)
}

// find takes those of ids that it knows nothing of as released, and returns them.
func (l *ledger) find(ids []uint64, due time.Time) (taken []uint64) {
	for _, id := range ids {
		if !l.knows(id) {
			delete(l.lost, id)
			l.keep(id)
			l.release(id, due)
			taken = append(taken, id)
		}
	}
	return taken
}

// knows reports whether a replica is held, or is being loaded or unloaded.
func (l *ledger) knows(id uint64) bool {
	_, loading := l.loading[id]
	_, unloading := l.unloading[id]
	return l.state(id) != "" || loading || unloading
}

// forget reports whether any of ids was held or being loaded.
func (l *ledger) forget(ids []uint64) (known bool) {
	for _, id := range ids {
		known = known || l.state(id) != ""
		if l.state(id) == Kept {
			l.kept.Remove(id)
		}
		if _, started := l.loading[id]; started {
			l.spoiled[id] = true
			known = true
		}
		if l.state(id) == Orphan {
			l.claimed[id] = struct{}{}
		}
		delete(l.held, id)
		delete(l.released, id)
		delete(l.orphans, id)
	}
	return known
}

// orphan makes an orphan of a replica that is kept.
func (l *ledger) orphan(id uint64) {
	if l.state(id) == Kept {
		l.kept.Remove(id)
		l.orphans[id] = struct{}{}
		delete(l.claimed, id)
	}
}

// adopt takes word that a version lists the replicas.
func (l *ledger) adopt(ids []uint64) {
	for _, id := range ids {
		delete(l.claimed, id)
	}
	l.noteCommitted(ids)
}

// savedCommitted is how many replicas a server still knows to be committed after a restart. A restore asks only about the newest.
const savedCommitted = 4096

func (l *ledger) noteCommitted(ids []uint64) {
	for _, id := range ids {
		if known, held := l.held[id]; held && !known {
			l.held[id] = true
			l.committed = append(l.committed, id)
		}
	}
	l.committed = l.committed[max(len(l.committed)-savedCommitted, 0):]
}

func (l *ledger) orphanReleased() {
	slices.Sort(l.fetched)
	for id := range l.released {
		ordered := l.unfinished[id] != nil // Such a copy stays released, though the store has not forgotten it.
		if _, fetched := slices.BinarySearch(l.fetched, id); !fetched && !ordered {
			l.orphans[id] = struct{}{}
			delete(l.released, id)
		}
	}
	l.fetched = nil
	// The store has not ordered these either, and they may be found.
	for id := range l.lost {
		l.claimed[id] = struct{}{}
	}
	clear(l.lost)
}

// unadopted returns the orphans, claimed or not, in order.
func (l *ledger) unadopted() []uint64 {
	ids := slices.AppendSeq(slices.Collect(maps.Keys(l.orphans)), maps.Keys(l.claimed))
	slices.Sort(ids)
	return ids
}

func (l *ledger) isUnadopted(id uint64) bool {
	_, claimed := l.claimed[id]
	return claimed || l.state(id) == Orphan
}

func (l *ledger) releaseOrphans(due time.Time) {
	for id := range l.orphans {
		l.fates.settle(id)
		l.released[id] = release{due: due, ask: due}
	}
	clear(l.orphans)
	maps.DeleteFunc(l.claimed, func(id uint64, _ struct{}) bool { return l.state(id) == "" })
}

func (l *ledger) list() (kept, spare []uint64) {
	kept = make([]uint64, 0, l.kept.Count)
	for id := range l.held {
		if l.state(id) == Kept {
			kept = append(kept, id)
		} else {
			spare = append(spare, id)
		}
	}
	return kept, spare
}

// spare returns all that the server may have and the store does not want: from the start of its load until an unload has succeeded,
// or it is set aside.
func (l *ledger) spare() []uint64 {
	ids := slices.DeleteFunc(slices.Collect(maps.Keys(l.released)), func(id uint64) bool { return l.released[id].aside })
	ids = slices.AppendSeq(ids, maps.Keys(l.orphans))
	ids = slices.AppendSeq(ids, maps.Keys(l.unloading))
	for id, wanted := range l.loading {
		if !wanted {
			ids = append(ids, id)
		}
	}
	return ids
}
