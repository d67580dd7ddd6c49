package placement

import "slices"

// Batch receives the matches of a [Table.Scan]. The zero value is ready for
// use. Scanning into the same Batch again allocates nothing once it is warm.
type Batch struct {
	IDs []SegmentID
	// Groups cut the latest matches into runs that have the same partition and
	// the same replicas, so that a caller can decide once for each run.
	Groups []Group
	// Keep makes IDs, and the names and segments behind them, grow over the
	// whole scan instead of holding only the latest matches.
	Keep bool

	// These are for package plan. Other callers leave them unset.
	Deferred, Mixed bool
	Willing         func(ServerID) bool

	homes    bool // the caller takes homed groups
	homed    []homedRun
	count    int
	ruledOut int
	servers  []ServerID
	last     uint64 // the slots of the last group, if more rows may join it
	runs     []run
	lastRun  int
	reader   cursor
	arena    arena
	origins  origins // of the table scanned

	twigs       [touchAhead / 2]visit
	queue       [touchAhead]visit
	touchedRuns int

	unpacked   *[mostFragment]SegmentID // the ids under unpackedOf, in the order of its leaves
	unpackedOf *fragment
	partitions []int32
	wanted     idSet
}

// Group is the run IDs[From:To] of a [Batch].
type Group struct {
	From, To  int32
	Partition int32

	replicas replicaRange
}

// replicaRange packs where a group's replicas start in Batch.servers, how many
// are online and how many follow those. As three fields, they would take Group
// past the four that the compiler keeps in registers.
type replicaRange uint64

// mixedRows, as the count of offline replicas, marks a mixed group.
const mixedRows = 1<<16 - 1

func rangeOf(at int, online, offline uint64) replicaRange {
	return replicaRange(uint64(at)<<32 | online<<16 | offline)
}

func (r replicaRange) at() int      { return int(r >> 32) }
func (r replicaRange) online() int  { return int(uint16(r >> 16)) }
func (r replicaRange) offline() int { return int(uint16(r)) }

// run says that IDs[from:] start at a row of a leaf, or else are the rows of a
// fragment, in its order.
type run struct {
	leaf      *leaf
	fragment  *fragment
	from, row int32
}

// Len counts the matches in the batch. It is len(IDs), unless Deferred has left that empty.
func (b *Batch) Len() int { return b.count }

// Mixed reports whether the group's segments have different replicas. If so,
// only [Batch.EachOnline] gives them.
//
// Internal use only.
func (g Group) Mixed() bool { return g.replicas.offline() == mixedRows }

// EachOnline returns the Online replicas of each segment of a mixed group in
// turn, width for each. Every segment has at least one, and repeats its first
// if it has fewer than width. The slice lasts as that of [Batch.Online] does.
//
// Internal use only.
func (b *Batch) EachOnline(g Group) (replicas []ServerID, width int) {
	width = g.replicas.online()
	return b.servers[g.replicas.at():][:width*int(g.To-g.From)], width
}

// Online returns the Online replicas of a group's segments. The slice lasts
// until the batch is filled again, and must not be modified.
func (b *Batch) Online(g Group) []ServerID {
	return b.servers[g.replicas.at() : g.replicas.at()+g.replicas.online()]
}

// Offline is like [Batch.Online] for the other replicas.
func (b *Batch) Offline(g Group) []ServerID {
	return b.servers[g.replicas.at()+g.replicas.online():][:g.replicas.offline()]
}

// Disabled appends to dst the Disabled replicas of a group's segments.
func (b *Batch) Disabled(dst []ServerID, g Group) []ServerID {
	if g.replicas.offline() == 0 {
		return dst
	}
	row := b.seek(int(g.From))
	b.arena.slots = b.reader.leaf.appendSlots(b.arena.slots[:0], row)
	for _, v := range b.arena.slots {
		if v&slotState == slotDisabled {
			dst = append(dst, v.server())
		}
	}
	return dst
}

// Segment returns the whole segment behind IDs[i].
func (b *Batch) Segment(i int) Segment {
	var r row
	b.arena.reset()
	b.reader.read(b.seek(i), &r, &b.arena)
	s := r.segment()
	b.origins.fill(&s)
	return s
}

// Name returns the name of the segment behind IDs[i].
func (b *Batch) Name(i int) string {
	b.arena.text = b.AppendName(b.arena.text[:0], i)
	return string(b.arena.text)
}

// AppendName appends the name of the segment behind IDs[i] to dst.
func (b *Batch) AppendName(dst []byte, i int) []byte {
	dst, _ = b.reader.appendName(dst, b.seek(i))
	return dst
}

// CopyIDs fills dst with IDs[from:], also in a batch that is Deferred. It is
// quickest when each call starts where the last one ended.
//
// Internal use only.
func (b *Batch) CopyIDs(dst []SegmentID, from int) {
	for len(dst) > 0 {
		r, end := b.runOf(from)
		if b.lastRun >= b.touchedRuns {
			b.touchRuns()
		}
		n, row := min(len(dst), end-from), int(r.row)+from-int(r.from)
		if r.fragment == nil {
			r.leaf.column(colID).unpack(dst[:n], row)
		} else {
			b.copyFragment(dst[:n], r.fragment, row)
		}
		dst, from = dst[n:], from+n
	}
}

// runOf returns the run that has IDs[i], and where it ends.
func (b *Batch) runOf(i int) (*run, int) {
	for at := b.lastRun; at < min(b.lastRun+2, len(b.runs)) && i >= int(b.runs[at].from); at++ {
		if end := b.endOf(at); i < end {
			b.lastRun = at
			return &b.runs[at], end
		}
	}
	if i < 0 || i >= b.count {
		panic("placement: no such match in the batch")
	}
	after, _ := slices.BinarySearchFunc(b.runs, i+1, func(r run, i int) int { return int(r.from) - i })
	b.lastRun = after - 1
	return &b.runs[b.lastRun], b.endOf(b.lastRun)
}

func (b *Batch) endOf(run int) int {
	if run+1 < len(b.runs) {
		return int(b.runs[run+1].from)
	}
	return b.count
}

// seek points b.reader at the leaf of IDs[i], and returns the row.
func (b *Batch) seek(i int) int {
	l, row, _ := b.locate(i)
	if b.reader.leaf != l {
		b.reader = l.cursor()
	}
	return row
}

// locate returns the leaf and row of IDs[i], and how many matches from there on are that leaf's next rows.
func (b *Batch) locate(i int) (_ *leaf, row, following int) {
	r, end := b.runOf(i)
	row = int(r.row) + i - int(r.from)
	f := r.fragment
	if f == nil {
		return r.leaf, row, end - i
	}
	if f.order != nil {
		kid, within := f.locate(int(f.order[row]))
		return f.leaves[kid], within, 1
	}
	kid, within := f.locate(row)
	return f.leaves[kid], within, int(f.ids[kid].to) - row
}

// addRun counts n more matches, and returns the place of the first.
func (b *Batch) addRun(r run, n int) int32 {
	r.from = int32(b.count)
	b.runs, b.count = append(b.runs, r), b.count+n
	return r.from
}

// fill unpacks the ids of the latest matches, and returns b.
func (b *Batch) fill() *Batch {
	if from := len(b.IDs); !b.Deferred {
		// Growing by quarters, as append does, would copy a table's ids five times.
		if b.count > cap(b.IDs) {
			b.IDs = slices.Grow(b.IDs, max(b.count-from, from))
		}
		b.IDs = b.IDs[:b.count]
		b.CopyIDs(b.IDs[from:], from)
	}
	return b
}

func (b *Batch) reset() {
	clear(b.runs) // or they would keep old versions alive
	b.dropHomed()
	b.IDs, b.runs, b.Groups, b.servers, b.reader = b.IDs[:0], b.runs[:0], b.Groups[:0], b.servers[:0], cursor{}
	b.count, b.lastRun, b.touchedRuns, b.last, b.unpackedOf = 0, 0, 0, 0, nil
	b.origins, b.ruledOut = origins{}, 0
}

// advance makes room for the next matches.
func (b *Batch) advance() {
	b.dropHomed()
	if b.Groups, b.servers, b.last = b.Groups[:0], b.servers[:0], 0; !b.Keep {
		origins, ruledOut := b.origins, b.ruledOut // The scan goes on in the same table.
		b.reset()
		b.origins, b.ruledOut = origins, ruledOut
	}
}

func (b *Batch) dropHomed() {
	clear(b.homed)
	b.homed = b.homed[:0]
}
