package placement

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/bounds"
	"github.com/tidemark/tidemark/internal/testkit"
)

// model is the plainly right, slow placement: tables of segments by name.
type model map[string]map[string]Segment

func (m model) after(d *Delta) model {
	next := maps.Clone(m)
	for _, td := range d.Tables {
		table := map[string]Segment{}
		if !td.Drop {
			maps.Copy(table, m[td.Name])
		}
		for _, name := range td.Remove {
			delete(table, name)
		}
		for _, s := range td.Put {
			table[s.Name] = s
		}
		if next[td.Name] = table; td.Drop && len(td.Put) == 0 && td.Settings == nil {
			delete(next, td.Name)
		}
	}
	return next
}

func (m model) matches(table string, f Filter) []Segment {
	var found []Segment
	for _, s := range m[table] {
		inRange := f.Start == 0 && f.End == 0 || s.Start < f.End && f.Start < s.End
		inPartition := len(f.Partitions) == 0 || s.Partition == NoPartition || slices.Contains(f.Partitions, s.Partition)
		if inRange && inPartition && !s.Bounds.RulesOut(f.Where) && (f.IDs == nil || slices.Contains(f.IDs, s.ID)) {
			found = append(found, s)
		}
	}
	slices.SortFunc(found, func(a, b Segment) int {
		return cmp.Or(cmp.Compare(a.Partition, b.Partition), cmp.Compare(a.Start, b.Start), cmp.Compare(a.ID, b.ID))
	})
	return found
}

// world makes random segments, deltas and filters. Each seed has its own mix
// of names, ranges, partitions and replicas.
type world struct {
	*rand.Rand
	nextID                             SegmentID
	servers                            []ServerID
	names, partitions, times, replicas int
	bounded                            bool
}

func newWorld(seed uint64) *world {
	r := rand.New(rand.NewPCG(seed, 1))
	w := &world{
		Rand: r, names: r.IntN(7), partitions: []int{1, 4, 300, math.MaxInt32}[r.IntN(4)],
		times: []int{3, 1000, 1 << 40}[r.IntN(3)], replicas: []int{1, 3, 12}[r.IntN(3)],
		nextID: []SegmentID{0, 1 << 40, 1<<63 - 200}[r.IntN(3)], bounded: seed%4 == 3,
	}
	for id := range ServerID(12) {
		w.servers = append(w.servers, id)
	}
	if r.IntN(4) == 0 {
		w.servers[11] = 20_000 // too high for a two-byte slot
	}
	return w
}

func (w *world) name() string {
	style := w.names
	if style == 6 || w.IntN(40) == 0 {
		style = w.IntN(6)
	}
	switch style {
	case 0:
		return fmt.Sprintf("t__%d__%d__202701%02dT%04dZ", w.IntN(12), w.IntN(2000), w.IntN(30), w.IntN(2400))
	case 1:
		return fmt.Sprintf("%016x", w.Uint64())
	case 2:
		return fmt.Sprint(w.IntN(5000))
	case 3:
		return fmt.Sprintf("%s%d", strings.Repeat("n0", w.IntN(510)), w.IntN(999))
	case 4:
		return fmt.Sprintf("%c_%03d_%x", 'a'+w.IntN(26), w.IntN(1000), w.IntN(300))
	}
	raw := make([]byte, 1+w.IntN(6))
	for i := range raw {
		raw[i] = "\x00/09:\xff"[w.IntN(6)]
	}
	return string(raw)
}

func (w *world) span() (start, end int64) {
	start = int64(w.IntN(w.times) - w.times/3)
	end = start + 1 + int64(w.IntN(1+w.times/[]int{200, 200, 200, 1}[w.IntN(4)]))
	if w.IntN(25) == 0 {
		start = NoStart
	}
	if w.IntN(25) == 0 {
		end = NoEnd
	}
	return start, end
}

func (w *world) place(s Segment) Segment {
	s.Online, s.Offline, s.Disabled = nil, nil, nil
	for _, id := range w.servers {
		if w.IntN(len(w.servers)) >= w.replicas {
			continue
		}
		switch w.IntN(10) {
		case 0:
			s.Offline, s.Disabled = append(s.Offline, id), append(s.Disabled, id)
		case 1:
			s.Offline = append(s.Offline, id)
		default:
			s.Online = append(s.Online, id)
		}
	}
	return s
}

func (w *world) segment(name string) Segment {
	w.nextID++
	s := Segment{ID: w.nextID, Name: name, Partition: int32(w.IntN(w.partitions)), Rows: w.Int64() >> w.IntN(64)}
	if w.IntN(8) == 0 {
		s.Bytes = w.Int64() >> w.IntN(64)
	}
	if s.Start, s.End = w.span(); w.IntN(20) == 0 {
		s.Partition = NoPartition
	}
	if s.ID%16 == 0 {
		s.Growing, s.Start, s.End = true, NoStart, NoEnd
	}
	if !s.Growing && w.bounded {
		s.Bounds = boundsOf(s.ID)
	}
	return w.place(s)
}

// boundsOf gives some segments none, and some other columns than their neighbours have.
func boundsOf(id SegmentID) bounds.Set {
	n := bounds.Numbers(float64(id%1000), float64(id%1000+id%7))
	switch id % 41 {
	case 0:
		return ""
	case 1:
		return testkit.Must(bounds.NewSet("n", []bounds.Range{n}))
	}
	return testkit.Must(bounds.NewSet("s,n", []bounds.Range{bounds.Texts("a", fmt.Sprint("a", id)), n}))
}

func (w *world) delta(m model) *Delta {
	d := &Delta{}
	for _, table := range w.Perm(3)[:1+w.IntN(2)] {
		name := fmt.Sprint("table", table)
		td := TableDelta{Name: name, Drop: m[name] != nil && w.IntN(60) == 0}
		if w.IntN(30) == 0 {
			td.Settings = Attrs{"key": w.name()}
		}
		var held []Segment
		if !td.Drop {
			held = m.matches(name, Filter{})
		}
		w.fill(&td, held)
		d.Tables = append(d.Tables, td)
	}
	return d
}

func (w *world) fill(td *TableDelta, held []Segment) {
	put := map[string]bool{}
	add := func(s Segment) {
		if !put[s.Name] {
			put[s.Name], td.Put = true, append(td.Put, s)
		}
	}
	size := []int{0, 1, 1, 1, 3, 20, 300}[w.IntN(7)]
	if w.IntN(2) == 0 { // otherwise a run of neighbours, which empties whole nodes
		w.Shuffle(len(held), func(i, j int) { held[i], held[j] = held[j], held[i] })
	}
	held = held[w.IntN(len(held)+1):]
	mostly := w.IntN(9)
	for i := range size {
		kind := mostly
		if w.IntN(8) == 0 {
			kind = w.IntN(9)
		}
		if i >= len(held) || kind >= 7 {
			add(w.segment(w.name()))
			continue
		}
		switch s := held[i]; kind {
		case 0, 1:
			td.Remove = append(td.Remove, s.Name)
		case 2:
			add(w.place(s))
		case 3:
			s.Start, s.End = w.span()
			s.Growing = false
			add(s)
		case 4:
			s.Partition = int32(w.IntN(w.partitions))
			add(s)
		case 5:
			td.Remove = append(td.Remove, s.Name)
			s.Name = w.name() // the same key under another name
			add(s)
		case 6:
			add(w.segment(s.Name))
		}
	}
}

func (w *world) filter(held []Segment) (f Filter) {
	if w.IntN(4) > 0 {
		f.Start, f.End = w.span()
	}
	for range w.IntN(2) * w.IntN(5) {
		if f.Partitions = append(f.Partitions, int32(w.IntN(w.partitions))); len(held) > 0 {
			f.Partitions = append(f.Partitions, held[w.IntN(len(held))].Partition)
		}
	}
	if w.bounded && w.IntN(2) == 0 {
		least := float64(w.IntN(1000))
		f.Where = []bounds.Condition{bounds.Where("n", bounds.Numbers(least, least+float64(w.IntN(300))))}
	}
	if w.IntN(5) == 0 {
		f.IDs = []SegmentID{}
		for _, s := range held {
			if w.IntN(3) == 0 {
				f.IDs = append(f.IDs, s.ID)
			}
		}
	}
	return f
}

// agree checks a snapshot's answers against the model's.
func (w *world) agree(t *testing.T, s *Snapshot, m model) {
	t.Helper()
	var names []string
	for table := range s.Tables() {
		names = append(names, table.Name())
	}
	if want := slices.Sorted(maps.Keys(m)); !slices.Equal(names, want) {
		t.Fatalf("version %d has tables %q, want %q", s.Version(), names, want)
	}
	for _, name := range names {
		table, held := s.Table(name), m.matches(name, Filter{})
		if w.IntN(4) == 0 {
			table.index(byTime, nil)
		}
		for _, f := range []Filter{{}, w.filter(held), w.filter(held), w.filter(held)} {
			if got, want := slices.Collect(table.Select(f)), m.matches(name, f); !reflect.DeepEqual(got, want) || table.Len() != len(held) {
				t.Fatalf("version %d, %s, filter %+v: got %d segments, want %d", s.Version(), name, f, len(got), len(want))
			}
		}
		checkGroups(t, table, w.filter(held), m[name])
		for i := range w.IntN(2) * 20 {
			segment := w.name()
			if i%2 == 0 && len(held) > 0 {
				segment = held[w.IntN(len(held))].Name
			}
			want, exists := m[name][segment]
			if got, found := table.Lookup(segment); found != exists || !reflect.DeepEqual(got, want) {
				t.Fatalf("version %d: Lookup(%q) = %+v, want %+v", s.Version(), segment, got, want)
			}
		}
		for kind := range indexKinds {
			if built := table.lazy(kind).built.Load(); built != nil && built.count != table.Len() {
				t.Fatalf("version %d: index %d has %d rows, want %d", s.Version(), kind, built.count, table.Len())
			}
		}
	}
	if err := s.Verify(); err != nil {
		t.Fatal(err)
	}
}

// checkGroups checks that a scan's groups cover its ids and describe each.
func checkGroups(t *testing.T, table *Table, f Filter, segments map[string]Segment) {
	t.Helper()
	table.Scan(f, new(Batch), func(b *Batch) bool {
		i := int32(0)
		for _, g := range b.Groups {
			for ; i >= g.From && i < g.To; i++ {
				s := segments[b.Name(int(i))]
				if s.ID != b.IDs[i] || s.Partition != g.Partition || !slices.Equal(s.Online, b.Online(g)) ||
					!slices.Equal(s.Offline, b.Offline(g)) || !slices.Equal(s.Disabled, b.Disabled(nil, g)) {
					t.Fatalf("group %+v does not describe %+v", g, s)
				}
			}
		}
		if int(i) != len(b.IDs) {
			t.Fatalf("groups cover %d of %d ids", i, len(b.IDs))
		}
		return true
	})
}

func setNodeSizes(tb testing.TB, rows, kids int) {
	oldRows, oldKids := maxLeafRows, maxKids
	maxLeafRows, maxKids = rows, kids
	tb.Cleanup(func() { maxLeafRows, maxKids = oldRows, oldKids })
}

func withServers(ids ...ServerID) *Snapshot {
	d := &Delta{}
	for _, id := range ids {
		d.Servers = append(d.Servers, Server{ID: id, Name: fmt.Sprint("server-", id), Alive: true})
	}
	return testkit.Must(Empty(0).Seal(d))
}

func checkpointOf(s *Snapshot) []byte {
	var b bytes.Buffer
	testkit.Must(s.WriteTo(&b))
	return b.Bytes()
}
