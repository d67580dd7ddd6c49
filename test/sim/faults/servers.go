package faults

import (
	"slices"
	"time"

	"github.com/tidemark/tidemark/test/sim/world"
)

// onServer aims a fault at a server that nothing else has in hand.
func onServer(harm func(*nemesis, *world.Server)) func(*nemesis) {
	return func(n *nemesis) {
		servers := n.Servers()
		n.Shuffle(len(servers), func(i, j int) { servers[i], servers[j] = servers[j], servers[i] })
		heirs, leavers := n.Model.Heirs()
		if aims := pick(n, [][]string{heirs, heirs, leavers, nil}); len(aims) > 0 {
			servers = slices.Insert(servers, 0, n.Server(pick(n, aims)))
		}
		for _, s := range servers {
			if s.InHand.TryLock() {
				defer s.InHand.Unlock()
				harm(n, s)
				return
			}
		}
	}
}

func (n *nemesis) restartServer(s *world.Server) {
	s.Kill()
	n.hold()
	s.Start()
}

// withoutReloading may keep a server from fetching again what it has lost, which would hide the loss at once.
func (n *nemesis) withoutReloading(s *world.Server, lose func()) {
	if n.IntN(3) == 0 {
		lose()
		n.wait(5 * time.Second)
		return
	}
	s.FailsLoads.Store(true)
	lose()
	n.set(&s.FailsLoads, s.Name+" fails its loads")
}

func (n *nemesis) wipeVolume(s *world.Server) {
	s.Wipe()
	n.wait(3 * time.Second)
	n.withoutReloading(s, s.Start)
}

func (n *nemesis) takeVolumeAway(s *world.Server) {
	s.Unmount()
	n.wait(3 * time.Second)
	n.withoutReloading(s, s.Start)
	s.Remount()
	n.wait(10 * time.Second)
	s.Start()
}

func (n *nemesis) loseCopy(s *world.Server) {
	if held := s.Holds(); len(held) > 0 {
		n.withoutReloading(s, func() { s.Lose(pick(n, held)) })
	}
}
