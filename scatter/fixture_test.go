package scatter_test

import (
	"fmt"
	"time"

	"github.com/tidemark/tidemark/feed"
	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/scatter"
)

// memory is a Source whose versions and ages are set by hand.
type memory struct{ views []*view }

type view struct {
	snapshot *placement.Snapshot
	age      time.Duration
}

func (v *view) Snapshot() *placement.Snapshot { return v.snapshot }
func (v *view) Age() time.Duration            { return v.age }
func (*view) Held() time.Duration             { return 0 }
func (v *view) Stale() bool                   { return v.age > 10*time.Second }

func (v *view) Version() (uint64, bool) {
	if v.snapshot == nil {
		return 0, false
	}
	return v.snapshot.Version(), true
}

func (m *memory) Current() scatter.View { return m.head() }

func (m *memory) head() *view {
	if len(m.views) == 0 {
		return &view{}
	}
	return m.views[len(m.views)-1]
}

func (m *memory) AtWithin(_ int, version uint64, _ ...string) (scatter.View, error) {
	for _, v := range m.views {
		if v.snapshot.Version() == version {
			return v, nil
		}
	}
	return nil, feed.ErrGone
}

// commit publishes the next version. The first one declares servers s0 to s7.
func (m *memory) commit(table placement.TableDelta) *memory {
	table.Name = "events"
	base, delta := m.head().snapshot, placement.Delta{Tables: []placement.TableDelta{table}}
	if base == nil {
		base = placement.Empty(0)
		for id := range placement.ServerID(8) {
			delta.Servers = append(delta.Servers, placement.Server{ID: id, Name: fmt.Sprint("s", id), Alive: true})
		}
	}
	return m.publish(base, &delta)
}

func (m *memory) publish(base *placement.Snapshot, delta *placement.Delta) *memory {
	next, err := base.Seal(delta)
	if err != nil {
		panic(err)
	}
	m.views = append(m.views, &view{snapshot: next})
	return m
}

func (m *memory) put(segments ...placement.Segment) *memory {
	return m.commit(placement.TableDelta{Put: segments})
}

func source(segments ...placement.Segment) *memory { return new(memory).put(segments...) }

func segment(id placement.SegmentID, online ...placement.ServerID) placement.Segment {
	return placement.Segment{ID: id, Name: fmt.Sprint("seg-", id), Start: int64(id), End: int64(id) + 1, Online: online}
}
