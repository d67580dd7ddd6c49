package faults

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/test/sim/model"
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

// takeDiskAway leaves the server its folder, and all its copies but one.
func (n *nemesis) takeDiskAway(s *world.Server) {
	if held := s.Holds(); len(held) > 0 {
		s.UnmountPart(pick(n, held))
		n.withoutReloading(s, s.Start)
		s.Remount()
		s.Start()
	}
}

// returnVolumeLate takes a volume away, perhaps while its streams lag. It stays away while copies are loaded
// and unloaded in its place, and returns once other servers have lost some of its rows.
func (n *nemesis) returnVolumeLate(s *world.Server) {
	s.Stalled.Store(n.IntN(2) == 0)
	n.wait(20 * time.Second)
	held := slices.DeleteFunc(s.Holds(), func(d *model.Data) bool { return len(d.Rows) == 0 })
	s.Unmount()
	s.Stalled.Store(false)
	s.Start()
	n.wait(10*time.Second + 4*n.Config.Grace)

	var losing sync.WaitGroup
	for _, heir := range n.heirsOf(held) {
		if heir.InHand.TryLock() {
			fault := pick(n, []*atomic.Bool{&heir.FailsLoads, &heir.Stalled})
			losing.Go(func() {
				defer heir.InHand.Unlock()
				heir.Wipe()
				fault.Store(true)
				heir.Start()
				time.Sleep(15*time.Second + 2*n.Config.Grace)
				fault.Store(false)
			})
		}
	}
	n.wait(15 * time.Second)
	s.Remount()
	s.Start()
	losing.Wait()
}

// heirsOf draws some data, often a stream, and returns the servers that have any of its rows.
func (n *nemesis) heirsOf(held []*model.Data) []*world.Server {
	if len(held) == 0 {
		return nil
	}
	drawn := pick(n, held)
	if i := slices.IndexFunc(held, func(d *model.Data) bool { return d.Growing }); i >= 0 && n.IntN(2) == 0 {
		drawn = held[i]
	}
	shares := func(d *model.Data) bool {
		return len(d.Rows) > 0 && (slices.Contains(drawn.Rows, d.Rows[0]) || slices.Contains(d.Rows, drawn.Rows[0]))
	}
	return slices.DeleteFunc(n.Servers(), func(s *world.Server) bool { return !slices.ContainsFunc(s.Holds(), shares) })
}

func (n *nemesis) loseCopy(s *world.Server) {
	if held := s.Holds(); len(held) > 0 {
		n.withoutReloading(s, func() { s.Lose(pick(n, held)) })
	}
}

// pauseServer is what others see of a paused sidecar: its messages and its unloads wait, while its streams read on.
func (n *nemesis) pauseServer(s *world.Server) {
	defer n.Net.Isolate(s.Name)()
	s.HoldsReports.Store(true)
	defer s.HoldsReports.Store(false)
	n.set(&s.HoldsUnloads, s.Name+" is paused")
}
