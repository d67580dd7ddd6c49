package roster

import (
	"testing"

	"github.com/tidemark/tidemark/internal/store/servers/ledger"
	"github.com/tidemark/tidemark/placement"
)

func TestAServerWhoseVolumeWasAwayBeforeARestoreHasNoAccountAfterIt(t *testing.T) {
	run(t, 2, func(t *testing.T, g *rig) {
		s := g.servers[0]
		epoch := g.forget(s)
		s.dir = t.TempDir()
		s.restartWith(nil)
		s.wantMark("while the store remembers what it had", noOrphans)

		g.epoch.Store(epoch)
		g.elect(0)
		s.wantMark("after the restore", unknownOrphans)
		g.servers[1].wantMark("in its first folder", noOrphans)
		s.restartWith(nil)
		s.wantMark("after a restart", unknownOrphans)

		s.holder.ReleaseOrphans()
		s.wantMark("after a release", noOrphans)
		g.epoch.Store(g.version())
		g.elect(1)
		s.wantMark("after another restore", noOrphans)
	})
}

func TestAServerThatARestoreMayHaveForgottenPassesForNewOnlyAfterTheRollCall(t *testing.T) {
	for due, want := range map[ledger.RollCall]mark{ledger.SinceRestore: unknownOrphans, ledger.SinceUpgrade: noOrphans, ledger.NotDue: noOrphans} {
		run(t, 2, func(t *testing.T, g *rig) {
			s := g.servers[1]
			g.forget(s)
			g.write(func(*placement.Snapshot) *placement.Delta {
				return &placement.Delta{Retire: []placement.ServerID{s.id}, Facts: []placement.Fact{due.Fact()}}
			})
			g.epoch.Store(g.version())
			g.elect(0)
			s.dir = t.TempDir()
			s.restartWith(nil)
			s.wantMark("with the roll call "+string(due), want)
		})
	}
}
