package store_test

import (
	"context"
	"slices"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
)

func TestALargeImportOfLinesWithNoServersOutlastsMoves(t *testing.T) {
	f := start(t, clustertest.Options{Servers: 1})
	f.apply(declare("x"), declare("y"))
	old := generation(1, "x")[:justStaged]
	f.load(old)
	file := slices.Clone(old)
	for i := range file {
		file[i].Rows, file[i].Replicas = 3, nil
	}
	importing, stop := context.WithCancel(f.ctx)
	defer stop()
	var movers errgroup.Group
	for _, s := range old[:4] {
		movers.Go(func() error {
			for from, to := "x", "y"; importing.Err() == nil; from, to = to, from {
				if _, err := f.Store().Apply(f.ctx, ops(move("t", s.Name, from, to))); err != nil {
					return err
				}
			}
			return nil
		})
	}
	_, err := f.Store().Import(f.ctx, jsonLines(file), f.asOfNow(client.ImportOptions{}))
	stop()
	f.must(movers.Wait())
	f.must(err)
	for name, s := range f.head() {
		if s.Rows != 3 {
			t.Fatalf("%s has %d rows", name, s.Rows)
		}
	}
}
