package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/url"
	"sync"
	"time"

	"github.com/tidemark/tidemark/internal/backoff"
	"github.com/tidemark/tidemark/internal/heat"
	"github.com/tidemark/tidemark/internal/netx/moved"
	"github.com/tidemark/tidemark/internal/protocol/holdings"
)

// HolderConfig describes a data server to the store.
type HolderConfig struct {
	Name     string
	Address  string   // Where routers reach this server, as host:port.
	Identity string   // Of the store.
	Stores   []string // Its members' URLs.
	// Attrs label the server for replica policies, under keys such as "zone" and "tier".
	Attrs   map[string]string
	Storage Storage
	// Dir is a folder on the same disk as the replicas. The holder keeps holder.json
	// there, and a small reserve of room in which to write that.
	Dir string
	// Batch is the most replicas in one call of Load, by default 1, and Parallel
	// the most calls at once, by default 16, not counting any whose context has
	// been cancelled. A batch is confirmed as a whole.
	Batch, Parallel int
	// Usage, if set, is called for each heartbeat, and must be quick. The store
	// shows what it returns to operators, and decides nothing by it.
	Usage func() ServerLoad
	// Disk, if set, is called for each heartbeat too, and must not wait for the disk. See [ServerDisk.Low].
	Disk func() ServerDisk
	// Heat, if set, is called each second, and tells the balancer where the server's
	// work goes. Give it the Heat method of a dataserver.Handler.
	Heat func(Storage) heat.Report
	// EarlyHeat, if set, waits until a long queue has something to report before the second
	// ends, and fails when the context does. Give it the Handler's method of that name.
	EarlyHeat func(context.Context, Storage) (heat.Report, error)
	// HTTP must speak HTTP/1.1 and have no Timeout. Nil means http.DefaultClient.
	HTTP   *http.Client
	Logger *slog.Logger
}

// Holder is a data server's voice in the store. It registers the server, keeps
// it marked alive, carries out load and unload orders, and reports what the
// server holds. The server itself has two duties: a [Storage], and answering
// queries for exactly the ids asked while naming any that it lacks.
//
// To stop without failing a query, call [Holder.Leave], finish the queries in
// flight, and then end the context of [Holder.Run].
type Holder struct {
	cfg HolderConfig

	mu         sync.Mutex
	peer       holdings.Peer
	following  *http.Client // Reaches the members that replace those in cfg. Every link is dialled with it, or it could not move that link.
	ledger     *ledger
	state      holderState
	file       stateWriter
	links      map[*holderLink]struct{}
	dials      backoff.Queue // Of links that are down. It needs no lock.
	session    *holderLink   // The one link whose orders are obeyed.
	term       uint64        // The highest ever obeyed.
	grace      time.Duration // As that term gave it.
	hint       string        // Who a member says sequences.
	hinted     chan struct{} // Has room for one signal, that a hint came while there was no session.
	problem    error         // The last failure to reach a member.
	queue      loadQueue
	turns      map[*turn]struct{}
	cuts       cuts
	pace       pace
	asking     bool             // An Ask is being put together.
	reporting  bool             // So is a report of the copies in doubt.
	seen       sighting         // Ahead of the one in state, which is saved only now and then.
	summary    holdings.Summary // Likewise.
	savedAt    time.Time
	saveAfter  time.Duration // See [saveSeenEvery].
	repeatedAt time.Time     // By [Holder.repeatUnloads].
	rewound    bool          // See [holderState.Rewound].
	tasks      sync.WaitGroup
	// progressDue has room for one signal, that a session has begun or a growing replica is confirmed.
	progressDue chan struct{}

	suspended   error // Why, while [Holder.Suspend] is in force.
	comeback    comeback
	leaving     bool
	ready, left chan struct{}
}

// NewHolder checks the configuration and reads what the storage holds.
func NewHolder(cfg HolderConfig) (*Holder, error) {
	cfg.HTTP, cfg.Logger = cmp.Or(cfg.HTTP, http.DefaultClient), cmp.Or(cfg.Logger, slog.Default()).With("server", cfg.Name)
	cfg.Batch, cfg.Parallel = cmp.Or(cfg.Batch, 1), cmp.Or(cfg.Parallel, 16)
	h := &Holder{
		cfg:   cfg,
		peer:  holdings.Peer{Identity: cfg.Identity, Name: cfg.Name, Address: cfg.Address, Incarnation: rand.Text(), Attrs: cfg.Attrs},
		links: map[*holderLink]struct{}{}, hinted: make(chan struct{}, 1), ready: make(chan struct{}), left: make(chan struct{}),
		progressDue: make(chan struct{}, 1), turns: map[*turn]struct{}{}, cuts: cuts{},
	}
	h.file.write, h.file.due = func(s *holderState) error { return s.save(cfg.Dir) }, make(chan struct{}, 1)
	h.peer.Backing = backingOf(cfg.Storage)
	err := cmp.Or(h.peer.Validate(), cfg.validate())
	if err == nil {
		h.state, err = openHolderState(cfg)
	}
	if err != nil {
		return nil, fmt.Errorf("server %q: %w", cfg.Name, err)
	}
	h.ledger = newLedger(cfg.Storage.IDs(), h.state.Orphans)
	for _, r := range h.state.Parting {
		h.ledger.parting[r.ID] = r
		h.ledger.keep(r.ID)
	}
	for _, id := range h.state.Unfinished {
		h.ledger.failUnload(id)
		h.ledger.release(id, time.Time{}) // The first session starts its grace period.
	}
	h.ledger.readFates(h.state.Fates, time.Now())
	h.ledger.noteCommitted(h.state.Committed)
	h.summary = h.state.Summary
	h.seen, h.rewound = h.state.Seen, h.state.Rewound
	return h, nil
}

func (cfg *HolderConfig) validate() error {
	switch {
	case len(cfg.Stores) == 0:
		return errors.New("no store URL given")
	case cfg.Storage == nil || cfg.Dir == "":
		return errors.New("a holder needs a Storage and a Dir")
	case cfg.Batch < 0 || cfg.Parallel < 0:
		return errors.New("a holder's Batch and Parallel must not be negative")
	}
	for _, store := range cfg.Stores {
		if u, err := url.Parse(store); err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https" {
			return fmt.Errorf("store URL %q is not of the form http://host:port or https://host:port", store)
		}
	}
	return nil
}

// Run keeps in touch with the store, through any outage or change of members, until ctx ends.
func (h *Holder) Run(ctx context.Context) {
	defer h.saveLast()
	defer h.tasks.Wait()
	h.following = moved.FollowOnceLinked(ctx, h.cfg.HTTP, h.cfg.Identity, h.cfg.Stores, h.cfg.Logger)
	for _, store := range h.cfg.Stores {
		h.tasks.Go(func() { h.keepLink(ctx, func() string { return store }) })
	}
	h.tasks.Go(func() { h.keepLink(ctx, h.hintedStore) })
	if h.cfg.Heat != nil {
		h.tasks.Go(func() { h.reportHeat(ctx) })
	}
	if h.cfg.EarlyHeat != nil {
		h.tasks.Go(func() { h.reportEarlyHeat(ctx) })
	}
	h.tasks.Go(func() { h.reportProgress(ctx) })
	h.tasks.Go(func() { h.keepWritten(ctx) })
	beats := time.NewTimer(holdings.UntilBeat(time.Now()))
	defer beats.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-beats.C:
			beats.Reset(holdings.UntilBeat(time.Now()))
			h.beat()
			h.reviewTurns(ctx)
			h.repeatUnloads(ctx)
		}
	}
}

// Ready is closed once the store has compared this server with its listing and
// counts it as up.
func (h *Holder) Ready() <-chan struct{} { return h.ready }

// Leave has the store mark this server down, and waits until connected routers
// know. That takes up to 5 s more while another server loads a new segment that only
// this one has, so go on answering. After an error, routers find out as they would from a crash.
func (h *Holder) Leave(ctx context.Context) error {
	h.mu.Lock()
	h.leaving = true
	if h.suspended != nil { // The store is not listening, and counts the server as gone.
		h.mu.Unlock()
		return nil
	}
	if h.session != nil {
		h.session.Send(holdings.Message{Kind: holdings.Leave})
	}
	h.mu.Unlock()
	select {
	case <-h.left:
		return nil
	case <-ctx.Done():
		return fmt.Errorf("the store did not acknowledge that %s is leaving: %w", h.cfg.Name, ctx.Err())
	}
}

// HolderStats is a holder's state at one moment.
type HolderStats struct {
	Ready  bool   `json:"ready"`
	Reason string `json:"reason,omitempty"` // Why it is not ready.
	// CatchingUp says why a server that is Ready cannot yet answer in another's place: replicas that it
	// missed while it was away are not online. A readiness probe should fail until this is empty.
	CatchingUp string `json:"catching_up,omitempty"`
	// Registered says that the store has counted this process as up, now or earlier.
	Registered bool `json:"registered,omitempty"`
	// Store is the member whose orders it obeys, if any.
	Store    string `json:"store,omitempty"`
	Held     int    `json:"held"` // Released replicas and orphans included.
	Loading  int    `json:"loading"`
	Released int    `json:"released"`
	Orphans  int    `json:"orphans"`
	// InDoubt are those of Released that are kept for a day, in case the store has forgotten their commit.
	InDoubt int `json:"in_doubt,omitempty"`
}

// State returns "" for a replica that is not held, as while it loads.
func (h *Holder) State(id uint64) HoldingState {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.ledger.state(id)
}

// Stats returns the holder's state.
func (h *Holder) Stats() HolderStats {
	h.mu.Lock()
	defer h.mu.Unlock()
	l := h.ledger
	stats := HolderStats{Held: len(l.held), Loading: len(l.loading), Released: len(l.released), Orphans: len(l.orphans)}
	stats.InDoubt = len(l.doubted())
	stats.Registered = closed(h.ready)
	if h.session != nil {
		stats.Store = h.session.url
	}
	switch {
	case h.leaving:
		stats.Reason = "shutting down"
	case h.suspended != nil:
		stats.Reason = h.suspended.Error()
	case stats.Registered && (h.session != nil || h.rival() == ""):
		stats.Ready = true
		stats.CatchingUp = h.comeback.reason()
	case h.session != nil:
		stats.Reason = "being compared with its listing"
	case h.problem != nil:
		stats.Reason = "waiting for the store: " + h.problem.Error()
	default:
		stats.Reason = "waiting for the store"
	}
	return stats
}

func closed(c chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}
