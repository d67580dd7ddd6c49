package scatter_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
	"github.com/tidemark/tidemark/scatter"
)

const pairs = 100

// lostZone is a router in the east, with a table that prefers it. Segment n is on server 2n-2 in
// the east, and on 2n-1 in the west. So no two segments share a server.
type lostZone struct {
	*fleet
	m      *memory
	silent func(placement.ServerID) bool
}

func inEast(id placement.ServerID) bool { return id%2 == 0 }

func labelled(id placement.ServerID, zone string) placement.Server {
	return placement.Server{ID: id, Name: fmt.Sprint("s", id), Alive: true, Attrs: placement.Attrs{"zone": zone}}
}

func newLostZone(t *testing.T) *lostZone {
	var delta placement.Delta
	table := placement.TableDelta{Settings: placement.Attrs{plan.SettingPreferZone: plan.LocalZone}}
	for id := placement.ServerID(0); id < 2*pairs; id += 2 {
		delta.Servers = append(delta.Servers, labelled(id, "east"), labelled(id+1, "west"))
		table.Put = append(table.Put, segment(uint64(id/2+1), id, id+1))
	}
	m := new(memory).publish(placement.Empty(0), &delta).commit(table)
	z := &lostZone{newFleet(t, m, scatter.Config{Zone: "east"}), m, func(placement.ServerID) bool { return false }}
	z.read(1, pairs)
	z.silent = inEast
	return z
}

// read asks for each of these segments in turn, needs every answer, and counts the requests that silent servers got.
func (z *lostZone) read(from, to int) (lost int) {
	z.t.Helper()
	for n := from; n <= to; n++ {
		for z.ask(scatter.Query{Query: plan.Query{Table: "events", Start: int64(n), End: int64(n) + 1}}); !z.Done(); {
			requests := z.requests()
			if len(requests) == 0 {
				z.sleep()
			}
			for _, request := range requests {
				if z.silent(request.Server) {
					lost++
					continue
				}
				z.now = z.now.Add(linear(0, 1))
				z.answer(request, linear(0, 1))
			}
		}
		z.want(scatter.Complete, "", z.m.head().snapshot.Version(), uint64(n))
	}
	return lost
}

func (z *lostZone) firstAsked(n int) placement.ServerID {
	return z.ask(scatter.Query{Query: plan.Query{Table: "events", Start: int64(n), End: int64(n) + 1}}).one().Server
}

func TestASilentZoneIsLearntFromAFewOfItsServers(t *testing.T) {
	if lost := newLostZone(t).read(1, pairs); lost > 6 {
		t.Errorf("%d of its %d servers were asked", lost, pairs)
	}
}

func TestAZoneThatRestsStillAnswersForWhatOnlyItHas(t *testing.T) {
	z := newLostZone(t)
	z.read(1, 10)
	z.m.put(segment(pairs+1, 100))
	z.silent = func(id placement.ServerID) bool { return inEast(id) && id != 100 }
	began := z.now
	if z.read(pairs+1, pairs+1); z.now.Sub(began) > linear(0, 1) {
		t.Errorf("it took %v", z.now.Sub(began))
	}
}

func TestAZoneThatRestsTakesWhatTheOthersAreTooFullFor(t *testing.T) {
	z := newLostZone(t)
	z.read(1, 10)
	request := z.ask(scatter.Query{Query: plan.Query{Table: "events", Start: 50, End: 51}}).one()
	if inEast(request.Server) {
		t.Fatal("the zone does not rest")
	}
	z.Full(z.now, request.Ticket)
	z.answer(z.one(), ms)
	z.want(scatter.Complete, "", 2, 50)
}

func TestAZonesRestEndsWithAWordOrATrial(t *testing.T) {
	for name, end := range map[string]func(*lostZone){
		"a word": func(z *lostZone) { z.beat(0) },
		"a trial": func(z *lostZone) {
			z.now = z.now.Add(time.Second)
			z.read(20, 20)
		},
	} {
		z := newLostZone(t)
		if z.read(1, 10); inEast(z.firstAsked(50)) {
			t.Fatal("the zone does not rest")
		}
		z.silent = func(placement.ServerID) bool { return false }
		if end(z); !inEast(z.firstAsked(50)) || !inEast(z.firstAsked(51)) {
			t.Errorf("after %s, it still rests", name)
		}
	}
}

func TestAServerThatIsGivenAnotherZoneLeavesTheRestOfItsOld(t *testing.T) {
	z := newLostZone(t)
	z.read(1, 10)
	// Of segment 51's two servers, one leaves the silent zone and the other joins it.
	z.m.publish(z.m.head().snapshot, &placement.Delta{Servers: []placement.Server{labelled(100, "north"), labelled(101, "east")}})
	if asked := z.firstAsked(51); asked != 100 {
		t.Errorf("server %d was asked", asked)
	}
}

func TestSilentServersOfAZoneThatSpeaksRestNoOthers(t *testing.T) {
	z := newLostZone(t)
	z.silent = func(id placement.ServerID) bool { return inEast(id) && id < 20 }
	for n := 1; n <= 10; n++ {
		z.read(n, n)
		if !inEast(z.firstAsked(50)) {
			t.Fatalf("the zone rests after %d silent servers", n)
		}
		z.read(50, 50)
	}
}

func TestOneSlowQueryRestsNoZone(t *testing.T) {
	z := newLostZone(t)
	z.ask(firstOf(20)).requests()
	for end := z.now.Add(100 * ms); z.Wake().Before(end); z.requests() {
		z.beat(1)
		z.sleep()
	}
	if !inEast(z.firstAsked(50)) {
		t.Error("the zone rests")
	}
}
