package sql

import (
	"context"
	"fmt"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/backoff"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestASteadyWriterHoldsUpNoDropForEver(t *testing.T) {
	s := newScene(t, "--settle=500ms")
	s.write("t/old.parquet", "SELECT 1 AS n")
	s.write("t/kept.parquet", "SELECT 2 AS n")
	s.sync()
	s.remove("t/old.parquet")
	ctx, stop := context.WithCancel(t.Context())
	var writer sync.WaitGroup
	defer writer.Wait()
	defer stop()
	writer.Go(func() {
		for i := 0; backoff.Sleep(ctx, 250*time.Millisecond); i++ {
			s.save(".next", s.bytes("t/kept.parquet"))
			testkit.Check(os.Rename(s.path(".next"), s.path(fmt.Sprintf("t/%d.parquet", i))))
		}
	})
	s.sync("t")
	s.check("SELECT DISTINCT n FROM t")
}
