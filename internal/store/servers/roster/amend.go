package roster

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tidemark/tidemark/internal/backoff"
	"github.com/tidemark/tidemark/internal/protocol/holdings"
	"github.com/tidemark/tidemark/internal/store/servers/labels"
	"github.com/tidemark/tidemark/internal/store/servers/ledger"
	"github.com/tidemark/tidemark/placement"
)

const (
	// amendLimit bounds the replicas in one version, since writers' changes
	// wait behind it.
	amendLimit = 4096
	// gatherNews lets servers that come or go together share one version.
	gatherNews = 20 * time.Millisecond
	// leaveWait bounds the wait for routers to learn that a server is leaving.
	leaveWait = 2 * time.Second
)

// amendment is one version that brings the listing in line with what has been
// observed: servers that came or went, and replicas that they lack or have loaded.
type amendment struct {
	head     *placement.Snapshot
	epoch    uint64
	delta    placement.Delta
	nextID   placement.ServerID
	segments map[string]map[string]*placement.Segment // By table, then name.
	room     int
	cases    []reviewed
}

// reviewed is what an amendment took from one server, to give back if it fails.
type reviewed struct {
	server   *server
	session  *session
	suspects []placement.SegmentID
	up, gone bool
	// registers says that the store had not heard from it before.
	registers bool
	// clear says that its record had no orphans, known or possible.
	clear bool
}

func (r *Roster) amendLoop(ctx context.Context, l *lead, tasks *sync.WaitGroup) {
	for full := false; ; {
		select {
		case <-ctx.Done():
			return
		case <-l.wakeAmend:
		}
		// After a full amendment more is known to wait, so there is nothing to gather.
		if !full && !backoff.Sleep(ctx, gatherNews) {
			return
		}
		a := new(amendment)
		version, err := l.commit(ctx, Writer, func(head *placement.Snapshot) (*placement.Delta, error) {
			return r.amend(l, a, head), nil
		})
		if leavers := r.amended(l, a, err == nil); len(leavers) > 0 {
			tasks.Go(func() { r.dismiss(ctx, version, leavers) })
		}
		if err != nil && !r.retry(ctx, "amending the listing", err) {
			return
		}
		full = a.room == 0
	}
}

func (r *Roster) amend(l *lead, a *amendment, head *placement.Snapshot) *placement.Delta {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.giveBack(l, a) // The sequencer may build twice.
	if r.lead != l { // The term is over.
		return nil
	}
	*a = newAmendment(head)
	a.epoch = l.offer.Epoch
	r.doubtLeavers(l)
	even := r.amendGrowing(l, a)
	for s := range l.unsure {
		// A server that returns must not be marked up with replicas that are online and behind,
		// nor one that leaves marked down before the laggards that will answer for it are online.
		unweighed := s.session != nil && r.listingOf(s).growing > 0 &&
			(!s.record.Heard() && !s.session.leaving && (!s.session.weighed || !even) || s.record.Alive && s.session.leaving && !even)
		if a.review(s, l.cold, unweighed) {
			delete(l.unsure, s)
		} else {
			signal(l.wakeAmend) // The rest goes in the next one.
		}
	}
	r.rejoinStreams(l, a)
	return a.finish()
}

func newAmendment(head *placement.Snapshot) amendment {
	return amendment{head: head, nextID: head.NextServerID(), segments: map[string]map[string]*placement.Segment{}, room: amendLimit}
}

// finish returns the amendment's delta, or nil if it changes nothing.
func (a *amendment) finish() *placement.Delta {
	for table, segments := range a.segments {
		t := placement.TableDelta{Name: table}
		for _, seg := range segments {
			t.Put = append(t.Put, *seg)
		}
		a.delta.Tables = append(a.delta.Tables, t)
	}
	if len(a.delta.Servers)+len(a.delta.Tables)+len(a.delta.Facts) == 0 {
		return nil
	}
	delta := a.delta // A copy, since building again resets the amendment.
	return &delta
}

// review amends the listing of one server, and reports whether it all fitted.
func (a *amendment) review(s *server, cold map[string]bool, unweighed bool) bool {
	was, listed := a.head.ServerByName(s.name)
	is := was
	ses := s.session
	c := reviewed{server: s, session: ses, registers: !listed || was.External}
	if c.registers {
		c.clear = ledger.RollCallOf(a.head) != ledger.SinceRestore
	} else {
		c.clear = a.hasNoOrphans(was)
	}
	if ses != nil {
		c.suspects = a.reviewSuspects(ses, was.ID, listed, cold)
	}
	fitted := ses == nil || len(ses.suspects) == 0
	switch {
	case s.lost:
		// No witness brings back one that is down, since only a comparison shows what it has.
		is.Alive = was.Alive && s.vouched > 0
		is = is.WithUnheard(is.Alive)
	case ses == nil:
		// Between sessions nothing new is known. Only silence makes it dead.
	case unweighed:
		ses.awaitsWeighing = true
	case ses.leaving:
		is.Alive = false
		c.gone = true
	case !listed && a.nextID > placement.MaxServerID:
		// No id is left for it, and every other server's news shares this delta.
	case ses.audit == nil && fitted:
		// Only now is nothing that it lacks listed online.
		peer := ses.link.peer
		c.up = true
		is.Name = s.name
		is.Address = peer.Address
		is.Alive = true
		is.External = false
		is.Attrs = labels.Giving(was.WithUnheard(false).Attrs, peer.Attrs)
		if !listed {
			is.ID = a.nextID
			a.nextID++
		}
	}
	a.recordAbsent(s)
	if c.up {
		a.recordRun(is.ID, ses)
		a.recordEngine(ses.link.peer)
	}
	if c.up && c.registers {
		a.welcome(is.ID, ses)
	}
	if is.Alive != was.Alive || is.Address != was.Address || is.External != was.External || !maps.Equal(is.Attrs, was.Attrs) {
		a.delta.Servers = append(a.delta.Servers, is)
	}
	a.cases = append(a.cases, c)
	return fitted
}

// reviewSuspects takes as many of a session's suspects as there is room for, in
// order, and returns those that were still under repair.
func (a *amendment) reviewSuspects(ses *session, server placement.ServerID, listed bool, cold map[string]bool) (taken []placement.SegmentID) {
	for len(ses.suspects) > 0 && a.room > 0 {
		id := ses.suspects[0]
		if rep := ses.repairs[id]; rep != nil && listed {
			// A look-up by name would build the table's index while every change waits.
			if cold[rep.table] {
				break
			}
			taken = append(taken, id)
			a.room--
			a.reviewReplica(ses, server, id)
		}
		ses.suspects = ses.suspects[1:]
	}
	return taken
}

func (a *amendment) reviewReplica(ses *session, server placement.ServerID, id placement.SegmentID) {
	rep := ses.repairs[id]
	seg, table := a.segment(rep.table, rep.name, id)
	if rep.confirmed && !holdings.Agree(rep.digest, seg.DataDigest) {
		// Another replica set the digest after this one was ordered.
		rep.confirmed = false
		rep.lacking = true
		ses.noteProblem(id, holdings.OtherData)
	}
	switch standing := standingOf(seg, server); {
	case standing == online && rep.confirmed && seg.DataDigest == 0 && rep.digest != 0 && !seg.Growing:
		// The first digest of a segment becomes the one that all must have.
		seg.DataDigest = rep.digest
	case standing == awaited && rep.confirmed && !seg.Growing: // See amendGrowing for the others.
		seg.DataDigest = cmp.Or(seg.DataDigest, rep.digest)
		seg.Offline, seg.Online = transfer(server, seg.Offline, seg.Online)
	case standing == online && rep.lacking && !rep.confirmed:
		// Routers must not ask for it while it loads.
		seg.Online, seg.Offline = transfer(server, seg.Online, seg.Offline)
		rep.awaited = true
	default:
		return
	}
	a.put(table, seg)
}

// segment is [locate], with what the amendment has done to the segment so far.
func (a *amendment) segment(table, name string, id placement.SegmentID) (_ *placement.Segment, in string) {
	found, in := locate(a.head, table, name, id)
	if seg := a.segments[in][name]; seg != nil && seg.ID == id {
		return seg, in
	}
	return &found, in
}

func (a *amendment) put(table string, seg *placement.Segment) {
	if a.segments[table] == nil {
		a.segments[table] = map[string]*placement.Segment{}
	}
	a.segments[table][seg.Name] = seg
}

// transfer moves id between two sorted lists, which may be shared with a snapshot.
func transfer(id placement.ServerID, from, to []placement.ServerID) (_, _ []placement.ServerID) {
	at, _ := slices.BinarySearch(to, id)
	from = slices.DeleteFunc(slices.Clone(from), func(other placement.ServerID) bool { return other == id })
	return from, slices.Insert(slices.Clone(to), at, id)
}

// amended tells servers what a commit settled, and returns those that are leaving.
func (r *Roster) amended(l *lead, a *amendment, committed bool) (leavers []*link) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !committed {
		r.giveBack(l, a)
		signal(l.wakeAmend)
	}
	for _, c := range a.cases {
		ses := c.session
		// What was settled for one session says nothing of the next.
		if ses == nil || ses != c.server.session {
			continue
		}
		for _, id := range c.suspects {
			ses.finishRepair(r.snapshot, id)
		}
		r.settleAbsent(l, ses)
		if c.up && !ses.verified {
			ses.verified = true
			verified := holdings.Message{Kind: holdings.Verified}
			if c.clear {
				verified.Text = holdings.NoOrphans
			}
			if c.registers {
				verified.Version = r.snapshot.Version()
			}
			ses.beginAwaiting(r.snapshot)
			ses.link.Send(verified)
			if !ledger.WithoutOrphans(r.snapshot, c.server.record.ID) {
				r.askInventory(c.server)
			}
		}
		if c.gone && !ses.left {
			ses.left = true
			leavers = append(leavers, ses.link)
		}
	}
	return leavers
}

// finishRepair forgets a confirmed replica whose listing needed no amendment.
// The others were forgotten as their amendment was applied.
func (ses *session) finishRepair(snapshot *placement.Snapshot, id placement.SegmentID) {
	if rep := ses.repairs[id]; rep != nil && rep.confirmed {
		if seg := find(snapshot, rep.table, rep.name, id); standingOf(&seg, ses.server.record.ID) != awaited {
			ses.endRepair(id)
		}
	}
}

func (r *Roster) giveBack(l *lead, a *amendment) {
	for _, c := range a.cases {
		if c.session != nil {
			c.session.suspects = append(c.session.suspects, c.suspects...)
		}
		l.review(c.server)
	}
	a.cases = nil
}

// dismiss lets servers go once routers have the version that marks them down.
func (r *Roster) dismiss(ctx context.Context, version placement.Version, leavers []*link) {
	ctx, cancel := context.WithTimeout(ctx, leaveWait)
	defer cancel()
	if err := r.cfg.WaitFollowers(ctx, version); err != nil {
		r.cfg.Logger.Info("servers leave before every router has heard of it", "servers", len(leavers), "cause", err)
	}
	for _, l := range leavers {
		l.Send(holdings.Message{Kind: holdings.Left})
	}
}
