package roster

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tidemark/tidemark/internal/backoff"
	"github.com/tidemark/tidemark/internal/store/servers/ledger"
	"github.com/tidemark/tidemark/placement"
)

// The sequencer enters copies in the ledger. This file takes them off, by what servers report.

const (
	reviseEvery = time.Second
	// reviseRest is how many times as long as a revision took the next one waits, since each reads the whole ledger.
	reviseRest = 4
	// restsAGrace is how many of the longest rests make a grace period, while entries are ending.
	restsAGrace = 30
)

func (r *Roster) ledgerLoop(ctx context.Context, l *lead) {
	for rest := gatherNews; backoff.Sleep(ctx, rest); {
		select {
		case <-ctx.Done():
			return
		case <-l.wakeLedger:
		case <-time.After(reviseEvery):
		}
		began := time.Now()
		edits := r.revise(l)
		rest = restAfter(time.Since(began), len(edits) > 0 || r.awaitsUnloads(l), r.cfg.Grace)
		if err := l.commitEdits(ctx, edits); err != nil {
			r.retry(ctx, "revising the ledger of copies", err)
		}
	}
}

// awaitsUnloads reports whether some unload has been allowed whose entry is still on record. A revision
// may find nothing to end only because the servers' answers are from before those unloads.
func (r *Roster) awaitsUnloads(l *lead) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return len(l.freed) > 0
}

// restAfter returns how long the next revision waits. Entries pile up meanwhile, and make that one longer.
// So a rest that grew with them would feed on itself, and it is short while there are any to end.
func restAfter(took time.Duration, ending bool, grace time.Duration) time.Duration {
	rest := reviseRest * took
	if ending {
		rest = min(rest, grace/restsAGrace)
	}
	return max(gatherNews, rest)
}

// commitEdits takes as many versions as the edits need.
func (l *lead) commitEdits(ctx context.Context, edits []ledger.Edit) error {
	for some := range slices.Chunk(edits, amendLimit) {
		_, err := l.commit(ctx, Writer, func(head *placement.Snapshot) (*placement.Delta, error) {
			delta := new(placement.Delta)
			for _, edit := range some {
				delta.Facts = append(delta.Facts, edit(head))
			}
			return delta, nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// revision is one pass over the ledger. It holds the roster's lock for one entry at a time.
type revision struct {
	*Roster
	lead       *lead
	snapshot   *placement.Snapshot
	scales     *ledger.Scales
	statements map[placement.ServerID]*statement // Of the servers that are verified.
	met        map[replica]bool
	// aged is a version that is a grace period old, so no new lease can keep what it or an earlier one unlisted.
	aged placement.Version
}

func (r *Roster) revise(l *lead) []ledger.Edit {
	v := r.beginRevision(l)
	if v == nil {
		return nil
	}
	for _, st := range v.statements {
		st.readRun(v.snapshot)
	}
	edits := ledger.Revise(v.snapshot, v.judge)
	for _, st := range v.statements {
		if st.run == (ledger.Run{}) { // It was verified before the upgrade finished.
			edits = append(edits, ledger.BeginRun(st.id, st.incarnation))
		}
		if st.doubts != nil {
			st.findings = v.weighDoubts(st.id, st.doubts)
		}
		for _, f := range st.account(v.snapshot, l.offer.Epoch) {
			edits = append(edits, ledger.Fixed(f))
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	maps.DeleteFunc(l.silentSince, func(key replica, _ int64) bool { return !v.met[key] })
	maps.DeleteFunc(l.committedAt, func(key replica, _ int64) bool { return !v.met[key] })
	maps.DeleteFunc(l.freed, func(key replica, given leave) bool { return !v.met[key] && given.version <= v.snapshot.Version() })
	for id, st := range v.statements {
		if st.session == st.server.session {
			st.findings.send(st.session.link)
		}
		st.session.sawAll = st.sawAll
		if st.sawAll {
			st.session.tallies = nil
		}
		if st.leaving || !ledger.Accounted(v.snapshot, id) {
			r.askInventory(st.server)
		} else {
			st.session.inventory = nil // It would keep an old snapshot in memory.
		}
	}
	return edits
}

func (r *Roster) beginRevision(l *lead) *revision {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.lead != l {
		return nil
	}
	v := &revision{r, l, r.snapshot, ledger.NewScales(r.snapshot, r.evidenceOfMany(anyServer)), map[placement.ServerID]*statement{}, map[replica]bool{}, l.heads.meet(r.snapshot.Version(), r.cfg.Grace)}
	for _, s := range r.byID {
		if s != nil && s.session != nil && s.session.verified {
			v.statements[s.record.ID] = s.session.statement()
		}
	}
	return v
}

// judge ends a copy's record once its server lacks it and its successors are confirmed. Neither is
// enough alone: a successor may be wiped while the copy is still there, and an empty disk may be a volume that is away.
func (v *revision) judge(e *ledger.Entry) {
	e.Leasable = e.Version > v.aged
	weakest := sync.OnceValue(func() ledger.Verdict { return v.scales.Weakest(*e) })
	for _, id := range e.Servers {
		if _, exists := v.snapshot.Server(id); !exists {
			e.Remove(id)
			continue
		}
		v.met[replica{id, e.ID}] = true
		st := v.statements[id]
		lacks := st != nil && st.read(e, v.scales)
		unloaded := lacks && v.unloaded(e, st)
		if e.Growing && (st != nil || e.MayBeAhead(id) || e.ReadTo == 0) { // A dead server's may be many, and stay passed.
			v.judgeGrowing(e, id, lacks, weakest())
		}
		switch ends := lacks && (v.lists(e, id) || !e.IsOrphan(id) && !e.MayBeAhead(id) && weakest().Safe() && !v.setsGoal(e, st, weakest())); {
		case ends && unloaded:
			e.Remove(id)
		case ends:
			e.WriteOff(id)
		}
		if st != nil && e.IsOrphan(id) {
			st.recorded[e.ID] = true
		}
	}
}

// unloaded reports whether a copy that its server lacks is gone for good. Within one run only an unload takes a copy away.
// One from an earlier run counts if this term allowed its unload in this run. For a range, it must have allowed them all.
func (v *revision) unloaded(e *ledger.Entry, st *statement) bool {
	if st.run.Saw(e) { // That is nearly every entry, and needs no lock.
		return true
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	if e.IsRange() {
		return st.session.wasAllowedAll(e)
	}
	return v.lead.allowed(e, st.id, st.incarnation)
}

// setsGoal reports whether the stream's next commit needs the entry, to learn how far a copy that was never unloaded may have read.
func (v *revision) setsGoal(e *ledger.Entry, st *statement, weakest ledger.Verdict) bool {
	if !e.Growing || !weakest.NameGrows || st.run.Saw(e) && ledger.Mislaid(v.snapshot, st.id, e.Ref) == 0 {
		return false
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	return !v.hasFreed(e, st.id)
}

// lists reports whether the copy is listed again. A large switch does that without naming it.
func (v *revision) lists(e *ledger.Entry, server placement.ServerID) bool {
	seg, listed := e.In(v.snapshot)
	return listed && standingOf(&seg, server) != unlisted
}

// judgeGrowing records that successors have caught up with a copy whose server no longer reports it.
// It may have read on until that was noticed, so that is how far they must be.
func (v *revision) judgeGrowing(e *ledger.Entry, id placement.ServerID, lacks bool, weakest ledger.Verdict) {
	v.mu.Lock()
	defer v.mu.Unlock()
	s, key := v.numbered(id), replica{id, e.ID}
	switch {
	case v.hasFreed(e, id):
		e.SetPassed(id, true)
	case s != nil && s.running() && !lacks:
		delete(v.lead.silentSince, key)
		if _, reported := s.progress[e.ID]; reported && weakest.NameGrows {
			e.SetPassed(id, false)
		} else if reported {
			v.judgeCommitted(e, s, weakest.Reach)
		}
	case e.MayBeAhead(id):
		since := cmp.Or(v.lead.silentSince[key], v.Date().UnixMilli())
		v.lead.silentSince[key] = since
		if weakest.Reach >= since {
			e.SetPassed(id, true)
			e.ReadTo = max(e.ReadTo, since)
		}
	case e.ReadTo == 0: // It was passed at a commit, and owes no rows from after that.
		e.ReadTo = cmp.Or(v.lead.committedAt[key], v.Date().UnixMilli())
	}
}

// judgeCommitted holds the successors to where a copy was when this term first met it, since they may lose what they have read.
// The copy reads on, and servers report at different moments, so the verdict waits for the next revision.
func (v *revision) judgeCommitted(e *ledger.Entry, s *server, reach ledger.Reach) {
	key := replica{s.record.ID, e.ID}
	if bar := v.lead.committedAt[key]; bar == 0 {
		v.lead.committedAt[key] = v.Date().UnixMilli()
		if s.knowsProgress(e.ID, progressLife) {
			v.lead.committedAt[key] = s.progress[e.ID]
		}
	} else if reach != ledger.Nowhere {
		e.SetPassed(s.record.ID, reach >= bar)
	}
}

// noteAllowed keeps a copy from being written off, and a growing one as up to date, just because it is gone.
func (l *lead) noteAllowed(ses *session, q *question, version placement.Version) {
	if q.named || q.entry.Growing {
		l.freed[replica{ses.server.record.ID, q.ID}] = leave{version, ses.link.peer.Incarnation}
	}
}

// leave says at which version, and in which run of its server, a copy's unload was allowed.
type leave struct {
	version     placement.Version
	incarnation string
}

// allowed reports whether this term has allowed the unload of a copy, in one run of its server. It may never have been done.
func (l *lead) allowed(e *ledger.Entry, server placement.ServerID, incarnation string) bool {
	given := l.freed[replica{server, e.ID}]
	return given.version >= e.Version && given.incarnation == incarnation
}

// hasFreed reports whether a growing copy has been unloaded: that was allowed, and the same run has since stopped reporting it.
func (r *Roster) hasFreed(e *ledger.Entry, server placement.ServerID) bool {
	s := r.numbered(server)
	if r.lead == nil || s == nil || !r.lead.allowed(e, server, s.incarnation) {
		return false
	}
	_, keeps := s.progress[e.ID]
	return s.reported() && !keeps
}
