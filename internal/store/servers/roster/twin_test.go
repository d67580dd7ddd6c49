package roster

import (
	"strings"
	"testing"
	"time"
)

// withTwin has a member that no server has yet reached take over, as after a restart of the store.
// A second process of the one server's name gets there first.
func withTwin(t *testing.T, test func(t *testing.T, g *rig, first *dataServer, twinsReason func() string)) {
	firstDir, twinDir := t.TempDir(), t.TempDir()
	run(t, 0, func(t *testing.T, g *rig) {
		first := &dataServer{rig: g, name: "server-0", dir: firstDir, stores: []string{g.members[0].url}}
		first.start()
		defer first.kill()
		<-first.holder.Ready()
		first.gate.set(true)
		g.elect(1)

		cfg := (&dataServer{rig: g, name: first.name, dir: twinDir, stores: []string{g.members[1].url}}).config()
		cfg.Address = "twin:1"
		twin, stop := g.runHolder(cfg)
		defer stop()
		test(t, g, first, func() string { return twin.Stats().Reason })
	})
}

func TestATwinThatStartsWhileTheStoreIsDownTakesNoRunningServersName(t *testing.T) {
	withTwin(t, func(t *testing.T, g *rig, first *dataServer, twinsReason func() string) {
		time.Sleep(time.Second)
		first.gate.set(false)
		time.Sleep(time.Minute)
		if record, _ := g.head.Load().Server(0); record.Address != "server-0:1" || !record.Alive || !strings.Contains(twinsReason(), "already running") {
			t.Fatalf("the store lists %+v, and the twin says %q", record, twinsReason())
		}
	})
}

func TestAServerThatMovedWhileTheStoreWasDownGetsItsName(t *testing.T) {
	withTwin(t, func(t *testing.T, g *rig, first *dataServer, twinsReason func() string) {
		first.kill()
		time.Sleep(2 * deadAfter)
		if record, _ := g.head.Load().Server(0); record.Address != "twin:1" || !record.Alive {
			t.Fatalf("the store lists %+v, and the new process says %q", record, twinsReason())
		}
	})
}
