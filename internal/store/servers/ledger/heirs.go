package ledger

import (
	"iter"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
)

// An entry may end though its copy was never unloaded: its volume may be away, or its server long dead.
// The copy's successors then stay on record as the server's heirs, and so does whatever replaces them.

const heirsPrefix = Prefix + "heirs/"

// maxHeirs is how many segments one record names. More become a range, so its size is bounded.
const maxHeirs = 64

// estate says whose heirs a record has.
type estate struct {
	server placement.ServerID
	from   string // The copies' table.
	in     string // The heirs'.
}

func heirsKeys(server placement.ServerID) string {
	return heirsPrefix + strconv.FormatUint(uint64(server), 10) + "/"
}

func (e estate) key() string { return heirsKeys(e.server) + field(e.from) + e.in }

// estates yields the records under a prefix, with their values still encoded.
func estates(s *placement.Snapshot, prefix string) iter.Seq2[estate, string] {
	return func(yield func(estate, string) bool) {
		for key, value := range s.Facts(prefix) {
			digits, rest, _ := strings.Cut(strings.TrimPrefix(key, heirsPrefix), "/")
			server, err := strconv.ParseUint(digits, 10, 32)
			must(err)
			digits, rest, _ = strings.Cut(rest, ":")
			n, err := strconv.Atoi(digits)
			must(err)
			if !yield(estate{placement.ServerID(server), rest[:n], rest[n:]}, value) {
				return
			}
		}
	}
}

// heirs is a record. It only ever widens, so edits may come in any order, and a segment that is dropped and brought back still counts.
type heirs struct {
	Last placement.SegmentID `json:"last"` // No copy has a higher id.
	// ReadTo is the progress that a growing heir needs; see [Entry.ReadTo].
	ReadTo   Reach       `json:"read_to,omitempty"`
	Segments []successor `json:"segments"`
}

func (h *heirs) add(other heirs) {
	h.Last, h.ReadTo = max(h.Last, other.Last), max(h.ReadTo, other.ReadTo)
	if h.Segments = append(h.Segments, other.Segments...); len(h.Segments) > 2*maxHeirs {
		h.condense()
	}
}

func (h *heirs) condense() {
	stream := slices.ContainsFunc(h.Segments, func(s successor) bool { return s.Growing })
	h.Segments = condensed(h.Segments, maxHeirs)
	if stream && h.Segments[0].IsRange() { // Otherwise each commit would rewrite it, for ever.
		h.Segments[0].Last = math.MaxUint64
	}
}

// Heirs gathers additions to the records.
type Heirs map[estate]heirs

func (all Heirs) add(server placement.ServerID, copies Ref, readTo Reach, segments ...successor) {
	for i, s := range segments {
		at := estate{server, copies.Table, s.Table}
		h := all[at]
		h.add(heirs{copies.LastID(), readTo, segments[i : i+1]})
		all[at] = h
	}
}

// AddAbsent takes a copy that a server may have on another volume than it runs with. It is about to load the
// segment again, and the unload of that copy will say nothing of the first. readTo is 0 unless it is growing.
func (all Heirs) AddAbsent(server placement.ServerID, ref Ref, readTo Reach) {
	all.add(server, ref, readTo, successor{Ref: ref, Growing: readTo > 0})
}

// AddAll takes all that more has.
func (all Heirs) AddAll(more Heirs) {
	for at, other := range more {
		h := all[at]
		h.add(other)
		all[at] = h
	}
}

// keep takes in what some facts give the same records, so that edits which follow them in one version undo nothing.
func (all Heirs) keep(facts []placement.Fact) {
	for at := range all {
		key := at.key()
		if i := slices.IndexFunc(facts, func(f placement.Fact) bool { return f.Key == key }); i >= 0 {
			all.AddAll(Heirs{at: decode[heirs](facts[i].Value)})
		}
	}
}

// Edits returns what records them.
func (all Heirs) Edits() (edits []Edit) {
	for at, more := range all {
		edits = append(edits, func(head *placement.Snapshot) placement.Fact {
			fact := placement.Fact{Key: at.key()}
			if _, exists := head.Server(at.server); exists {
				h := decode[heirs](head.Fact(fact.Key))
				h.add(more)
				h.condense()
				fact.Value = encode(h)
			}
			return fact
		})
	}
	return edits
}

// Missing returns those of the edits that would change a snapshot.
func (all Heirs) Missing(s *placement.Snapshot) []Edit {
	return slices.DeleteFunc(all.Edits(), func(edit Edit) bool {
		f := edit(s)
		return f.Value == s.Fact(f.Key)
	})
}

// forget returns the facts that end a retired server's records.
func forget(head *placement.Snapshot, server placement.ServerID) []placement.Fact {
	facts := []placement.Fact{Doubt(server), {Key: runKey(server)}}
	for key := range head.Facts(heirsKeys(server)) {
		facts = append(facts, placement.Fact{Key: key})
	}
	return facts
}

// WeakestHeir returns the weakest of all that stand in for a server's copies that have no entry.
func (s *Scales) WeakestHeir(server placement.ServerID) Verdict {
	return s.weighHeirs(heirsKeys(server), 0)
}

// weighReturned is for a copy that no version's entry names. Its volume may have been away.
func (s *Scales) weighReturned(server placement.ServerID, ref Ref) Verdict {
	v := s.weighHeirs(heirsKeys(server)+field(ref.Table), ref.ID)
	if !Accounted(s.snapshot, server) || RollCallOf(s.snapshot) != NotDue { // It may be from before the ledger.
		v = v.with(s.weighOnce(wholeOf(ref.Table))).with(s.weighHistories(ref.Table))
	}
	return v
}

// weighHeirs takes the records under a prefix that may speak of a copy with this id, or a higher one.
func (s *Scales) weighHeirs(prefix string, id placement.SegmentID) Verdict {
	v := Verdict{Reach: Whole}
	for at, value := range estates(s.snapshot, prefix) {
		w, known := s.estates[at]
		if !known {
			h := decode[heirs](value)
			w = weighedHeirs{h.Last, s.weighSegments(h.Segments).reaching(h.ReadTo).with(s.weighHistories(at.in))}
			s.estates[at] = w
		}
		if id <= w.last {
			v = v.with(w.verdict)
		}
	}
	return v
}

type weighedHeirs struct {
	last    placement.SegmentID
	verdict Verdict
}

func (s *Scales) weighSegments(heirs []successor) Verdict {
	v := Verdict{Reach: Whole}
	for _, heir := range heirs {
		heir.Waived = !heir.IsRange() // Only force can have left it to external servers.
		v = v.with(s.weigh(heir, sinceEver))
		if holder, found := s.snapshot.Table(heir.Table).Lookup(heir.Name); found && holder.ID != heir.ID {
			heir.ID = holder.ID
			v = v.with(s.weigh(heir, sinceEver))
		}
	}
	return v
}

// weighHistories takes the tables to which a live one hands its rows over. No entry need lead there.
func (s *Scales) weighHistories(live string) Verdict {
	v := Verdict{Reach: Whole}
	for _, hybrid := range s.snapshot.TablesSetTo(plan.SettingLiveTable, live) {
		history, _, _ := plan.HalvesOf(s.snapshot.Table(hybrid).Settings())
		v = v.with(s.weighOnce(wholeOf(history)))
	}
	return v
}
