package roster

import (
	"slices"

	"github.com/tidemark/tidemark/internal/store/idset"
	"github.com/tidemark/tidemark/internal/store/servers/ledger"
	"github.com/tidemark/tidemark/placement"
)

// Some copies no version has recorded: orphans, those from before the upgrade, and those on an old disk.
// They are entered as their servers name them. A server has an account once the ledger has all that it keeps.

// maxOrphans bounds the orphans of one server that are recorded, since an old backup can make
// millions. A server with more has no account until they are listed or released.
const maxOrphans = 64

// statement is what a server has said in its session, and what one revision has found of it in the ledger.
type statement struct {
	server      *server
	session     *session
	id          placement.ServerID
	incarnation string
	run         ledger.Run     // On record, if it is the session's.
	inventory   *inventory     // Nil unless it has given one that is still of use.
	kept        []ledger.Entry // That it may not unload, and that the ledger did not name.
	orphans     []ledger.Entry // Some of those that it has named.
	// count is of its orphans, and counted says that it knows of no others.
	count   int
	counted bool
	doubts  *doubts

	leaving   bool                         // It has an entry.
	sawAll    bool                         // Its run is on record, and began before each of them.
	explained idset.Set                    // The ids in its inventory that have one.
	recorded  map[placement.SegmentID]bool // Its orphans that have one.
	findings  findings                     // Of its doubts.
}

// noteKept takes a copy that may not be unloaded.
func (ses *session) noteKept(q *question) {
	// A range speaks for a copy's successors, but not for what has its name.
	if q.named || q.wanted || ses.server.pinOf(q.ID) != nil || q.weakest.Table != q.Table || q.weakest.Name != q.Name {
		return
	}
	if ses.kept == nil {
		ses.kept = map[placement.SegmentID]ledger.Entry{}
	}
	q.entry.Growing = q.Growing
	ses.kept[q.ID] = q.entry
}

// readRun needs no lock, and so is apart from [session.statement].
func (st *statement) readRun(snapshot *placement.Snapshot) {
	if run := ledger.RunOf(snapshot, st.id); run.Incarnation == st.incarnation {
		st.run = run
		st.sawAll = true
	}
}

func (ses *session) statement() *statement {
	st := &statement{server: ses.server, session: ses, id: ses.server.record.ID, inventory: ses.inventory, explained: idset.Set{}, recorded: map[placement.SegmentID]bool{}}
	st.incarnation = ses.link.peer.Incarnation
	st.doubts = ses.doubts
	// A server learns which copies are orphans only as it is told that it is verified.
	st.counted = ses.link.verifiedIn.Load() == ses.term
	st.count = max(int(ses.link.orphans.Load()), len(ses.orphans.byID)) // Those that a change has ordered are not in its beats.
	for id, o := range ses.orphans.byID {
		if len(st.orphans) == maxOrphans {
			break
		}
		only := []placement.ServerID{st.id}
		st.orphans = append(st.orphans, ledger.Entry{Ref: ledger.Ref{Table: o.table, Name: o.name, ID: id}, Servers: only, Orphans: only, Growing: ses.orphans.growing.Has(id)})
	}
	for _, e := range ses.kept {
		st.kept = append(st.kept, e)
	}
	ses.kept = nil // If they are not recorded, it asks again.
	return st
}

// read takes one of the server's entries, and reports whether it is known to lack that copy.
func (st *statement) read(e *ledger.Entry, scales *ledger.Scales) (lacks bool) {
	st.leaving = true
	st.sawAll = st.sawAll && st.run.Saw(e)
	if st.counted && st.count == 0 {
		e.SetOrphan(st.id, false) // An operator has released them.
	}
	if st.inventory == nil {
		return false
	}
	spare := within(st.inventory.spare, e.Ref)
	for _, id := range spare {
		st.explained.Add(id)
	}
	// A range also spans ids of other segments and tables, which steady moves would never leave empty.
	its := func(id placement.SegmentID) bool { return !e.IsRange() || !scales.Names(st.id, id) }
	return st.inventory.speaksOf(e) && !slices.ContainsFunc(spare, its) && !slices.ContainsFunc(within(st.inventory.pinned, e.Ref), its)
}

// account returns the facts that bring the ledger up to the statement, once every entry has been read.
func (st *statement) account(snapshot *placement.Snapshot, epoch uint64) (facts []placement.Fact) {
	for _, e := range st.orphans {
		if !st.recorded[e.ID] && len(st.recorded) < maxOrphans {
			st.recorded[e.ID] = true
			st.kept = append(st.kept, e)
		}
	}
	for _, e := range st.kept {
		st.explained.Add(e.ID)
		facts = append(facts, e.Reported(st.id))
	}
	was, accounted := ledger.AccountOf(snapshot, st.id)
	is := ledger.Account{Epoch: epoch, Orphans: len(st.recorded) > 0, InDoubt: was.InDoubt}
	if st.doubts != nil {
		is.InDoubt = st.findings.rest
	}
	unexplained := func(id placement.SegmentID) bool { return !st.explained.Has(id) }
	switch {
	case st.count > len(st.recorded):
		if accounted {
			facts = append(facts, ledger.Doubt(st.id))
		}
	case accounted && was != is, !accounted && st.counted && st.inventory != nil && !slices.ContainsFunc(st.inventory.spare, unexplained):
		facts = append(facts, is.Of(st.id))
	}
	return facts
}

// welcome gives an account to a server that registers with nothing, in a store that has never forgotten anything.
func (a *amendment) welcome(id placement.ServerID, ses *session) {
	if a.epoch == 0 && ses.empty && ses.link.orphans.Load() == 0 {
		a.delta.Facts = append(a.delta.Facts, ledger.Account{}.Of(id))
	}
}

// hasNoOrphans reports whether the store is sure of that. A server that has lost its own record of them relies on it.
func (a *amendment) hasNoOrphans(s placement.Server) bool {
	return ledger.WithoutOrphans(a.head, s.ID)
}
