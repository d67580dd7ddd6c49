package history

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/tidemark/tidemark/internal/protocol/logentry"
	"github.com/tidemark/tidemark/placement"
)

// Past holds everything that a run of entries touched, as it was before them.
// A nil value means that the thing did not exist.
type Past struct {
	Segments map[Ref]*placement.Segment
	Servers  map[placement.ServerID]*placement.Server
	Tables   map[string]placement.Attrs // The settings, empty if there were none.
}

// Before works out the past of a run of entries.
func Before(entries []logentry.Entry) (*Past, error) {
	p := newPast()
	return p, p.read(context.Background(), entries, func(ref Ref, old *placement.Segment) error {
		p.keepSegment(ref, old)
		return nil
	})
}

func newPast() *Past {
	return &Past{Segments: map[Ref]*placement.Segment{}, Servers: map[placement.ServerID]*placement.Server{}, Tables: map[string]placement.Attrs{}}
}

// read keeps the servers and tables of entries, and hands on what [Step.Touched] yields.
func (p *Past) read(ctx context.Context, entries []logentry.Entry, touched func(Ref, *placement.Segment) error) error {
	for _, e := range entries {
		if err := ctx.Err(); err != nil {
			return err
		}
		step, err := Scan(e)
		if err != nil {
			return err
		}
		for ref, old := range step.Touched() {
			if err := cmp.Or(touched(ref, old), ctx.Err()); err != nil {
				return err
			}
		}
		for _, old := range step.Before.Servers {
			keepFirst(p.Servers, old.ID, &old)
		}
		for _, id := range step.Before.Retire {
			keepFirst(p.Servers, id, nil)
		}
		for _, t := range step.Before.Tables {
			if t.Drop || t.Settings != nil {
				keepFirst(p.Tables, t.Name, t.Settings)
			}
		}
	}
	return nil
}

// keepSegment copies what it keeps, which would otherwise keep the whole decoded entry alive.
func (p *Past) keepSegment(ref Ref, old *placement.Segment) {
	if _, kept := p.Segments[ref]; kept {
		return
	}
	ref.Name = strings.Clone(ref.Name)
	if old != nil {
		old = new(*old)
		old.Name = ref.Name
	}
	p.Segments[ref] = old
}

func keepFirst[K comparable, V any](m map[K]V, key K, value V) {
	if _, ok := m[key]; !ok {
		m[key] = value
	}
}

// laterMark starts the name of a server that came later. Every writer's name is UTF-8, which has no such byte.
const laterMark = "\xff"

// sealSegments is how many go back in one delta. One of them all would take as much memory again.
const sealSegments = 32_000

// drainInto takes s back to p, and empties p of segments as it goes.
func (p *Past) drainInto(s *placement.Snapshot) (*placement.Snapshot, error) {
	s, err := s.Seal(p.fleetFrom(s))
	for err == nil && len(p.Segments) > 0 {
		s, err = s.Seal(p.takeSegments(s))
	}
	return s, err
}

// fleetFrom returns the delta that takes now's servers and tables back to p.
func (p *Past) fleetFrom(now *placement.Snapshot) *placement.Delta {
	d := new(placement.Delta)
	var restored []placement.Server
	for id, old := range p.Servers {
		switch later, listed := now.Server(id); {
		case old != nil:
			restored = append(restored, *old)
		case listed:
			// Segments outside the page may list it. But a server that comes back may need its name.
			later.Name = fmt.Sprint(laterMark, id)
			d.Servers = append(d.Servers, later)
		}
	}
	d.Servers = append(d.Servers, restored...)
	for name, settings := range p.Tables {
		if settings != nil || now.Table(name) != nil {
			d.Tables = append(d.Tables, placement.TableDelta{Name: name, Drop: settings == nil, Settings: settings})
		}
	}
	return d
}

// takeSegments moves some of p's segments into a delta for now, which has p's tables already.
func (p *Past) takeSegments(now *placement.Snapshot) *placement.Delta {
	tables := map[string]placement.TableDelta{}
	stopAt := len(p.Segments) - sealSegments
	for ref, old := range p.Segments {
		if len(p.Segments) == stopAt {
			break
		}
		delete(p.Segments, ref)
		t := tables[ref.Table]
		if old != nil {
			t.Put = append(t.Put, *old)
		} else if _, listed := now.Table(ref.Table).Lookup(ref.Name); listed {
			t.Remove = append(t.Remove, ref.Name)
		} else {
			continue
		}
		t.Name = ref.Table
		tables[ref.Table] = t
	}
	return &placement.Delta{Tables: slices.Collect(maps.Values(tables))}
}
