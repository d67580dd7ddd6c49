package balance

import (
	"fmt"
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
	for i := range 6 {
		p.Disks([]client.ClusterServer{{Server: client.Server{Name: fmt.Sprint("s", i)}, Connected: true, Disk: client.ServerDisk{Size: 100, KeepFree: 10}}})
	}
	w.edit(kill, 0)
	w.says(w.settle(p), "is low on disk")
	if w.added != 20 || w.removed != 20 {
		t.Errorf("for 20 lost replicas, %d were added and %d removed", w.added, w.removed)
	}
}

func TestASlowLoadOnALowDiskIsWaitedFor(t *testing.T) {
	w, p := even(t, plain(6)...), newPlanner()
	for i := range 6 {
		p.Disks([]client.ClusterServer{{Server: client.Server{Name: fmt.Sprint("s", i)}, Connected: true, Disk: client.ServerDisk{Size: 100, KeepFree: 10}}})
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
