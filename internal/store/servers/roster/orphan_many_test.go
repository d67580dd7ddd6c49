package roster

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/store/servers/ledger"
	"github.com/tidemark/tidemark/placement"
)

func TestOrphansPastThoseThatAreRecordedCountToo(t *testing.T) {
	run(t, 2, func(t *testing.T, g *rig) {
		s := g.servers[0]
		var forgotten []placement.Segment
		for i := range maxOrphans + 6 {
			g.put(fmt.Sprint(i), 0)
			forgotten = append(forgotten, g.segment(fmt.Sprint(i)))
		}
		s.kill()
		for _, seg := range forgotten {
			g.drop(seg.Name)
		}
		g.epoch.Store(g.version())
		g.elect(0)
		s.start()
		time.Sleep(2 * grace)
		if ledger.Accounted(g.head.Load(), s.id) || len(s.copyDisk()) != len(forgotten) {
			t.Fatalf("it has an account, or keeps only %s", s.names())
		}

		g.write(func(*placement.Snapshot) *placement.Delta { return putDelta(forgotten[1:]...) })
		s.wantMark("with all but one listed again", someOrphans)
		g.wantLeaving(s.id, "0 0") // As an orphan, and by the drop that stands for the restore here.
		s.holder.ReleaseOrphans()
		s.wantMark("after a release", noOrphans)
	})
}
