package sim

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/test/sim/model"
	"github.com/tidemark/tidemark/test/sim/traffic"
	"github.com/tidemark/tidemark/test/sim/world"
)

// The member is not the leader, since the length of an election is drawn at random.
func TestASilentZoneHoldsNoChangeUntilItsServersAreLost(t *testing.T) {
	world.Run(t, world.Config{Routers: 2}, func(t *testing.T, w *world.World) {
		writer := traffic.NewWriter(w, "writer")
		testkit.Must(writer.Add("events", "first", "a", "d"))
		testkit.Must(writer.Apply(model.Intent{}, client.Op{Op: client.OpTable, Segment: client.Segment{Table: "events"}, Settings: map[string]string{"replicas": "1"}}))
		member := w.Members[0]
		if member == w.Leader() {
			member = w.Members[1]
		}
		for _, host := range []string{member.Name, w.Routers[0].Name, "a", "b", "c"} {
			defer w.Net.Isolate(host)()
		}

		var writing sync.WaitGroup
		for i := range 12 {
			writing.Go(func() {
				// Those that name none may be given two silent servers in turn.
				servers, began := [][]string{{"a", "d"}, nil}[i%2], time.Now()
				if _, err := writer.Add("events", fmt.Sprint("s", i), servers...); err != nil || time.Since(began) > 3*time.Second {
					t.Errorf("the add on %v took %v, and gave %v", servers, time.Since(began), err)
				}
			})
			time.Sleep(100 * time.Millisecond)
		}
		writing.Wait()
	})
}

func TestAChangeThatNeedsAQuietServerIsNotRefusedBeforeThatIsLost(t *testing.T) {
	world.Run(t, world.Config{}, func(t *testing.T, w *world.World) {
		writer := traffic.NewWriter(w, "writer")
		writer.Store.GiveUp = func(*client.Error) bool { return true }
		data := testkit.Must(writer.Add("events", "s1", "a"))
		testkit.Must(writer.Add("events", "s2", "b")) // So it was last heard just now.
		time.AfterFunc(2800*time.Millisecond, w.Net.Isolate("b"))
		if _, err := writer.Apply(model.Intent{}, traffic.Move(data, "a", "b")); err != nil {
			t.Error(err)
		}
	})
}

// Force waives the refusals that tell an ordinary change when it cannot do without a server.
func TestAForcedChangeWaitsForAQuietServer(t *testing.T) {
	world.Run(t, world.Config{}, func(t *testing.T, w *world.World) {
		writer := traffic.NewWriter(w, "writer")
		testkit.Must(writer.Add("events", "s1", "b")) // So it was last heard just now.
		const away = 2800 * time.Millisecond
		time.AfterFunc(away, w.Net.Isolate("b"))
		data, began := writer.NewData("events", "s2", 4), time.Now()
		add := client.Op{Op: client.OpAdd, Segment: traffic.Line(data, "a", "b")}
		testkit.Must(writer.Change(model.Intent{Brings: data.Rows}, client.Change{Force: true, Ops: []client.Op{add}})())
		if took := time.Since(began); took < away {
			t.Errorf("it went on without the server after %v", took)
		}
	})
}

func TestANewLeaderGivesHotSegmentsTheirExtraReplicasBeforeItHearsTheBalancer(t *testing.T) {
	world.Run(t, world.Config{}, func(t *testing.T, w *world.World) {
		writer := traffic.NewWriter(w, "writer")
		hot := testkit.Must(writer.Add("events", "hot", "a", "b", "c"))
		testkit.Must(writer.Apply(model.Intent{}, client.Op{Op: client.OpTable, Segment: client.Segment{Table: "events"}, Settings: map[string]string{"replicas": "1"}}))
		relieved := map[string][]int32{"events": {placement.NoPartition}}
		testkit.Check(writer.Store.PostBalancer(t.Context(), client.BalancerStatus{Budget: 100, Relieved: relieved}))
		time.Sleep(time.Second)
		defer w.Net.Isolate(w.Leader().Name)()

		move := client.Op{Op: client.OpReplicas, Segment: client.Segment{Table: "events", Name: hot.Name, Replicas: []string{"d"}}}
		testkit.Must(writer.Apply(model.Intent{}, move))
		stream := testkit.Must(writer.Store.Placement(t.Context(), nil))
		defer stream.Close()
		var servers []string
		for s, err := range stream.All() {
			testkit.Check(err)
			servers = append(servers, s.Replicas...)
		}
		if len(servers) != 3 {
			t.Errorf("the hot segment had three servers, and now has %v", servers)
		}
	})
}
