package roster

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
)

// pickyDisk can load one segment. A batch with any other reads a little, and fails as a whole.
type pickyDisk struct {
	*dataServer
	sound string
}

func (d pickyDisk) Load(ctx context.Context, batch []client.SegmentInfo) error {
	if slices.ContainsFunc(batch, func(s client.SegmentInfo) bool { return s.Name != d.sound }) {
		time.Sleep(time.Second)
		client.LoadAdvanced(ctx)
		return errors.New("cannot load")
	}
	return d.dataServer.Load(ctx, batch)
}

func TestAServerCatchesUpThroughASoundLoadThatSharedItsBatchWithBadOnes(t *testing.T) {
	run(t, 3, func(_ *testing.T, g *rig) {
		s := g.servers[1]
		s.kill()
		time.Sleep(2 * deadAfter)
		cfg := s.config()
		for i := range cfg.Batch {
			g.put(fmt.Sprint(i), 0, 1, 2)
		}
		s.advances.Store(true)
		s.delay.Store(int64(5 * time.Minute))
		cfg.Storage = pickyDisk{s, "0"}
		s.holder, s.stop = g.runHolder(cfg)
		s.stopped = false
		time.Sleep(4 * time.Minute)
		g.wantPlaced("0", "[0 2] [1]")
		s.wantCatchingUp("while the sound load advances", true)

		time.Sleep(3 * time.Minute)
		g.wantPlaced("0", "[0 1 2] []")
		s.wantCatchingUp("with only bad loads left", false)
		s.kill()
	})
}
