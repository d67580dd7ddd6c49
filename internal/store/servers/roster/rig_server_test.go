package roster

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"maps"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/backoff"
	"github.com/tidemark/tidemark/placement"
)

// dataServer is a real holder over a disk in memory. The disk checks every
// unload against the rig's own record of what was online when.
type dataServer struct {
	rig          *rig
	name, dir    string
	id           placement.ServerID
	stores       []string // Nil means every member.
	gate         gate
	delay        atomic.Int64
	broken       atomic.Bool // Loads fail.
	advances     atomic.Bool // Its slow loads say so.
	failsUnloads atomic.Bool
	digest       atomic.Pointer[string]   // Of every replica.
	firstRow     atomic.Pointer[string]   // Of every growing replica.
	unloadWait   atomic.Int64             // A duration, before each unload deletes.
	reportWait   atomic.Int64             // A duration, which each report of progress takes.
	consumer     atomic.Pointer[consumer] // Of every growing replica. Nil keeps up.
	earlier      bool                     // It is of a build that reports no progress.
	holder       *client.Holder
	stop         func()
	stopped      bool

	mu    sync.Mutex
	disk  map[uint64]client.SegmentInfo
	loads int
}

func (s *dataServer) config() client.HolderConfig {
	stores := s.stores
	for _, m := range s.rig.members {
		if s.stores == nil {
			stores = append(stores, m.url)
		}
	}
	dial := func(_ context.Context, _, addr string) (net.Conn, error) {
		i := slices.IndexFunc(s.rig.members, func(m *member) bool { return strings.HasSuffix(m.url+":80", addr) })
		if i < 0 { // A refused twin looks for the first server, but the rig's servers listen nowhere.
			return nil, syscall.ECONNREFUSED
		}
		m := s.rig.members[i]
		return m.listener.dial(&s.gate, &m.gate)
	}
	var storage client.Storage = s
	if s.earlier {
		storage = struct{ client.Storage }{s}
	}
	return client.HolderConfig{
		Name: s.name, Address: s.name + ":1", Identity: "store", Stores: stores, Storage: storage, Dir: s.dir, Batch: 8, Logger: quiet,
		HTTP: &http.Client{Transport: &http.Transport{DialContext: dial, DisableKeepAlives: true}},
	}
}

func (s *dataServer) start() {
	s.holder, s.stop = s.rig.runHolder(s.config())
	s.stopped = false
}

func (s *dataServer) kill() {
	s.stop()
	s.stopped = true
}

// runHolder runs a holder until stop is called or the test's cleanup.
func (g *rig) runHolder(cfg client.HolderConfig) (_ *client.Holder, stop func()) {
	holder, err := client.NewHolder(cfg)
	if err != nil {
		g.t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { holder.Run(ctx) })
	stop = func() {
		cancel()
		running.Wait()
	}
	g.t.Cleanup(stop)
	return holder, stop
}

// restartWith replaces the process and its disk; nil is an empty one.
func (s *dataServer) restartWith(disk map[uint64]client.SegmentInfo) {
	s.kill()
	s.mu.Lock()
	s.disk = maps.Clone(disk)
	s.mu.Unlock()
	s.start()
}

func (s *dataServer) copyDisk() map[uint64]client.SegmentInfo {
	s.mu.Lock()
	defer s.mu.Unlock()
	return maps.Clone(s.disk)
}

// names lists the segments on the disk.
func (s *dataServer) names() string {
	var names []string
	for _, seg := range s.copyDisk() {
		names = append(names, seg.Name)
	}
	slices.Sort(names)
	return strings.Join(names, " ")
}

func (s *dataServer) wantHolds(want string) {
	s.rig.t.Helper()
	if got := s.names(); got != want {
		s.rig.t.Fatalf("%s holds %q, want %q", s.name, got, want)
	}
}

func (s *dataServer) wantReleased(want int) {
	s.rig.t.Helper()
	if got := s.holder.Stats().Released; got != want {
		s.rig.t.Errorf("%s has %d replicas released, want %d", s.name, got, want)
	}
}

func (s *dataServer) IDs() iter.Seq[uint64] { return maps.Keys(s.copyDisk()) }

func (s *dataServer) Lookup(id uint64) (client.SegmentInfo, bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	seg, ok := s.disk[id]
	return seg, ok
}

func (s *dataServer) Digest(uint64) string { return *cmp.Or(s.digest.Load(), new("")) }

func (s *dataServer) FirstRow(uint64) string { return *cmp.Or(s.firstRow.Load(), new("")) }

// consumer gives a replica's progress at some time. Both are in epoch milliseconds.
type consumer func(now int64) int64

func (s *dataServer) Progress() map[uint64]int64 {
	at := time.Now().UnixMilli()
	if c := s.consumer.Load(); c != nil {
		at = (*c)(at)
	}
	time.Sleep(time.Duration(s.reportWait.Load()))
	s.mu.Lock()
	defer s.mu.Unlock()
	times := map[uint64]int64{}
	for id, seg := range s.disk {
		if seg.Growing {
			times[id] = at
		}
	}
	return times
}

func (s *dataServer) Load(ctx context.Context, segments []client.SegmentInfo) error {
	delay := time.Duration(s.delay.Load())
	for ; s.advances.Load() && delay > time.Second && backoff.Sleep(ctx, time.Second); delay -= time.Second {
		client.LoadAdvanced(ctx)
	}
	// A timer that is already due can crash the race detector inside a bubble (Go 1.26).
	if delay > 0 && !backoff.Sleep(ctx, delay) || s.broken.Load() {
		return errors.New("cannot load")
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.disk == nil {
		s.disk = map[uint64]client.SegmentInfo{}
	}
	for _, seg := range segments {
		if err := seg.CheckDigest(s.FirstRow(seg.ID)); err != nil {
			return err
		}
		s.disk[seg.ID] = seg
		s.loads++
	}
	return nil
}

func (s *dataServer) UnloadIf(ids []uint64, allowed func() error) error {
	time.Sleep(time.Duration(s.unloadWait.Load()))
	if err := allowed(); err != nil {
		return err
	}
	return s.Unload(ids)
}

func (s *dataServer) Unload(ids []uint64) error {
	if s.failsUnloads.Load() {
		return context.DeadlineExceeded
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, id := range ids {
		if at, ever := s.rig.listed.Load(replica{s.id, id}); ever && s.rig.epoch.Load() == 0 {
			if at := at.(time.Time); at.IsZero() || time.Since(at) < grace {
				s.rig.t.Errorf("%s unloads %s, which it owed until %v; it is now %v", s.name, s.disk[id].Name, at, time.Now())
			}
		}
		delete(s.disk, id)
	}
	return nil
}
