package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/scatter"
	"github.com/tidemark/tidemark/test/sim/model"
	"github.com/tidemark/tidemark/test/sim/traffic"
	"github.com/tidemark/tidemark/test/sim/world"
)

var twoServers = world.Config{Members: 1, Routers: 1, Servers: 2}

// onBoth makes a table with two replicas, and returns a function that adds a segment on the servers that the store picks.
func onBoth(w *world.World, policy string) (add func()) {
	writer, segments := traffic.NewWriter(w, "writer"), 0
	addOn := func(servers ...string) {
		segments++
		data := writer.NewData("events", fmt.Sprint("s", segments), 4)
		line := traffic.Line(data, servers...)
		line.Partition = new(int32(0))
		testkit.Must(writer.Apply(model.Intent{Brings: data.Rows}, client.Op{Op: client.OpAdd, Segment: line}))
	}
	addOn("a", "b")
	settings := map[string]string{"replicas": "2", "policy": policy}
	testkit.Must(writer.Apply(model.Intent{}, client.Op{Op: client.OpTable, Segment: client.Segment{Table: "events"}, Settings: settings}))
	return func() { addOn() }
}

// stop is what SIGTERM does. It returns how long the store kept the server.
func stop(t *testing.T, s *world.Server) time.Duration {
	began := time.Now()
	testkit.Check(s.Holder().Leave(t.Context()))
	s.Kill()
	return time.Since(began)
}

func TestAStoppingServerAnswersUntilAnOverdueOneHasLoaded(t *testing.T) {
	for _, policy := range []string{"fewest_servers", "strict_groups"} {
		for _, writing := range []bool{false, true} {
			t.Run(fmt.Sprint(policy, " ", writing), func(t *testing.T) {
				world.Run(t, twoServers, func(t *testing.T, w *world.World) {
					add := onBoth(w, policy)
					w.Server("b").Slow.Store(true)
					began := time.Now()
					if add(); time.Since(began) > time.Second {
						t.Fatal("the change waited for the slow server")
					}
					stopped, written := make(chan struct{}), make(chan struct{})
					go func() {
						defer close(written)
						for writing {
							select {
							case <-stopped:
								return
							case <-time.After(100 * time.Millisecond):
								add()
							}
						}
					}()
					took := stop(t, w.Server("a"))
					close(stopped)
					if o := w.Routers[0].ReadVersion("events", 0); o.Status != scatter.Complete || took > 3*time.Second {
						t.Errorf("after a stop that took %v: %+v", took, o)
					}
					<-written
				})
			})
		}
	}
}

func TestAStopLeavesASegmentItsReplicaThoughAnotherTakesLongToLoad(t *testing.T) {
	world.Run(t, twoServers, func(t *testing.T, w *world.World) {
		add := onBoth(w, "fewest_servers")
		w.Server("b").Hung.Store(true)
		add()
		if took := stop(t, w.Server("a")); took > 6*time.Second {
			t.Errorf("the stop took %v", took)
		}
		testkit.KnownBug(t, "a server stops with the only online replica of a new segment", w.Routers[0].ReadVersion("events", 0).Status != scatter.Complete)
	})
}

func TestAServerWithNoLastReplicaStopsAtOnceBesideAnOverdueOne(t *testing.T) {
	world.Run(t, twoServers, func(t *testing.T, w *world.World) {
		add := onBoth(w, "fewest_servers")
		w.Server("b").Slow.Store(true)
		add()
		if took := stop(t, w.Server("b")); took > 200*time.Millisecond {
			t.Errorf("the stop took %v", took)
		}
	})
}
