package roster

import (
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/store/servers/ledger"
)

// mark is what the ledger says of a server's orphans.
type mark string

const noOrphans, someOrphans, unknownOrphans mark = "none", "some", "unknown"

func (s *dataServer) mark() mark {
	head := s.rig.head.Load()
	record, _ := head.ServerByName(s.name)
	for e := range ledger.On(head, record.ID) {
		if e.IsOrphan(record.ID) {
			return someOrphans
		}
	}
	if ledger.Accounted(head, record.ID) {
		return noOrphans
	}
	return unknownOrphans
}

func TestTheLedgerSaysWhetherAServerKeepsOrphans(t *testing.T) {
	run(t, 3, func(t *testing.T, g *rig) {
		want := func(when string, marks ...mark) {
			t.Helper()
			time.Sleep(2 * deadAfter)
			for i, s := range g.servers {
				if s.mark() != marks[i] {
					t.Fatalf("%s, server %d has %q, want %q", when, i, s.mark(), marks[i])
				}
			}
		}
		g.put("forgotten", 0, 1)
		g.servers[0].kill()
		g.servers[1].kill()
		g.drop("forgotten")
		want("before the restore", noOrphans, noOrphans, noOrphans)

		g.epoch.Store(g.head.Load().Version())
		g.elect(0)
		g.servers[0].start()
		want("after it", someOrphans, unknownOrphans, noOrphans)
		g.servers[0].kill()
		g.elect(1)
		want("after an election", someOrphans, unknownOrphans, noOrphans)

		g.servers[0].start()
		g.servers[1].start()
		want("once both have returned", someOrphans, someOrphans, noOrphans)
		g.servers[0].holder.ReleaseOrphans()
		want("after a release", noOrphans, someOrphans, noOrphans)
	})
}
