package roster

import (
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/protocol/holdings"
	"github.com/tidemark/tidemark/placement"
)

// redater shifts the dates that a server gives on its links.
type redater struct {
	http.RoundTripper
	by time.Duration
}

func (r redater) RoundTrip(req *http.Request) (*http.Response, error) {
	resp, err := r.RoundTripper.RoundTrip(req)
	if err != nil || resp.StatusCode != http.StatusSwitchingProtocols {
		return resp, err
	}
	near, far := net.Pipe()
	server, member := holdings.NewConn(far), holdings.NewConn(resp.Body.(io.ReadWriteCloser))
	relay := func(from, to *holdings.Conn) {
		defer from.Close()
		defer to.Close()
		for m, err := from.Receive(); err == nil; m, err = from.Receive() {
			if (m.Kind == holdings.Beat || m.Kind == holdings.Accept) && m.Version != 0 {
				m.Version += uint64(r.by)
			}
			to.Send(m)
		}
	}
	go relay(server, member)
	go relay(member, server)
	resp.Body = near
	return resp, nil
}

// redate restarts a server with a date that is ahead of the members', and has it keep up with its streams.
func (s *dataServer) redate(by time.Duration) {
	s.kill()
	s.trail(-by)
	cfg := s.config()
	cfg.HTTP.Transport = redater{cfg.HTTP.Transport, by}
	s.holder, s.stop = s.rig.runHolder(cfg)
	<-s.holder.Ready()
}

func TestALaggardStandsInForNoCopyWhileTheLeadersDateIsBehind(t *testing.T) {
	const ahead = 5 * time.Minute
	run(t, 2, func(t *testing.T, g *rig) {
		for _, s := range g.servers {
			s.redate(ahead)
		}
		g.put(growing, 0)
		g.servers[1].trail(time.Minute - ahead)
		g.elect(1)
		time.Sleep(time.Second / 10)
		if g.begin(growing, 1).wait().commit() == nil {
			t.Fatal("the replica moved to a server that is a minute behind")
		}
		g.servers[1].trail(-ahead)
		g.put(growing, 1)
	})
}

func TestALeadersDateThatIsAheadHoldsUpNoCommit(t *testing.T) {
	const ahead = -24 * time.Hour
	run(t, 2, func(t *testing.T, g *rig) {
		for _, s := range g.servers {
			s.redate(ahead)
		}
		time.Sleep(time.Second)
		g.put(growing, 0, 1)
		s := g.servers[0]
		s.mu.Lock()
		clear(s.disk)
		s.mu.Unlock()
		s.redate(ahead)
		time.Sleep(ample)
		if err := g.commitOnServer1(); err != nil {
			t.Fatal(err)
		}
	})
}

func TestOneServersWrongDateIsNotTakenForThePresent(t *testing.T) {
	for _, servers := range []int{2, 3} {
		for _, ahead := range []time.Duration{time.Hour, -time.Hour} {
			run(t, servers, func(t *testing.T, g *rig) {
				g.servers[0].redate(ahead)
				time.Sleep(ample)
				if off := time.Until(g.leader.Load().Date()); off.Abs() > time.Second {
					t.Errorf("with %d servers, the present is %v off", servers, off)
				}
			})
		}
	}
}

func TestAnUnlistedCopyIsKeptForALaggardWhileTheLeadersDateIsBehind(t *testing.T) {
	const ahead = 5 * time.Minute
	start := func(g *rig) {
		for _, s := range g.servers {
			s.redate(ahead)
		}
		g.servers[1].trail(time.Minute - ahead)
		time.Sleep(time.Second)
	}
	t.Run("a sealed one", func(t *testing.T) {
		run(t, 2, func(_ *testing.T, g *rig) {
			start(g)
			g.put("a", 0)
			next := g.begin(growing, 1).wait()
			g.writeTables(placement.TableDelta{Name: table, Remove: []string{"a"}, Put: []placement.Segment{next.segment}})
			next.Release()
			time.Sleep(3 * grace)
			g.servers[0].wantHolds("a")
			time.Sleep(time.Minute)
			g.servers[0].wantHolds("")
		})
	})
	t.Run("a silent growing one", func(t *testing.T) {
		run(t, 2, func(t *testing.T, g *rig) {
			start(g)
			g.put(growing, 0, 1)
			g.servers[0].kill()
			seg := g.segment(growing)
			seg.Online, seg.Offline = []placement.ServerID{1}, nil
			g.writeTables(placement.TableDelta{Name: table, Put: []placement.Segment{seg}})
			if time.Sleep(3 * grace); !g.drainWaits() {
				t.Error("the laggard is taken to have passed it")
			}
		})
	})
}
