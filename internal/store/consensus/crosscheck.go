package consensus

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver/api/snap"
	"go.etcd.io/raft/v3"

	"github.com/tidemark/tidemark/internal/netx/httpx"
	"github.com/tidemark/tidemark/internal/store/log/changelog"
)

// This file notices that a member's database has parted from the others'.
//
// Raft's log has checksums, and the database that it is applied to has none. Each member judges a
// write's conditions by its own database, so after one flipped bit it may skip every append while
// raft counts it as up to date. So members keep checking what sound databases guarantee: another's
// quorum read lies between two of one's own. trust.go judges the findings. A member that is not
// trusted takes no calls and sends nobody its database, and one that has forked is filled afresh.

const (
	stampPath = "/tidemark/v1/stamp"

	crossCheckEvery = 500 * time.Millisecond
)

var errForked = errors.New("this member's database has parted from the store's")

type stampReply struct {
	changelog.Stamp
	Backed bool `json:"backed,omitempty"` // See [findings.backed].
}

func (m *Member) serveStamp(w http.ResponseWriter, r *http.Request) {
	stamp, err := changelog.Open(m.unguarded.client(), m.cfg.Identity).Stamp(r.Context())
	if err != nil {
		httpx.Error(w, http.StatusServiceUnavailable, err)
		return
	}
	e := m.running()
	httpx.JSON(w, http.StatusOK, stampReply{stamp, e != nil && e.backed.Load()})
}

// crossCheck keeps the engine's trust up to date until it stops, or the database is found to have forked.
// It calls caughtUp before any finding can let the member take calls.
func (m *Member) crossCheck(e *engine, caughtUp func()) error {
	defer m.setTrouble(diverged, "")
	var asking sync.WaitGroup
	defer asking.Wait()
	ctx, cancel := context.WithCancel(e.ctx)
	defer cancel()

	type outcome struct {
		name  string
		found finding
		err   error
	}
	outcomes, known := make(chan outcome), newFindings()
	busy, asked := map[string]bool{}, map[string]time.Time{}
	for {
		peers := peerURLs(m.directory())
		delete(peers, m.cfg.Name)
		for name := range busy {
			if time.Since(asked[name]) > surveyTimeout { // Its last word is too old to outvote anybody.
				known.note(name, unanswered)
			}
		}
		others := slices.Collect(maps.Keys(peers))
		verdict := known.judge(others)
		e.backed.Store(known.backed(others))
		if err := m.setTrust(e, verdict, slices.Sorted(maps.Keys(known.against))); err != nil {
			return err
		}
		every := crossCheckEvery
		if verdict != trusted {
			every = tendEvery
		}
		for name, url := range peers {
			if busy[name] || time.Since(asked[name]) < every {
				continue
			}
			busy[name], asked[name] = true, time.Now()
			asking.Go(func() {
				found, err := m.compareWith(ctx, e, name, url)
				if found == differs || found == outvotes { // A fork lasts, and much hangs on this.
					found, err = m.compareWith(ctx, e, name, url)
				}
				select {
				case outcomes <- outcome{name, found, err}:
				case <-ctx.Done():
				}
			})
		}
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(every):
		case o := <-outcomes:
			if errors.Is(o.err, errForked) {
				return o.err
			}
			if verdict == unchecked && errors.Is(o.err, errNoSuchCall) { // It never will be checked, and so never serves.
				m.explain(o.name + " runs a release from before the last: upgrade the cluster to the last release first, or stop every node and start them all on this build")
			}
			if o.found != unanswered { // That took a quorum read.
				caughtUp()
			}
			delete(busy, o.name)
			known.note(o.name, o.found)
		}
	}
}

// setTrust acts on a verdict. The named members differ from this one.
func (m *Member) setTrust(e *engine, verdict trust, against []string) error {
	e.trust.Store(int32(verdict))
	m.proxy.bar(verdict != trusted)
	if verdict == forked {
		return fmt.Errorf("%w: it differs from those of %s", errForked, strings.Join(against, ", "))
	}
	var why string
	if verdict == disputed {
		why = fmt.Sprintf("this member's database differs from that of %s, so one of them is damaged. Start the other members, and they will show which", strings.Join(against, ", "))
	}
	m.setTrouble(diverged, why)
	return nil
}

func (m *Member) compareWith(ctx context.Context, e *engine, name, url string) (finding, error) {
	ctx, cancel := context.WithTimeout(ctx, 3*slowestCall)
	defer cancel()
	log, applied := changelog.Open(m.unguarded.client(), m.cfg.Identity), e.database.ConsistentIndex()
	before, err := log.LocalStamp(ctx)
	if err != nil {
		return unanswered, err
	}
	var theirs stampReply
	if err := call(ctx, m.clientOf(name), url+stampPath, nil, &theirs); err != nil {
		return unanswered, err
	}
	after, err := log.Stamp(ctx)
	if err != nil {
		return unanswered, err
	}
	// Raft has no status once it has stopped.
	switch commit := e.raft.Status().GetCommit(); {
	case commit > 0 && applied > commit: // It is like the others for now, but will skip the entries in between.
		return unanswered, fmt.Errorf("%w: it claims to have applied %d entries, and only %d are committed", errForked, applied, commit)
	case theirs.Cluster != after.Cluster:
		return unanswered, fmt.Errorf("%s is of another store or epoch", url)
	case before.MayPrecede(theirs.Stamp) && theirs.MayPrecede(after):
		return agrees, nil
	case theirs.Backed:
		return outvotes, nil
	}
	return differs, nil
}

func (e *engine) is(t trust) bool { return trust(e.trust.Load()) == t }

// mayRefill reports whether the member may send another its database. If for long
// nobody could be compared, all the others may be waiting for just that.
func (e *engine) mayRefill() bool {
	return e.is(trusted) || e.is(unchecked) && time.Since(e.loaded) > slowestCall
}

// SendSnapshot fails unless the member may refill another. Raft then tries again.
func (s *sparing) SendSnapshot(m *snap.Message) {
	if s.mayRefill() {
		s.Transport.SendSnapshot(m)
		return
	}
	m.CloseWithError(errors.New("the database is not known to be sound"))
	s.Raft.ReportSnapshot(m.GetTo(), raft.SnapshotFailure)
}
