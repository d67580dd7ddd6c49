package roster

import (
	"fmt"
	"math/rand/v2"
	"net"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/protocol/holdings"
	"github.com/tidemark/tidemark/internal/store/servers/ledger"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
)

// BenchmarkBurst times what a burst does under the lock, on a leader of 3,000 servers that has yet to revise its ledger. Its links are closed.
func BenchmarkBurst(b *testing.B) {
	const servers, entries, segments, replicas, backlog = 3000, 300_000, 20, 3, 1000
	delta := new(placement.Delta)
	for id := range placement.ServerID(servers) {
		delta.Servers = append(delta.Servers, placement.Server{ID: id, Name: fmt.Sprint("server-", id), Alive: true, Attrs: placement.Attrs{"zone": "a"}})
		delta.Facts = append(delta.Facts, ledger.BeginRun(id, "run")(placement.Empty(0)))
	}
	for id := range placement.SegmentID(entries) {
		e := ledger.Entry{Ref: ledger.Ref{Table: fmt.Sprint("t", id%5000), Name: fmt.Sprint("s", id), ID: id}, Version: 2, Servers: []placement.ServerID{1, 2, 3}}
		delta.Facts = append(delta.Facts, e.Fact())
	}
	r := New(Config{})
	r.Reset(testkit.Must(placement.Empty(0).Seal(delta)))
	r.lead = &lead{ctx: b.Context()}
	end, _ := net.Pipe()
	closed := holdings.NewConn(end)
	closed.Close()
	for _, s := range r.byID {
		s.link = &link{Conn: closed, peer: holdings.Peer{Incarnation: "run"}}
		s.session = &session{server: s, link: s.link}
	}
	next := placement.SegmentID(entries)
	order := func() *Ticket {
		var loads []Load
		table := fmt.Sprint("t", rand.IntN(5000))
		for range segments {
			next++
			seg, first := &placement.Segment{ID: next, Name: fmt.Sprint("s", next)}, rand.IntN(servers-replicas)
			for i := range replicas {
				loads = append(loads, Load{Server: placement.ServerID(first + i), Table: table, Segment: seg})
			}
		}
		r.apply(r.snapshot, r.snapshot, new(placement.Delta)) // Versions come as often as changes.
		return r.Load(loads, false)
	}
	for range backlog {
		order()
	}
	b.Run("tick", func(b *testing.B) {
		for b.Loop() {
			r.lead.ticked = time.Now()
			r.passOverdue(r.lead)
			r.listenForProgress()
		}
	})
	for _, s := range r.byID {
		s.waiters = nil
	}
	b.Run("order", func(b *testing.B) {
		for b.Loop() {
			for _, w := range order().waiters {
				w.server.waiters, w.server.pins = nil, nil
			}
		}
	})
}
