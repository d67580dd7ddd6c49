// Package ingest keeps a table equal to a Kafka topic. It keeps no state that outlasts it, so it can be killed at any time.
//
//	            ┌─▶ servers: each replica of a growing segment reads the partition, and answers
//	partition ──┤
//	            └─▶ tape ──▶ sealer: saves Parquet, and has the store replace the growing segment
//
// Each partition has one growing segment, whose uri is the only record of its offset. Every change drops that segment by its
// name, which says what rows it has, and adds the same rows again. So of two writers that began from one state, one is refused.
package ingest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/kafka"
	"github.com/tidemark/tidemark/internal/sql/mirror"
	"github.com/tidemark/tidemark/internal/sql/source"
	"github.com/tidemark/tidemark/internal/store/upgrade"
	"github.com/tidemark/tidemark/placement"
)

// Config says which topic is which table.
type Config struct {
	// Store should have been given to [mirror.AwaitLoads].
	Store        *client.Store
	Kafka        *kafka.Client
	Topic, Table string
	// Types overrule those that would be inferred, and those on record.
	Types []duck.Column
	// Time is the column that sealed segments' ranges are of. The default is the one on record, or else Kafka's.
	Time mirror.Bounds
	// Folder takes the table's sealed files.
	Folder source.Folder
	// A partition is sealed once its growing segment has SealBytes of JSON, or has had records for SealAge.
	SealBytes int64
	SealAge   time.Duration
	Logger    *slog.Logger
}

const (
	lookEvery = 500 * time.Millisecond
	// listEvery bounds how long another writer's commit goes unseen. A listing costs as much as the table.
	listEvery = 10 * time.Second
)

// Ingester is for one goroutine.
type Ingester struct {
	Config
	shop *workshop
	// wake asks for a new listing.
	wake    chan struct{}
	sealers map[string]*sealer // By their segments' names.
	running sync.WaitGroup
	tapes   map[int32]*tape

	table    table
	listedAt time.Time
	marker   marker
	// inspectedAt is when an inspection last found nothing amiss.
	inspectedAt time.Time
	// pending is the arrangement that servers are loading. Sealers hold back their commits, each of which would refuse it.
	pending atomic.Pointer[client.Change]
	// proposed are the growing segments that it adds, until a look has shown what came of it.
	proposed []growing
}

// New returns an ingester, which must be closed.
func New(cfg Config) (*Ingester, error) {
	shop, err := openWorkshop()
	return &Ingester{Config: cfg, shop: shop, wake: make(chan struct{}, 1), sealers: map[string]*sealer{}, tapes: map[int32]*tape{}}, err
}

// Close removes its unsealed work, which the next reads from Kafka again.
func (in *Ingester) Close() {
	for _, s := range in.sealers {
		s.stop()
	}
	in.running.Wait()
	for _, t := range in.tapes {
		t.keep(nil)
	}
	in.shop.close()
}

// Start makes the table if there is none, and waits for servers to read the topic. It fails for a mistake in the config.
// Once there is a table, any other failure is left to [Ingester.Run], which marks it and tries again.
func (in *Ingester) Start(ctx context.Context) error {
	for {
		err := in.arrange(ctx)
		switch {
		case ctx.Err() != nil, errors.As(err, new(mistake)):
			return fmt.Errorf("table %q: %w", in.Table, errors.Join(err, ctx.Err()))
		case err == nil, in.table.isOf(in.Topic):
			return nil
		case !mirror.MayPassLater(err):
			return fmt.Errorf("table %q: %w", in.Table, err)
		}
		in.Logger.Info("waiting for servers to read the topic", "table", in.Table, "reply", err)
	}
}

// Run seals, follows the topic's partitions and fields, and keeps the table's mark true, until ctx ends.
func (in *Ingester) Run(ctx context.Context) {
	for ticks := time.Tick(lookEvery); ctx.Err() == nil; {
		err := in.arrange(ctx)
		trouble := in.employSealers(ctx)
		if err == nil {
			err = cmp.Or(trouble, in.inspect(ctx))
		}
		in.mark(ctx, err)
		select {
		case <-in.wake:
			in.listedAt = time.Time{}
		case <-ticks:
		case <-ctx.Done():
		}
	}
}

// look reads the table's settings, and its growing segments if they may have changed.
func (in *Ingester) look(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, storePatience)
	defer cancel()
	cluster, err := in.Store.CurrentCluster(ctx)
	if err != nil {
		return err
	}
	if cluster.Format < uint64(upgrade.Format7) {
		return mistake{errors.New("a topic must wait until the upgrade has finished: run `tidemark upgrade finish`")}
	}
	next := table{version: cluster.Version, format: cluster.Format, settings: placement.Attrs{}}
	for _, t := range cluster.Tables {
		if t.Name == in.Table {
			next.settings, next.segments = t.Settings, t.Segments
		}
	}
	next.growing, next.listed = in.table.growing, in.table.listed
	changed := next.segments != in.table.segments || next.settings[settingBase] != in.table.settings[settingBase]
	if changed || time.Since(in.listedAt) >= listEvery {
		if err := next.list(ctx, in.Store, in.Table); err != nil {
			return err
		}
		in.listedAt = time.Now()
	}
	in.table = next
	if in.pending.Load() == nil {
		in.proposed = nil
	}
	in.trimTapes()
	return nil
}

// inspect looks now and then for what changes with no word to the store. After a failure it looks again at once.
func (in *Ingester) inspect(ctx context.Context) error {
	if time.Since(in.inspectedAt) < listEvery {
		return nil
	}
	// A table whose topic has become compacted is marked, and still sealed, since that keeps the most rows.
	err := cmp.Or(in.keepColumnsFile(ctx), in.Kafka.CheckKept(ctx, in.Topic))
	if err == nil {
		in.inspectedAt = time.Now()
	}
	return err
}

// employSealers keeps one for each growing segment, listed or proposed, and returns what holds up the first that is held up.
func (in *Ingester) employSealers(ctx context.Context) (trouble error) {
	listed := map[string]bool{}
	for _, g := range slices.Concat(in.table.growing, in.proposed) {
		if g.Topic != in.Topic {
			continue
		}
		listed[g.name] = true
		// One whose commit has been undone since has ended, and must begin again.
		if s := in.sealers[g.name]; s == nil || s.endedBy(in.table.listed) {
			in.sealers[g.name] = in.startSealer(ctx, g)
		}
		trouble = cmp.Or(trouble, in.sealers[g.name].report().trouble)
	}
	for name, s := range in.sealers {
		if !listed[name] {
			s.stop()
			delete(in.sealers, name)
		}
	}
	return trouble
}

// reports returns what the sealers of the listed segments say, by partition.
func (in *Ingester) reports() map[int32]report {
	reports := map[int32]report{}
	for _, g := range in.table.growing {
		if s := in.sealers[g.name]; s != nil {
			reports[g.Partition] = s.report()
		}
	}
	return reports
}

// mistake is a failure that only another config can mend.
type mistake struct{ error }
