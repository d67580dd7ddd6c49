package roster

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/tidemark/tidemark/placement"
)

func TestAPickedServerIsOverdueOnlyIfOthersShowThatItIsSlow(t *testing.T) {
	const ms, hung = time.Millisecond, time.Hour
	for name, test := range map[string]struct {
		delays  []time.Duration // By server.
		rows    int64
		overdue string
		within  time.Duration
	}{
		"one hangs":              {[]time.Duration{hung, 0, 0}, 1, "[0]", 700 * ms},
		"one hangs, of slow":     {[]time.Duration{hung, 500 * ms, 500 * ms}, 1, "[0]", 2300 * ms},
		"all are slow":           {[]time.Duration{1000 * ms, 2000 * ms, 3000 * ms}, 1, "[]", 3000 * ms},
		"one has the data":       {[]time.Duration{0, 3000 * ms, 3000 * ms}, 1, "[1 2]", 700 * ms},
		"an only replica hangs":  {[]time.Duration{hung}, 1, "[0]", 700 * ms},
		"an only replica is big": {[]time.Duration{3000 * ms}, 100, "[]", 3000 * ms},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, 3, func(t *testing.T, g *rig) {
				leader := g.leader.Load()
				load := func(rows int64, delays ...time.Duration) []placement.ServerID {
					id := g.nextID.Add(1)
					var loads []Load
					for i, delay := range delays {
						g.servers[i].delay.Store(int64(delay))
						loads = append(loads, Load{Server: g.servers[i].id, Table: table, Segment: &placement.Segment{ID: id, Name: fmt.Sprint(id), Rows: rows}, Picked: true})
					}
					ticket := leader.Load(loads, false)
					defer ticket.Release()
					ctx, cancel := context.WithTimeout(t.Context(), test.within+ms)
					defer cancel()
					if ticket.Wait(ctx) != nil {
						t.Errorf("it waits for over %v", test.within)
					}
					return ticket.Overdue()
				}
				load(1, 20*ms)
				if got := fmt.Sprint(load(test.rows, test.delays...)); got != test.overdue {
					t.Errorf("overdue are %s, want %s", got, test.overdue)
				}
				if shunned := leader.Fills()[0].Overdue; shunned != (test.overdue == "[0]") {
					t.Errorf("shunned is %v", shunned)
				}
				if time.Sleep(shunFor); leader.Fills()[0].Overdue {
					t.Error("it never gets another chance")
				}
			})
		})
	}
}

func TestAChangeDoesNotWaitAtAllForAServerThatIsQuietAlready(t *testing.T) {
	run(t, 1, func(t *testing.T, g *rig) {
		g.servers[0].gate.set(true)
		time.Sleep(quietAfter + tick + tick/2)
		began := time.Now()
		ticket := g.leader.Load().Load([]Load{{Table: table, Segment: &placement.Segment{ID: g.nextID.Add(1), Name: "a"}}}, false)
		defer ticket.Release()
		if err := ticket.Wait(t.Context()); err != nil || time.Since(began) > 0 || len(ticket.Overdue()) != 1 {
			t.Errorf("after %v it has %v, and these are overdue: %v", time.Since(began), err, ticket.Overdue())
		}
	})
}
