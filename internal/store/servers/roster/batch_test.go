package roster

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
)

// quickStorage asks for batches in a backlog, as a sidecar with a quick engine does.
type quickStorage struct {
	*dataServer
	largest atomic.Int64
}

func (*quickStorage) BacklogBatch() int { return 4 }

func (s *quickStorage) Load(ctx context.Context, segments []client.SegmentInfo) error {
	s.largest.Store(max(s.largest.Load(), int64(len(segments))))
	return s.dataServer.Load(ctx, segments)
}

func TestABacklogIsLoadedInTheBatchesThatTheStorageAsksFor(t *testing.T) {
	run(t, 1, func(t *testing.T, g *rig) {
		const segments = 20
		for i := range segments {
			g.put(fmt.Sprint("s", i), 0)
		}
		s := &quickStorage{dataServer: g.servers[0]}
		s.kill()
		clear(s.disk)
		cfg := s.config()
		cfg.Storage, cfg.Batch, cfg.Parallel = s, 1, 1
		_, stop := g.runHolder(cfg)
		defer stop()
		time.Sleep(5 * time.Second)
		if held := len(s.copyDisk()); held != segments || s.largest.Load() != 4 {
			t.Errorf("it reloaded %d of %d segments, at most %d at a time", held, segments, s.largest.Load())
		}
	})
}
