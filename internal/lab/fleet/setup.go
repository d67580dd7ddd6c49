package fleet

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/fleet/scene"
	"github.com/tidemark/tidemark/internal/lab/jsonl"
	"github.com/tidemark/tidemark/internal/netx/httpx"
)

// baseFile has a version whose placement is exactly the generated one.
const baseFile = "base"

// setUp loads the placement, lets the routers start, and waits until every node is well.
func (m *Machine) setUp(ctx context.Context, group *errgroup.Group) error {
	if _, err := m.awaitFleet(ctx, 0); err != nil {
		return err
	}
	m.cfg.Progress("every server is up")
	if err := m.loadPlacement(ctx); err != nil {
		return err
	}
	m.cfg.Progress("the placement is loaded")
	l, err := m.listen(scene.Side)
	if err != nil {
		return err
	}
	group.Go(func() error { return httpx.Serve(ctx, l, httpx.Health(), 0) })
	base, err := m.awaitFleet(ctx, m.scene.Routers)
	if err != nil {
		return err
	}
	return writeNumber(m.scratch(baseFile), base)
}

// tableSettings are every table's.
var tableSettings = map[string]string{"replicas": "3"}

func (m *Machine) loadPlacement(ctx context.Context) error {
	lines, pipe := io.Pipe()
	defer lines.Close()
	go func() { pipe.CloseWithError(jsonl.Write(pipe, m.fleet.Segments())) }()
	said := time.Now()
	if _, err := m.store.Import(ctx, lines, client.ImportOptions{Progress: func(p client.ImportProgress) {
		if time.Since(said) > sayEvery {
			m.cfg.Progress(fmt.Sprintf("imported %d of %d segments", p.Committed, p.Lines))
			said = time.Now()
		}
	}}); err != nil {
		return err
	}
	var settings client.Change
	for table := range m.fleet.Tables() {
		settings.Ops = append(settings.Ops, client.Op{Op: client.OpTable, Segment: client.Segment{Table: table}, Settings: tableSettings})
	}
	_, err := m.store.Apply(ctx, settings)
	return err
}

// awaitFleet returns a version at which every server is up with all its replicas online, once so many routers are ready.
func (m *Machine) awaitFleet(ctx context.Context, routers int) (version uint64, err error) {
	err = m.until(ctx, "see the fleet well", func() error {
		view, err := m.store.CurrentCluster(ctx)
		if err != nil {
			return err
		}
		version = view.Version
		well := slices.DeleteFunc(view.Servers, func(s client.ClusterServer) bool { return s.State != client.Up || !s.Connected || s.Offline > 0 })
		ready := slices.DeleteFunc(view.Routers, func(r client.ClusterRouter) bool { return !r.Ready })
		if len(well) < m.scene.Fleet.Servers || len(ready) < routers || routers > 0 && view.Counted != version {
			return fmt.Errorf("%d servers and %d routers are, at version %d", len(well), len(ready), version)
		}
		return nil
	})
	return version, err
}
