package world

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/backoff"
	"github.com/tidemark/tidemark/test/sim/model"
)

// volume is a [client.Storage] and a [client.Grower], with the holder's folder on it.
type volume struct {
	server *Server
	dir    string

	mu       sync.Mutex
	replicas map[uint64]replica
	hidden   sync.Map        // The ids that an unload has failed to delete.
	life     context.Context // Of the process that has it mounted.
}

func (v *volume) mount(life context.Context) {
	v.life = life
	v.hidden.Clear()
}

// await returns once a fault is over, or the process is.
func (v *volume) await(fault *atomic.Bool) {
	for fault.Load() && backoff.Sleep(v.life, 100*time.Millisecond) {
	}
}

type replica struct {
	info client.SegmentInfo
	copy *model.Copy
}

func (v *volume) get(id uint64) (replica, bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	r, ok := v.replicas[id]
	return r, ok
}

func (v *volume) each(visit func(*model.Copy)) {
	v.mu.Lock()
	all := slices.Collect(maps.Values(v.replicas))
	v.mu.Unlock()
	for _, r := range all {
		visit(r.copy)
	}
}

func (v *volume) remove(id uint64, record func(*model.Copy)) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if r, ok := v.replicas[id]; ok {
		delete(v.replicas, id)
		record(r.copy)
	}
}

func (v *volume) delay() time.Duration {
	if v.server.Hung.Load() {
		return time.Hour
	}
	if v.server.Slow.Load() {
		return 3 * time.Second
	}
	return 20 * time.Millisecond
}

func (v *volume) IDs() iter.Seq[uint64] {
	var ids []uint64
	v.each(func(c *model.Copy) { ids = append(ids, c.ID) })
	return slices.Values(ids)
}

func (v *volume) Lookup(id uint64) (client.SegmentInfo, bool) {
	r, ok := v.get(id)
	_, hidden := v.hidden.Load(id)
	return r.info, ok && !hidden
}

func (v *volume) Load(ctx context.Context, replicas []client.SegmentInfo) error {
	if !backoff.Sleep(ctx, v.delay()) {
		return ctx.Err()
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	for _, info := range replicas {
		data := v.server.w.Model.Open(info.URI)
		if data == nil || data.Broken.Load() || v.server.FailsLoads.Load() {
			return errors.New("the data cannot be fetched")
		}
		if _, held := v.replicas[info.ID]; !held {
			v.replicas[info.ID] = replica{info, v.server.w.Model.Load(v.server.Name, info.ID, data)}
		}
	}
	return nil
}

func (v *volume) Unload(ids []uint64) error { return v.UnloadIf(ids, func() error { return nil }) }

func (v *volume) UnloadIf(ids []uint64, allowed func() error) error {
	v.await(&v.server.HoldsUnloads)
	if err := cmp.Or(allowed(), v.life.Err()); err != nil {
		return err
	}
	if v.server.FailsUnloads.Load() {
		for _, id := range ids {
			v.hidden.Store(id, true)
		}
		return errors.New("the disk is read-only")
	}
	for _, id := range ids {
		v.hidden.Delete(id)
		v.remove(id, v.server.w.Model.Unload)
	}
	time.Sleep(v.delay())
	return nil
}

func (v *volume) Progress() map[uint64]int64 {
	progress := map[uint64]int64{}
	v.each(func(c *model.Copy) {
		if c.Data.Growing {
			_, readTo := v.server.w.Model.Read(c)
			progress[c.ID] = readTo.UnixMilli()
		}
	})
	if v.server.SlowReports.Load() {
		time.Sleep(100 * time.Millisecond)
	}
	v.await(&v.server.HoldsReports)
	return progress
}
