package balance

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/client"
)

func TestAServerThatIsLowOnDiskIsFilledOnlyOnceItHasRoom(t *testing.T) {
	w, p := even(t, plain(4)...), newPlanner()
	w.join("")
	says := func(connected bool, disk client.ServerDisk) {
		p.Disks([]client.ClusterServer{{Server: client.Server{Name: "s4"}, Connected: connected, Disk: disk}})
	}
	says(true, client.ServerDisk{Size: 100, Free: 9, KeepFree: 10})
	says(false, client.ServerDisk{})
	w.says(w.settle(p), `server "s4" is low on disk`)
	w.want("+0 -0 [30 30 30 30 0]")
	says(true, client.ServerDisk{Size: 100, Free: 50, KeepFree: 10})
	w.says(w.settle(p), "")
	w.want("+24 -24 [24 24 24 24 24]")
}

func TestLostReplicasAreReplacedThoughEveryServerIsLowOnDisk(t *testing.T) {
	w, p := even(t, plain(6)...), newPlanner()
	allLow(p, 6)
	w.edit(kill, 0)
	w.says(w.settle(p), "is low on disk")
	if w.added != 20 || w.removed != 20 {
		t.Errorf("for 20 lost replicas, %d were added and %d removed", w.added, w.removed)
	}
}

func TestASlowLoadOnALowDiskIsWaitedFor(t *testing.T) {
	w, p := even(t, plain(6)...), newPlanner()
	allLow(p, 6)
	for i := range 6 {
		w.broken[serverID(i)] = true
	}
	w.edit(drain, 0)
	w.edit(kill, 0)
	for range 5 {
		w.round(500, p)
	}
	if status := p.Status(); w.added != 20 || status.Pending != 20 {
		t.Errorf("for 20 lost replicas, %d loads were begun, and the status is %+v", w.added, status)
	}
}

func TestSegmentsThatWaitTheirTurnForALowDiskAreNotStuck(t *testing.T) {
	w, p := newWorld(t, plain(3)...), newPlanner()
	w.fill("t", 4500, ring(3, 2))
	w.set("t", "replicas=2")
	allLow(p, 3)
	w.edit(drain, 0)
	w.edit(kill, 0)
	for w.round(5000, p) {
		if problems := strings.Join(p.Status().Problems, "\n"); strings.Contains(problems, "do not load") {
			t.Fatalf("while every load succeeds, it says %q", problems)
		}
	}
	w.want("+3000 -3000 [0 4500 4500]")
}

func TestAServerIsDrainedThoughEveryOtherIsLowOnDisk(t *testing.T) {
	w, p := even(t, plain(3)...), newPlanner()
	allLow(p, 3)
	w.edit(drain, 0)
	w.says(w.settle(p), "is low on disk")
	w.want("+40 -40 [0 60 60]")
}

func allLow(p *Planner, servers int) {
	for i := range servers {
		p.Disks([]client.ClusterServer{{Server: client.Server{Name: fmt.Sprint("s", i)}, Connected: true, Disk: client.ServerDisk{Size: 100, KeepFree: 10}}})
	}
}

func TestSegmentsAreSpreadToANewZoneOnceItsDiskHasRoom(t *testing.T) {
	w, p := even(t, "a", "a"), newPlanner()
	w.join("b")
	allLow(p, 3)
	w.settle(p)
	w.want("+0 -0 [60 60 0]")
	p.Disks([]client.ClusterServer{{Server: client.Server{Name: "s2"}, Connected: true}})
	w.settle(p)
	w.want("+60 -60 [30 30 60]")
}

func TestATableThatIsEverywhereReachesALowDisk(t *testing.T) {
	w, p := even(t, plain(2)...), newPlanner()
	w.set("t", "replicas=all")
	w.join("")
	allLow(p, 3)
	w.settle(p)
	w.want("+60 -0 [60 60 60]")
}
