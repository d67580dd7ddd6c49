// Package server is a data server's engine that runs the parts of SQL statements in DuckDB or by package scan, over Parquet files and streams.
package server

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/dataserver"
	"github.com/tidemark/tidemark/internal/backoff"
	"github.com/tidemark/tidemark/internal/durable"
	"github.com/tidemark/tidemark/internal/hybrid"
	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/kafka"
	"github.com/tidemark/tidemark/internal/sql/lake"
	"github.com/tidemark/tidemark/internal/sql/narrow"
	"github.com/tidemark/tidemark/internal/sql/scan"
	"github.com/tidemark/tidemark/internal/sql/syntax"
)

// Config describes a server. The engine supplies Storage and Query.
type Config struct {
	dataserver.Config
	// Memory is the most bytes that DuckDB may use.
	Memory int64
	// ColumnMemory is the most that the scan's decoded columns may take besides. The default is half as much.
	ColumnMemory int64
	// Threads is the most that a large part may use, if it is alone. The default is one, since with every core the p99 of
	// dashboards beside such a part rose up to eightfold. Raise it on servers that answer only large aggregates, which then take
	// about a fifth less time: see journal/statements-in-duckdb.md.
	Threads int
	// PartialMemory is the most that sealed segments' partial results may take besides. The default is a sixteenth of Memory.
	PartialMemory int64
	// NoPartials keeps none, so every scan reads its rows. It is for comparisons in which no system may cache results.
	// Panels that refresh then cost several times as much: see journal/partial-results.md.
	NoPartials bool
	// Streams is the folder of the files that growing segments follow. Without it, the server takes none.
	Streams string
	// Kafka has the topics that growing segments follow. Without it, the server takes none.
	Kafka *kafka.Client
}

// Run serves until ctx ends, or until DuckDB has failed for good. A new process is then the only cure.
func Run(ctx context.Context, cfg Config) error {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	// A start clears away unfinished work, which must not be that of a server that is running.
	unlock, err := durable.Lock(cfg.Dir, "holder.lock")
	if err != nil {
		return err
	}
	e, err := open(ctx, filepath.Join(cfg.Dir, "segments"), cfg.Memory, cmp.Or(cfg.Threads, 1), cmp.Or(cfg.Logger, slog.Default()))
	if err := errors.Join(err, unlock()); err != nil { // dataserver.New takes the same lock.
		return err
	}
	// The database is left open, since a cancelled query may still be in it when the server returns.
	cfg.Storage, cfg.Query = e, e.query
	// Requests beyond DuckDB's workers would wait for one unseen by routers, and in no fair order.
	cfg.Workers = min(cmp.Or(cfg.Workers, runtime.GOMAXPROCS(0)), duck.Workers(cfg.Memory))
	e.allowScans(cmp.Or(cfg.ColumnMemory, cfg.Memory/2), cfg.Memory/4/int64(cfg.Workers))
	server, err := dataserver.New(cfg.Config)
	if err != nil {
		return err
	}
	if memory := cmp.Or(cfg.PartialMemory, cfg.Memory/16); memory > 0 && !cfg.NoPartials {
		e.partials = newPartials(memory)
		e.partials.register(server.Metrics())
	}
	server.Metrics().MustRegister(prometheus.NewGaugeFunc(
		prometheus.GaugeOpts{Name: "tidemark_server_column_bytes", Help: "Memory that the scan's decoded columns take."},
		func() float64 { return float64(e.columns.Bytes() + e.formulas.Bytes()) }))
	e.lost, e.broke = server.Holder().Lost, stop
	e.streams, e.kafka, e.stateOf = cfg.Streams, cfg.Kafka, server.Holder().State
	e.name, e.identity, e.store = cfg.Name, cfg.Identity, server.Store()
	server.HandleWrite("POST "+hybrid.CountPath, e.serveCount)
	var watching sync.WaitGroup
	watching.Go(func() { e.watchWorkers(ctx, server.Holder()) })
	watching.Go(func() {
		for pause := scrubPause; !e.auditCopies(ctx) && backoff.Sleep(ctx, pause); {
			pause = min(2*pause, time.Hour)
		}
	})
	watching.Go(func() {
		for backoff.Sleep(ctx, scrubPause) {
			e.scrub(ctx)
		}
	})
	watching.Go(func() {
		// A server that is stopping still stands in for others.
		for serving := server.Serving(); serving.Err() == nil; backoff.Sleep(serving, lookPause) {
			e.look(serving)
		}
	})
	err = server.Run(ctx)
	stop(nil)
	watching.Wait()
	e.following.Wait()
	if fatal, ok := errors.AsType[*duck.Error](context.Cause(ctx)); ok {
		return fatal
	}
	return err
}

type engine struct {
	dir       string
	db        *duck.DB
	checker   *duck.DB // For loads. It believes no footer.
	lakes     lake.Finder
	functions *syntax.Functions
	vetted    *lru.Cache[[32]byte, struct{}]
	threads   int          // for a large part that is alone
	running   atomic.Int64 // parts, in DuckDB
	held      sync.Map     // From id to *replica.
	unloading sync.Mutex   // Keeps an audit or a look from describing a copy that has just gone.
	lookedAt  atomic.Int64 // A bootclock.Instant: see [engine.look].
	// lookFailed says that the last look gave the store no word that it can use.
	lookFailed atomic.Bool

	columns     *scan.Cache[decoding]
	formulas    *scan.Cache[decoding]
	partials    *partials // nil if none are kept
	decoders    decoders
	zones       narrow.Zones
	groupMemory int64 // for one scan
	habits      habits
	logDecline  rate.Sometimes

	name, identity string    // The server's, and its store's.
	unshared       sync.Once // Warns that bookmarks are.
	streams        string
	kafka          *kafka.Client
	growing        sync.Map        // The ids of growing replicas.
	life           context.Context // Streams are followed until it ends.
	following      sync.WaitGroup
	sweeper        sweeper

	logger  *slog.Logger
	store   *client.Store
	lost    func(ids ...uint64)
	stateOf func(id uint64) client.HoldingState
	broke   func(error)
	doubts  chan struct{} // of its workers
}

func open(ctx context.Context, dir string, memory int64, threads int, logger *slog.Logger) (e *engine, err error) {
	e = &engine{life: ctx, logger: logger, doubts: make(chan struct{}, 1), logDecline: rate.Sometimes{First: 10, Interval: time.Minute}}
	e.threads = duck.Cores(threads)
	e.allowScans(0, 0)
	if e.dir, err = filepath.Abs(dir); err != nil {
		return nil, err
	}
	if err := os.MkdirAll(e.dir, 0o750); err != nil {
		return nil, err
	}
	if e.vetted, err = lru.New[[32]byte, struct{}](4096); err != nil {
		return nil, err
	}
	if e.db, err = duck.Open(duck.Config{Memory: memory, Dir: e.dir, Apart: true, LogReads: true, ForParts: true, Cores: e.threads}); err != nil {
		return nil, err
	}
	if e.checker, err = duck.Open(duck.Config{Memory: memory, Dir: e.dir, IgnoreStatistics: true}); err != nil {
		e.db.Close()
		return nil, err
	}
	if e.functions, err = syntax.ListFunctions(ctx, e.db); err == nil {
		err = e.reopen(ctx)
	}
	if err != nil {
		e.close()
		return nil, err
	}
	return e, nil
}

// allowScans must come before any load or query.
func (e *engine) allowScans(columnMemory, groupMemory int64) {
	e.columns, e.formulas = scan.NewCaches[decoding](columnMemory)
	e.groupMemory, e.decoders = groupMemory, newDecoders()
	e.sweeper.removed = e.forgetColumns
}

func (e *engine) close() {
	e.db.Close()
	e.checker.Close()
}
