package main

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"net"
	"net/http"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"strconv"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/feed"
	"github.com/tidemark/tidemark/internal/netx"
	"github.com/tidemark/tidemark/internal/netx/httpx"
	"github.com/tidemark/tidemark/internal/protocol/datawire"
	"github.com/tidemark/tidemark/internal/query/front"
	"github.com/tidemark/tidemark/internal/query/loop"
	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
	"github.com/tidemark/tidemark/router"
)

// floorRouter does the least that still gives right answers: it looks a body up
// among plans made before the run, sends their requests and adds up the replies.
// It has no parsing, planning, admission, timers, retries, hedges or metrics.
type floorRouter struct {
	plans   map[string][]plan.Assignment
	peers   []datawire.Peer
	version uint64
	query   datawire.Query
	pool    *datawire.Pool
	idle    []*gather
	body    []byte
}

type replier interface {
	Reply(code int, body ...[]byte)
}

type gather struct {
	router         *floorRouter
	client         replier
	servers, owing int
	total          datawire.Reply
}

func (n *node) serveFloor(ctx context.Context, f *feed.Feed, design, queries string) error {
	view, err := f.WaitVersion(ctx, 0)
	if err != nil {
		return err
	}
	r, err := newFloorRouter(view.Snapshot, queries)
	if err != nil {
		return err
	}
	status := n.status(view.Snapshot)
	mux := http.NewServeMux()
	mux.HandleFunc("GET /v1/status", func(w http.ResponseWriter, _ *http.Request) { httpx.JSON(w, http.StatusOK, status) })
	connect := func(l *loop.Loop) {
		r.pool = datawire.NewPool(ctx, l, datawire.NewDialer(n.identity, func(ctx context.Context, address string) (net.Conn, error) {
			return n.network.Dial(ctx, netx.Servers, address)
		}), func(int, *datawire.Reply) {})
		for _, peer := range r.peers {
			r.pool.Open(peer)
		}
	}
	if design != floor {
		return r.serveBehind(ctx, design, n.listener, mux, connect)
	}
	return front.New(front.Config{
		Network: &n.network, Endpoints: []front.Endpoint{{Path: "/v1/query", Limit: 1 << 20}}, Loops: 1, Wait: router.DefaultOverloadWait,
		Overloaded: func() any { return nil },
		Service:    func(_ context.Context, w *front.Worker) front.Service { connect(w.Loop); return r },
	}).Serve(ctx, n.listener, mux, time.Second)
}

func newFloorRouter(snapshot *placement.Snapshot, queries string) (*floorRouter, error) {
	r := &floorRouter{plans: map[string][]plan.Assignment{}, version: snapshot.Version()}
	for s := range snapshot.Servers() {
		r.peers = append(r.peers, datawire.Peer{Slot: int(s.ID), Name: s.Name, Address: s.Address})
	}
	bodies, err := os.ReadFile(queries)
	if err != nil {
		return nil, err
	}
	var p plan.Plan
	recent := &recentServers{last: make([]int, snapshot.NextServerID())}
	for body := range bytes.Lines(bodies) {
		body = bytes.TrimSpace(body)
		if _, planned := r.plans[string(body)]; planned {
			continue
		}
		q := client.Query{Start: new(int64(placement.NoStart)), End: new(int64(placement.NoEnd))}
		if err := json.Unmarshal(body, &q); err != nil {
			return nil, err
		}
		if err := (&plan.Planner{Health: recent}).Plan(snapshot, plan.Query{Table: q.Table, Start: *q.Start, End: *q.End, Partitions: q.Partitions}, &p); err != nil {
			return nil, err
		}
		kept := slices.Clone(p.Assignments)
		for i := range kept {
			kept[i].IDs, recent.last[kept[i].Server] = slices.Clone(kept[i].IDs), recent.now
		}
		r.plans[string(body)] = kept
		recent.now++
	}
	// The plans are far more to collect than the product has, and little garbage follows.
	runtime.GC()
	debug.SetGCPercent(-1)
	return r, nil
}

// recentServers gives plans made beforehand the product's liking for a server
// that already has a write queued: one that a query just before has used.
type recentServers struct {
	now  int
	last []int // by server
}

func (*recentServers) Usable(placement.ServerID) bool { return true }

func (r *recentServers) Cost(id placement.ServerID) float32 {
	const queued = 64 // about as many queries as wait at once near the peak
	if r.now-r.last[id] < queued {
		return datawire.SharedCost
	}
	return 1
}

func (r *floorRouter) Serve(x *front.Exchange, _ int, body []byte) {
	r.scatter(x, r.plans[string(body)])
}

func (*floorRouter) Turn() time.Time { return time.Time{} }

func (r *floorRouter) scatter(to replier, assignments []plan.Assignment) {
	var g *gather
	if last := len(r.idle) - 1; last >= 0 {
		g, r.idle = r.idle[last], r.idle[:last]
	} else {
		g = new(gather)
	}
	*g = gather{router: r, client: to, servers: len(assignments), owing: len(assignments) + 1}
	for _, a := range assignments {
		r.pool.Send(r.peers[a.Server], &datawire.Request{Query: &r.query, Version: r.version, Timeout: time.Minute, IDs: a.IDs}, g, 0)
	}
	g.Replied(0, &datawire.Reply{Kind: datawire.Result})
}

// Failed leaves the sums short, which the checker reports.
func (g *gather) Failed(uint64, error) { g.Replied(0, &datawire.Reply{Kind: datawire.Result}) }

func (g *gather) Replied(_ uint64, reply *datawire.Reply) {
	if !reply.Kind.Final() {
		return
	}
	g.total.Segments += reply.Segments
	g.total.Rows += reply.Rows
	g.total.Checksum += reply.Checksum
	if g.owing--; g.owing > 0 {
		return
	}
	r := g.router
	var checksum [8]byte
	b := strconv.AppendUint(append(r.body[:0], `{"status":"complete","stale":false,"age_ms":0,"version":`...), r.version, 10)
	b = strconv.AppendUint(append(b, `,"segments":`...), g.total.Segments, 10)
	b = strconv.AppendUint(append(b, `,"rows":`...), g.total.Rows, 10)
	b = strconv.AppendInt(append(b, `,"servers":`...), int64(g.servers), 10)
	b = hex.AppendEncode(append(b, `,"checksum":"`...), binary.BigEndian.AppendUint64(checksum[:0], g.total.Checksum))
	r.body, r.idle = append(b, "\"}\n"...), append(r.idle, g)
	g.client.Reply(http.StatusOK, r.body)
}

func (*gather) Stalled(uint64) {}
