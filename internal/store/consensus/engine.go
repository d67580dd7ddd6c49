package consensus

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net/http"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/config"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/etcdhttp"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3client"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3rpc"
	"go.etcd.io/etcd/server/v3/etcdserver/cindex"
	"go.etcd.io/etcd/server/v3/features"
	"go.etcd.io/etcd/server/v3/proxy/grpcproxy/adapter"
	"go.etcd.io/etcd/server/v3/storage"
	"go.etcd.io/raft/v3"
	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"

	"github.com/tidemark/tidemark/internal/store/consensus/fitness"
)

const (
	heartbeat = 50 * time.Millisecond
	// A follower campaigns after one to two of these without a heartbeat.
	electionTimeout = 700 * time.Millisecond

	// raftEntriesKept bounds raft's log in memory, which etcd counts in entries
	// and not bytes. A follower further behind is sent the whole database.
	raftEntriesKept = 2500
)

// engine is one run of the embedded etcd. It has no listener of its own.
type engine struct {
	*etcdserver.EtcdServer
	epoch     uint64
	raft      raft.Node
	loop      *ticking            // What etcd has in place of raft.
	entries   *raft.MemoryStorage // Has each entry before the member acknowledges it.
	measured  *measuredLog
	transport *rafthttp.Transport
	sender    *sparing // What etcd has in place of transport.
	peers     http.Handler
	backend   backend
	hears     atomic.Pointer[[]uint64] // Nil for everybody.
	heartbeat atomic.Bool              // One has reached raft since [engine.forgetSilentLeader] last looked.

	database cindex.ConsistentIndexer // Says how many entries the database has applied.
	loaded   time.Time
	trust    atomic.Int32 // A [trust].
	backed   atomic.Bool  // See [findings.backed].

	disk       fitness.Stopwatch // See [engine.timeDisk].
	passedOver passedOver

	compactingSince atomic.Pointer[time.Time] // Nil while no compaction is queued.

	releaseReaders func() // See [holdReaders].

	ctx    context.Context // Ends when the engine is told to stop.
	cancel context.CancelFunc
}

func etcdConfig(dataDir, name string, log *slog.Logger) config.ServerConfig {
	lg := etcdLogger(log)
	return config.ServerConfig{
		Name: name, DataDir: dataDir, Logger: lg,
		TickMs: uint(heartbeat.Milliseconds()), ElectionTicks: int(electionTimeout / heartbeat), PreVote: true,
		SnapshotCount: raftEntriesKept, SnapshotCatchUpEntries: raftEntriesKept, MaxSnapFiles: 1, MaxWALFiles: 2,
		QuotaBackendBytes: DefaultQuota, BackendFreelistType: bbolt.FreelistMapType,
		// Compaction holds the lock that writes need, so its batches are small.
		CompactionBatchLimit: 200, CompactionSleepInterval: 5 * time.Millisecond,
		MaxTxnOps: 128, MaxRequestBytes: 1536 << 10, MaxLearners: 1,
		WarningApplyDuration: time.Second, WarningUnaryRequestDuration: time.Second,
		BcryptCost: 10, DowngradeCheckTime: time.Minute, V2Deprecation: config.V2DeprDefault,
		ServerFeatureGate: features.NewDefaultServerFeatureGate(name, lg),
	}
}

func (m *Member) newEngine(ctx context.Context, p pass) (_ *engine, err error) {
	epoch, addresses := m.folder.read().Epoch, m.directory()
	cfg := etcdConfig(m.folder.path(etcdDir), m.cfg.Name, m.log)
	cfg.NewCluster, cfg.QuotaBackendBytes = p.found, m.cfg.QuotaBytes
	cfg.InitialClusterToken = clusterToken(m.cfg.Identity, epoch)
	cfg.InitialPeerURLsMap = types.URLsMap{}
	for name, a := range addresses {
		if cfg.InitialPeerURLsMap[name], err = types.NewURLs([]string{a.PeerURL}); err != nil {
			return nil, err
		}
	}
	// Any other member gives its address only in [engine.screen]. A founder has forgotten nothing.
	if p.found {
		cfg.PeerURLs = cfg.InitialPeerURLsMap[m.cfg.Name]
	}
	// Published only so that the members learn each other's URLs.
	if cfg.ClientURLs, err = types.NewURLs([]string{addresses[m.cfg.Name].URL}); err != nil {
		return nil, err
	}
	if cfg.PeerTLSInfo, err = m.peerTLS(); err != nil {
		return nil, err
	}
	e, err := newEngine(ctx, cfg, epoch, p.found || p.vouched)
	if err == nil {
		e.dialOn(m.cfg.Network)
		limitSilence(field[http.RoundTripper](e.transport, "pipelineRt").(*http.Transport))
	}
	return e, err
}

// newEngine loads etcd's data. Raft sends nothing until start, and hears nothing until [engine.screen].
func newEngine(ctx context.Context, cfg config.ServerConfig, epoch uint64, vouched bool) (*engine, error) {
	measured, err := openMeasuredLog(cfg.DataDir, vouched)
	if err != nil {
		return nil, err
	}
	held, release := context.WithCancel(context.WithoutCancel(ctx))
	cfg.Logger = holdReaders(cfg.Logger, held.Done())
	srv, err := etcdserver.NewServer(cfg)
	if err != nil {
		release()
		return nil, errors.Join(err, measured.file.Close())
	}
	measured.Storage = internal[storage.Storage](srv, "storage")
	reach(srv, "r", "storage").Set(reflect.ValueOf(measured))
	e := &engine{EtcdServer: srv, epoch: epoch, measured: measured, raft: internal[raft.Node](srv, "Node"), transport: internal[*rafthttp.Transport](srv, "transport")}
	e.loop = newTicking(e.raft)
	reach(srv, "r", "Node").Set(reflect.ValueOf(e.loop))
	e.entries = internal[*raft.MemoryStorage](srv, "raftStorage")
	e.database, e.loaded = field[cindex.ConsistentIndexer](srv, "consistIndex"), time.Now()
	e.sender = &sparing{Transport: e.transport, mayRefill: e.mayRefill, unanswered: map[uint64]appendAt{}}
	reach(srv, "r", "transport").Set(reflect.ValueOf(e.sender))
	e.releaseReaders = sync.OnceFunc(func() {
		e.transport.Pause() // Those that were held drop whatever they read.
		release()
	})
	e.ctx, e.cancel = context.WithCancel(ctx)
	return e, nil
}

// internal reaches into etcd for its raft node, log and transport. It exports no way
// to campaign, and the leader's record of its followers only as one expvar for
// the whole process. Its CutPeer and MendPeer hang a member that joined late.
// Every test of this package fails if an upgrade moves these fields.
func internal[T any](srv *etcdserver.EtcdServer, name string) T {
	return field[T](srv, "r", name)
}

// field reads an unexported field of the struct that p points to.
func field[T any](p any, path ...string) T { return reach(p, path...).Interface().(T) }

// reach returns such a field as a value that can also be set.
func reach(p any, path ...string) reflect.Value {
	v := reflect.ValueOf(p).Elem()
	for _, name := range path {
		v = v.FieldByName(name)
	}
	return reflect.NewAt(v.Type(), v.Addr().UnsafePointer()).Elem()
}

func (e *engine) start() {
	e.releaseReaders() // Unless screen has. etcd waits for them when it drops a peer, or stops.
	e.Start()
	e.GoAttach(e.watchCompactions)
	e.GoAttach(e.timeDisk)
	e.peers = etcdhttp.NewPeerHandler(e.Logger(), e.EtcdServer)
	e.backend = backend{
		kv:      adapter.KvServerToKvClient(v3rpc.NewQuotaKVServer(e.EtcdServer)),
		watcher: v3client.New(e.EtcdServer),
	}
}

// close must follow the end of every call into the backend.
func (e *engine) close() {
	e.cancel()
	_ = e.backend.watcher.Close() // It returns its own context's error.
	e.HardStop()
}

func (e *engine) member(name string) *membership.Member {
	for _, m := range e.Cluster().Members() {
		if m.Name == name {
			return m
		}
	}
	return nil
}

// handOver moves leadership, if this member has it, to a follower that is
// keeping up, other than the one given. A slow one is the last resort.
func (e *engine) handOver(ctx context.Context, except uint64) error {
	status := e.raft.Status()
	var heirs []uint64
	for id, p := range status.Progress {
		connected := !e.transport.ActiveSince(types.ID(id)).IsZero() // In an idle store, the dead keep up too.
		if connected && id != except && p.Match > 0 {
			heirs = append(heirs, id)
		}
	}
	if len(heirs) == 0 {
		return nil
	}
	if quick := slices.DeleteFunc(slices.Clone(heirs), e.passedOver.has); len(quick) > 0 {
		heirs = quick
	}
	heir := slices.MaxFunc(heirs, func(a, b uint64) int { return cmp.Compare(status.Progress[a].Match, status.Progress[b].Match) })
	ctx, cancel := context.WithTimeout(ctx, electionTimeout) // Raft gives up then too.
	defer cancel()
	if err := e.MoveLeader(ctx, status.ID, heir); err != nil {
		return errors.New("no other member took over as leader")
	}
	return nil
}

// etcdLogger passes on etcd's errors. Its warnings repeat many times a second
// while any peer is down, so they are for debugging.
func etcdLogger(log *slog.Logger) *zap.Logger {
	core := func(to slog.Level, from zap.LevelEnablerFunc) zapcore.Core {
		encoder := zapcore.NewConsoleEncoder(zapcore.EncoderConfig{MessageKey: "message", ConsoleSeparator: " "})
		return zapcore.NewCore(encoder, zapcore.AddSync(logWriter{log, to}), from)
	}
	verbose := log.Enabled(context.Background(), slog.LevelDebug)
	return zap.New(zapcore.NewTee(
		core(slog.LevelWarn, func(l zapcore.Level) bool { return l >= zap.ErrorLevel }),
		core(slog.LevelDebug, func(l zapcore.Level) bool { return verbose && l >= zap.InfoLevel && l < zap.ErrorLevel }),
	))
}

type logWriter struct {
	log   *slog.Logger
	level slog.Level
}

func (w logWriter) Write(line []byte) (int, error) {
	if bytes.HasPrefix(line, []byte("failed to update storage version")) {
		w.level = slog.LevelDebug // Every new database says so until its first commit.
	}
	w.log.Log(context.Background(), w.level, "etcd", "says", string(bytes.TrimSpace(line)))
	return len(line), nil
}
