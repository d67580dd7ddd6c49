package gen

import (
	"cmp"
	"fmt"
	"iter"
	"slices"
	"sort"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/stub/stream"
	"github.com/tidemark/tidemark/plan"
)

// Now is when every fleet's newest data ends: 2027-01-05T12:00Z.
const Now int64 = 1_799_150_400_000

const hour int64 = 3_600_000

// Fleet is a generated placement. It is immutable.
type Fleet struct {
	Spec    Spec
	servers []string
	tables  []table
	byName  map[string]*table
	// popular ranks the tables by traffic: the five largest take over half.
	popular zipf
}

// table is a grid of segments, one for each partition and slot of time.
type table struct {
	name       string
	shape      Shape
	seed       uint64
	first      int // Segments in the tables before it.
	size       int
	partitions int
	slots      int
	span       int64    // The length of a slot.
	servers    []string // Its tenant; replica group g is the g'th third.
	popular    zipf     // Ranks the partitions.
	bands      plan.Bands
}

var subjects = []string{"adClicks", "pageViews", "orders", "trips", "metrics", "payments", "sessions", "searches", "impressions", "auditLog"}

// New lays out the fleet that spec describes.
func New(spec Spec) (*Fleet, error) {
	if err := spec.Validate(); err != nil {
		return nil, err
	}
	f := &Fleet{Spec: spec, tables: make([]table, spec.Tables), byName: map[string]*table{}, popular: newZipf(spec.Tables, 1.2)}
	for i := range spec.Servers {
		f.servers = append(f.servers, fmt.Sprintf("server-%03d", i))
	}
	held, first := make([]int, spec.Servers), 0
	for i, size := range spec.tableSizes() {
		t := &f.tables[i]
		*t = table{shape: spec.Shape, seed: mix(spec.Seed, uint64(i)), first: first, size: size}
		t.name = fmt.Sprintf("%s%03d", subjects[i%len(subjects)], i)
		t.layOut()
		t.bands = spec.Bands.bandsOf(t)
		t.servers = f.emptiest(t, held)
		f.byName[t.name] = t
		first += size
	}
	return f, nil
}

func (t *table) layOut() {
	t.span, t.partitions = hour, 8
	switch {
	case t.shape == Flat:
		t.span, t.partitions = hour/16, 1
	case t.shape == Wide:
		t.partitions = min(4096, max(1, t.size/12))
	case t.size >= 100_000:
		t.partitions = 32
	case t.size >= 10_000:
		t.partitions = 16
	}
	t.partitions = min(t.partitions, t.size)
	t.slots = (t.size + t.partitions - 1) / t.partitions
	t.popular = newZipf(t.partitions, 1)
}

// emptiest gives t the servers that hold least so far, as a rule three
// for each partition up to 96.
func (f *Fleet) emptiest(t *table, held []int) []string {
	width := 3 * min(cmp.Or(f.Spec.Width, 32), t.partitions)
	if t.shape == Flat {
		width = 48
	} else if !t.shape.grouped() {
		width = min(width, 66) // This sets the mean fan-out to 14.
	}
	if width = min(width, len(held)); width > 3 {
		width -= width % 3
	}
	order := source(t.seed).Perm(len(held))
	sort.SliceStable(order, func(a, b int) bool { return held[order[a]] < held[order[b]] })
	if f.Spec.Zoned {
		order = zoneByZone(order, width/Zones)
	}
	names := make([]string, width)
	for i, server := range order[:width] {
		names[i] = f.servers[server]
		held[server] += t.size/width + 1
	}
	return names
}

// zoneByZone returns the first few of these servers in each zone in turn.
func zoneByZone(servers []int, each int) (chosen []int) {
	for zone := range Zones {
		own := slices.DeleteFunc(slices.Clone(servers), func(server int) bool { return server%Zones != zone })
		chosen = append(chosen, own[:each]...)
	}
	return chosen
}

// Servers returns the names of all servers. Do not change the slice.
func (f *Fleet) Servers() []string { return f.servers }

// Tables yields each table's name and size, largest first.
func (f *Fleet) Tables() iter.Seq2[string, int] {
	return func(yield func(string, int) bool) {
		for i := range f.tables {
			if !yield(f.tables[i].name, f.tables[i].size) {
				return
			}
		}
	}
}

// Segments yields the placement in the shape's order of arrival. The caller
// may keep and change what it is given.
func (f *Fleet) Segments() iter.Seq[client.Segment] {
	return func(yield func(client.Segment) bool) {
		for i := range f.Spec.Segments {
			if f.Spec.Shape == Random {
				i = shuffled(i, f.Spec.Segments, f.Spec.Seed)
			}
			t := &f.tables[sort.Search(len(f.tables), func(k int) bool { return f.tables[k].first > i })-1]
			if !yield(t.segment(i - t.first)) {
				return
			}
		}
		for id := range int64(f.Spec.Growing) {
			if !yield(f.streamSegment(stream.Span{Stream: id})) {
				return
			}
		}
	}
}
