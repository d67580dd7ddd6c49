// Package consensus runs a store member's share of consensus: an embedded etcd
// that only this process can talk to, or a client of an external one.
//
// Raft assumes that a disk never forgets. A member cannot tell whether its own
// disk is the one that it last wrote, so after every start it waits, with etcd
// stopped, until its peers have made anything it may have forgotten harmless:
//
//	          a quorum commits a barrier without it (admit.go), or
//	          enough stopped members compare their logs (compare.go)
//	waiting ─────────────────────────────────────────────────────────▶ running
//	        ◀─────────────────────────────────────────────────────────
//	          no leader can be elected until the others are let in
package consensus

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/tidemark/tidemark/internal/backoff"
	"github.com/tidemark/tidemark/internal/netx/httpx"
	"github.com/tidemark/tidemark/internal/store/consensus/fitness"
	"github.com/tidemark/tidemark/internal/store/log/changelog"
)

// Member is one store member. Its methods are safe for concurrent use.
type Member struct {
	cfg    Config
	log    *slog.Logger
	folder *folder
	proxy  *proxy
	client *clientv3.Client
	// unguarded reaches the embedded etcd whether or not its database is trusted. See crosscheck.go.
	unguarded proxy

	life    context.Context // Ends at stop.
	stop    context.CancelFunc
	stopped sync.WaitGroup
	ready   chan struct{}
	isReady func()
	knocked atomic.Bool // A waiting member has asked for a report.
	// fruitless counts the runs of etcd in a row that ended for want of a leader. Only [Member.yieldIfStuck] uses it.
	fruitless int
	// externalReads times the reads of the claim in an external etcd.
	externalReads fitness.Stopwatch

	mu            sync.Mutex
	http          map[string]*http.Client  // By peer.
	addresses     map[string]Address       // Of the members, and always of this one.
	answerTimes   map[string]time.Duration // Of the last report from each peer URL.
	seatsChanged  chan struct{}
	self          report
	engine        *engine // Nil unless etcd is running.
	leader        string
	leaderChanged chan struct{}
	elections     uint64
	troubles      map[cause]string
	resign        func(context.Context) error // With an external etcd.
}

// Start locks the member's folder, listens for its peers and returns. The
// member then joins in the background, until ctx ends or it is closed.
func Start(ctx context.Context, cfg Config) (_ *Member, err error) {
	if err := cfg.complete(ctx); err != nil {
		return nil, err
	}
	m := &Member{
		cfg: cfg, log: cfg.Logger, proxy: new(proxy), addresses: cfg.addresses(), http: map[string]*http.Client{}, answerTimes: map[string]time.Duration{},
		ready: make(chan struct{}), leaderChanged: make(chan struct{}), seatsChanged: make(chan struct{}), troubles: map[cause]string{},
		self: report{Protocol: protocol, Identity: cfg.Identity, Name: cfg.Name, State: opening, Waiting: "starting", Seats: new(seats)},
	}
	m.isReady = sync.OnceFunc(func() { close(m.ready) })
	m.client = m.proxy.client()
	if m.folder, err = openFolder(cfg.Dir, cfg.Name, cfg.Identity); err != nil {
		return nil, err
	}
	ctx, m.stop = context.WithCancel(ctx)
	m.life = ctx
	defer func() {
		if err != nil {
			_ = m.Close()
		}
	}()
	if err := m.register(cfg.Registerer); err != nil {
		return nil, err
	}
	m.stopped.Go(func() { m.compactWhileLeading(ctx) })
	if len(cfg.External) > 0 {
		return m, m.startExternal(ctx)
	}
	if err := m.sit(cmp.Or(m.folder.read().Seats, new(seats)), cfg.addresses()); err != nil {
		return nil, explainAccess(cfg.Dir, err)
	}
	if err := m.folder.tidy(); err != nil {
		return nil, explainAccess(cfg.Dir, err)
	}
	l, err := cfg.Network.Listen(cfg.PeerListen)
	if err != nil {
		return nil, err
	}
	m.stopped.Go(func() {
		if err := httpx.Serve(ctx, httpx.HoldForPeers(l), m.peerHandler(), 0); err != nil {
			m.log.Error("the peer listener failed", "error", err)
		}
	})
	m.stopped.Go(func() { m.run(ctx) })
	return m, nil
}

func (m *Member) run(ctx context.Context) {
	for ctx.Err() == nil {
		pass, err := m.await(ctx)
		if err == nil {
			err = m.serve(ctx, pass)
		}
		if err != nil && ctx.Err() == nil {
			m.publish(func(r *report) { r.State = opening })
			m.explain("cannot run etcd: " + explainAccess(m.cfg.Dir, err).Error())
			backoff.Sleep(ctx, 500*time.Millisecond)
		}
	}
}

// Close stops the member and unlocks its folder. It does not hand over.
func (m *Member) Close() error {
	m.stop()
	m.stopped.Wait()
	m.mu.Lock()
	for _, c := range m.http {
		c.CloseIdleConnections()
	}
	m.mu.Unlock()
	return m.folder.close()
}

// Client returns a client for keys and watches only, which lasts as long as the
// member. Its calls fail at once without a leader or a trusted database, and those in flight fail when
// the leader changes, where etcd's own would wait out a timeout.
func (m *Member) Client() *clientv3.Client { return m.client }

// CheckpointPath is where the member keeps its own checkpoint. It is empty with an
// external etcd, whose members may all be wiped at once.
func (m *Member) CheckpointPath() string {
	if len(m.cfg.External) > 0 {
		return ""
	}
	return m.folder.checkpointPath()
}

// SetLoading says whether this member has yet to load its placement. It may be
// fetching that from the others, so none of them can be removed meanwhile.
func (m *Member) SetLoading(loading bool) {
	m.publish(func(r *report) { r.Loading = loading })
}

// Ready is closed once the member has first caught up with a quorum, and the
// store's log exists.
func (m *Member) Ready() <-chan struct{} { return m.ready }

// Waiting says why the member is not part of a working quorum, and what an
// operator can do. It is empty while all is well.
func (m *Member) Waiting() string { return m.report().Waiting }

// Leader names the member that should sequence changes, or "" if none is known.
// It is a hint: two members may each believe it of themselves for a while.
func (m *Member) Leader() (name string, self bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.leader, m.leader == m.cfg.Name
}

// LeaderChanged is closed when [Member.Leader] next changes.
func (m *Member) LeaderChanged() <-chan struct{} {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.leaderChanged
}

// URL returns the named member's base URL, which a replacement may change.
func (m *Member) URL(name string) string {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.addresses[name].URL
}

// HandOver makes another member the leader, if this one is and another can be.
func (m *Member) HandOver(ctx context.Context) error {
	m.mu.Lock()
	e, resign := m.engine, m.resign
	m.mu.Unlock()
	switch {
	case resign != nil:
		return resign(ctx)
	case e != nil:
		return e.handOver(ctx, 0)
	}
	return nil
}

var errNoLog = errors.New(changelog.ErrNoLog.Error() + ": if no endpoint has one, run `tidemark init` for a new store, or `tidemark restore`")

// prepare returns once the store's log exists, making it if that falls to this member.
func (m *Member) prepare(ctx context.Context) error {
	log, r := changelog.Open(m.client, m.cfg.Identity), m.folder.read()
	epoch, err := log.Epoch(ctx)
	switch {
	case err == nil && epoch >= r.Epoch:
		return m.folder.founded()
	case err != nil && !errors.Is(err, changelog.ErrNoLog):
		return err
	case r.Seed != nil:
		err = m.plant(ctx, log)
	case r.Epoch > 0 && len(m.cfg.External) == 0:
		return errors.New("the restored member has not yet loaded its backup")
	case r.Founder || len(m.cfg.External) == 0: // Only founders can have started an embedded etcd.
		err = log.Create(ctx)
	default:
		return errNoLog
	}
	if err != nil {
		return err
	}
	return m.folder.founded()
}

// becomeReady retries prepare until it succeeds or ctx ends.
func (m *Member) becomeReady(ctx context.Context) bool {
	for ; ctx.Err() == nil; backoff.Sleep(ctx, 50*time.Millisecond) {
		err := m.prepare(ctx)
		if err == nil {
			m.explain("")
			m.isReady()
			return true
		}
		if ctx.Err() == nil && m.troubleOf(refused) == "" && !errors.Is(err, errNoLog) { // The election has said it better.
			m.explain(err.Error())
		}
	}
	return false
}

func (m *Member) directory() map[string]Address {
	m.mu.Lock()
	defer m.mu.Unlock()
	return maps.Clone(m.addresses)
}

func (m *Member) setLeader(name string) {
	m.mu.Lock()
	if name == m.leader {
		m.mu.Unlock()
		return
	}
	if name != "" {
		m.elections++
	}
	m.leader = name
	close(m.leaderChanged)
	m.leaderChanged = make(chan struct{})
	m.mu.Unlock()

	// The log may be on a disk that hangs, so nothing is written under the lock.
	if name != "" {
		m.log.Info("new leader", "leader", name)
	}
}

// explain sets what [Member.Waiting] returns, and logs it if it is news.
func (m *Member) explain(why string) {
	var was string
	m.publish(func(r *report) { was, r.Waiting = r.Waiting, why })
	if why != was && why != "" {
		m.log.Info("member is waiting", "why", why)
	}
}
