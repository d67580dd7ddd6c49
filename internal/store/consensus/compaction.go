package consensus

import (
	"context"
	"errors"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/pkg/v3/traceutil"

	"github.com/tidemark/tidemark/internal/backoff"
)

// This file has etcd forget old revisions, without which no space is reused.
//
// A compaction walks every key, however little there is to forget, and etcd
// queues each one that is asked for. So they are paced by how long they take,
// never by a clock or by the log: the next is asked for only when every member
// has finished the last, and has rested.

const (
	// The rest is restFactor times as long as the compaction took, within limits.
	// The upper one bounds the garbage that gathers meanwhile.
	restFactor                = 4
	shortestRest, longestRest = 10 * time.Second, time.Minute
	// compactionTimeout is how long one slow member, or a silent etcd, may hold
	// up the compactions of all.
	compactionTimeout = 10 * time.Minute
	backlogEvery      = 200 * time.Millisecond
)

// compactWhileLeading runs until ctx ends.
func (m *Member) compactWhileLeading(ctx context.Context) {
	var compacted int64
	for rest := shortestRest; backoff.Sleep(ctx, rest); {
		if _, self := m.Leader(); !self {
			m.setTrouble(uncompacted, "")
			continue
		}
		// A former leader may have just begun one.
		m.awaitCompactions(ctx)
		began := time.Now()
		revision, err := m.compact(ctx, compacted)
		if errors.Is(err, ErrNoQuorum) || ctx.Err() != nil {
			continue // That has a report of its own.
		} else if err != nil {
			m.setTrouble(uncompacted, "etcd does not compact its history, so it will fill up: "+err.Error())
			continue
		}
		m.setTrouble(uncompacted, "")
		compacted = revision
		m.awaitCompactions(ctx)
		rest = min(max(restFactor*time.Since(began), shortestRest), longestRest)
	}
}

// compact asks for a compaction up to the present revision, unless that is the
// one given, and returns it.
func (m *Member) compact(ctx context.Context, compacted int64) (revision int64, err error) {
	ctx, cancel := context.WithTimeout(ctx, compactionTimeout)
	defer cancel()
	now, err := m.client.Get(ctx, "/tidemark/"+m.cfg.Identity+"/", clientv3.WithCountOnly())
	if err != nil || now.Header.Revision == compacted {
		return compacted, err
	}
	// Only an external etcd is asked to reply when it has finished. Called in
	// process, that wait cannot be cancelled, and would hold up a stop.
	var options []clientv3.CompactOption
	if len(m.cfg.External) > 0 {
		options = append(options, clientv3.WithCompactPhysical())
	}
	_, err = m.client.Compact(ctx, now.Header.Revision, options...)
	if err != nil && !errors.Is(err, rpctypes.ErrCompacted) {
		return compacted, err
	}
	return now.Header.Revision, nil
}

// awaitCompactions returns once no member in reach is compacting.
func (m *Member) awaitCompactions(ctx context.Context) {
	if len(m.cfg.External) > 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, compactionTimeout)
	defer cancel()
	// Members take a moment to notice that one has begun, so the pause comes first.
	for backoff.Sleep(ctx, 3*backlogEvery) {
		if !slices.ContainsFunc(m.survey(ctx), func(r report) bool { return r.Compacting }) {
			return
		}
	}
}

// watchCompactions keeps e.compactingSince up to date. It must run under
// GoAttach, so that etcd does not close its database meanwhile.
func (e *engine) watchCompactions() {
	for {
		// Asked for a revision that is long gone, etcd queues nothing but a signal.
		drained, _ := e.KV().Compact(traceutil.TODO(), -1) // The error says that it is gone.
		select {
		case <-time.After(backlogEvery):
		case <-e.StoppingNotify():
			return
		}
		select {
		case <-drained:
			e.compactingSince.Store(nil)
			continue
		default:
			e.compactingSince.CompareAndSwap(nil, new(time.Now()))
		}
		select {
		case <-drained:
		case <-time.After(shortestRest): // A snapshot from the leader empties the queue, and gives no signal.
		case <-e.StoppingNotify():
			return
		}
	}
}

// Backlog is how long the embedded etcd has been compacting without a break.
func (m *Member) Backlog() time.Duration {
	if e := m.running(); e != nil {
		if since := e.compactingSince.Load(); since != nil {
			return time.Since(*since)
		}
	}
	return 0
}
