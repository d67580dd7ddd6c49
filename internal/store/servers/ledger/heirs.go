package ledger

import (
	"cmp"
	"iter"
	"math"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
)

// An entry may end though its copy was never unloaded: its volume may be away, or its server long dead.
// The copy's successors then stay on record as the server's heirs, and so does whatever replaces them.
// So does the copy's name, since a segment that is dropped and added again may be the same data.

const heirsPrefix = Prefix + "heirs/"

// These bound a record. One with too many names keeps only their ids, and one with too many
// spans of ids takes in those between the closest. One of too many copies takes in their whole table.
// That can delay a drain, and never allow one.
var (
	maxHeirs    = 64
	maxSpans    = 1 << 10 // Each replacement of an heir rewrites these, so they take no more room than the names.
	maxCopies   = 1000
	maxOwnSpans = 1 << 20
)

var everyID = span{0, math.MaxUint64}

// anyTable stands for the copies' table if their heirs are in many. Otherwise one
// version across many tables would leave a record for each pair of them.
const anyTable = ""

// estate says whose heirs a record has.
type estate struct {
	server placement.ServerID
	from   string // The copies' table, or [anyTable].
	in     string // The heirs'.
	// own says that they are the sealed segments that the server lost. Those may be very many, and only another loss adds to them.
	own bool
}

func heirsKeys(server placement.ServerID) string {
	return heirsPrefix + strconv.FormatUint(uint64(server), 10) + "/"
}

func (e estate) key() string {
	if e.own {
		return heirsKeys(e.server) + field(e.from)
	}
	return heirsKeys(e.server) + field(e.from) + e.in
}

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
			if !yield(estate{placement.ServerID(server), rest[:n], cmp.Or(rest[n:], rest), n == len(rest)}, value) {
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
	Segments []successor `json:"segments,omitempty"`
	IDs      spans       `json:"ids,omitempty"`    // Of those that are not named.
	Waived   bool        `json:"waived,omitempty"` // Some one of IDs is.
	// Names are those of the copies, if they are in the heirs' table. Whatever has one of them is an heir.
	Names nameSet `json:"names,omitzero"`
}

// add leaves the record for [heirs.condense] to put in order.
func (h *heirs) add(other heirs) {
	h.Last, h.ReadTo = max(h.Last, other.Last), max(h.ReadTo, other.ReadTo)
	h.Names.spans = append(h.Names.spans, other.Names.spans...)
	h.IDs, h.Waived = append(h.IDs, other.IDs...), h.Waived || other.Waived
	if h.Segments = append(h.Segments, other.Segments...); len(h.Segments) > 2*maxHeirs {
		h.limitNames()
	}
}

func (h *heirs) condense(at estate) {
	limit, copyLimit := maxSpans, maxCopies
	if at.own {
		limit, copyLimit = maxOwnSpans, maxOwnSpans
	}
	h.limitCopies(copyLimit)
	h.limitNames()
	h.IDs = joined(h.IDs, limit)
	h.Segments = slices.DeleteFunc(h.Segments, func(s successor) bool { return h.IDs.overlaps(s.Ref) && (h.Waived || !s.Waived) })
}

// limitCopies gives up the copies' names if they are too many. Any segment of the table may then have one.
func (h *heirs) limitCopies(limit int) {
	h.Names.spans = joined(h.Names.spans, h.Names.len())
	if h.Names.len() > limit || slices.Contains(h.IDs, everyID) {
		h.IDs = spans{everyID}
		h.Names = nameSet{}
	}
}

// limitNames gives up the names of growing heirs last, since they count the commits that the record has followed.
func (h *heirs) limitNames() {
	h.unname(successor.IsRange)
	if h.Segments = condensed(h.Segments, len(h.Segments)); len(h.Segments) > maxHeirs {
		h.unname(func(s successor) bool { return !s.Growing })
	}
	if len(h.Segments) > maxHeirs { // Otherwise each commit would rewrite it, for ever.
		h.IDs = append(h.IDs, span{h.Segments[len(h.Segments)-1].ID, math.MaxUint64})
		h.unname(func(successor) bool { return true })
	}
}

// unname keeps only the ids of some heirs.
func (h *heirs) unname(which func(successor) bool) {
	for _, s := range h.Segments {
		if which(s) {
			h.IDs, h.Waived = append(h.IDs, span{s.ID, s.LastID()}), h.Waived || s.Waived
		}
	}
	h.Segments = slices.DeleteFunc(h.Segments, which)
}

// has reports whether an entry of the heirs' table may speak of one of them, or of what has its name.
func (h *heirs) has(e *Entry) bool {
	return h.IDs.overlaps(e.Ref) || h.Names.mayHave(e.Ref) ||
		slices.ContainsFunc(h.Segments, func(s successor) bool { return s.overlaps(e.Ref) || s.Name == e.Name })
}

// namesakesOf returns the record by which whatever takes the names of some copies is their heir.
func namesakesOf(copies Ref) heirs {
	if copies.IsRange() { // It has no names, so any segment may have one.
		return heirs{Last: copies.Last, IDs: spans{everyID}}
	}
	return heirs{Last: copies.ID, Names: nameSetOf(copies.Name)}
}

// Heirs gathers additions to the records.
type Heirs map[estate]heirs

func (all Heirs) add(server placement.ServerID, copies Ref, readTo Reach, segments ...successor) {
	for _, s := range segments {
		more := heirs{Last: copies.LastID(), ReadTo: max(readTo, s.ReadTo)}
		s.ReadTo = 0 // The record has it, which outlasts names.
		more.Segments = []successor{s}
		all.addTo(estate{server: server, from: copies.Table, in: s.Table}, more)
	}
}

func (all Heirs) addTo(at estate, more heirs) {
	h := all[at]
	h.add(more)
	all[at] = h
}

// AddAbsent takes a copy that a server may have on another volume than it runs with. It is about to load the
// segment again, and the unload of that copy will say nothing of the first. readTo is 0 unless it is growing.
func (all Heirs) AddAbsent(server placement.ServerID, ref Ref, readTo Reach) {
	at := estate{server: server, from: ref.Table, in: ref.Table, own: readTo == 0}
	all.addTo(at, heirs{Last: ref.ID, ReadTo: readTo, Segments: []successor{{Ref: ref, Growing: readTo > 0}}})
	all.addTo(at, namesakesOf(ref))
}

// AddAll takes all that more has.
func (all Heirs) AddAll(more Heirs) {
	for at, other := range more {
		all.addTo(at, other)
	}
}

// keep takes in what some facts give the same records, so that edits which follow them in one version undo nothing.
func (all Heirs) keep(facts []placement.Fact) {
	for at := range all {
		key := at.key()
		if i := slices.IndexFunc(facts, func(f placement.Fact) bool { return f.Key == key }); i >= 0 {
			all.addTo(at, decode[heirs](facts[i].Value))
		}
	}
}

// Edits returns what records them.
func (all Heirs) Edits() (edits []Edit) {
	for at, more := range all {
		// A revision tries each edit before the sequencer does, which then need not hold up writers to repeat the work.
		var was, is string
		edits = append(edits, func(head *placement.Snapshot) placement.Fact {
			key := at.key()
			if _, exists := head.Server(at.server); !exists {
				return placement.Fact{Key: key}
			}
			if is == "" || was != head.Fact(key) {
				was = head.Fact(key)
				h := decode[heirs](was)
				h.add(more)
				h.condense(at)
				is = encode(h)
			}
			return placement.Fact{Key: key, Value: is}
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
func (s *Scales) weighReturned(e *Entry) Verdict {
	server := e.Servers[0]
	v := s.weighHeirs(heirsKeys(server)+field(e.Table), e.ID).with(s.weighHeirs(heirsKeys(server)+field(anyTable), e.ID))
	if was := retirementOf(s.snapshot, server); e.ID <= was.Last && !e.IsRecorded() {
		v = v.with(s.weighEveryTable().reaching(was.ReadTo))
	}
	if Accounted(s.snapshot, server) && RollCallOf(s.snapshot) == NotDue {
		return v
	}
	// It may be from before the ledger.
	v = v.with(s.weighRange(wholeOf(e.Table))).with(s.weighHistories(e.Table))
	if !e.IsRecorded() { // So any segment may be its successor.
		v = v.with(s.weighEveryTable())
	}
	return v
}

// weighHeirs takes the records under a prefix that may speak of a copy with this id, or a higher one.
func (s *Scales) weighHeirs(prefix string, id placement.SegmentID) Verdict {
	v := Verdict{Reach: Whole}
	for _, w := range s.heirsUnder(prefix) {
		if id <= w.last {
			v = v.with(w.verdict())
		}
	}
	return v
}

func (s *Scales) heirsUnder(prefix string) []weighedHeirs {
	records, known := s.estates[prefix]
	if !known {
		for at, value := range estates(s.snapshot, prefix) {
			h := decode[heirs](value)
			records = append(records, weighedHeirs{h.Last, sync.OnceValue(func() Verdict {
				return s.weighNamed(h.Segments).with(s.weighUnnamed(at.in, &h)).reaching(h.ReadTo).with(s.weighHistories(at.in))
			})})
		}
		s.estates[prefix] = records
	}
	return records
}

type weighedHeirs struct {
	last    placement.SegmentID
	verdict func() Verdict // It may read the whole table.
}

func (s *Scales) weighNamed(heirs []successor) Verdict {
	v := Verdict{Reach: Whole}
	for _, heir := range heirs {
		heir.Waived = true // Only force can have left it to external servers.
		v = v.with(s.weigh(heir, sinceEver)).with(s.weighNamesakes(heir.Ref, sinceEver))
		if holder, found := s.snapshot.Table(heir.Table).Lookup(heir.Name); found && holder.ID != heir.ID {
			heir.ID = holder.ID
			v = v.with(s.weigh(heir, sinceEver))
		}
	}
	return v
}

func (s *Scales) weighUnnamed(table string, h *heirs) Verdict {
	if len(h.IDs)+h.Names.len() == 0 {
		return Verdict{Reach: Whole}
	}
	isHeir := func(ref Ref) bool { return h.IDs.overlaps(ref) || h.Names.mayHave(ref) }
	v := weakestOf(table, s.survey(table), isHeir, h.Waived)
	for _, c := range s.ended(table) {
		if slices.ContainsFunc(c, func(e Entry) bool { return isHeir(e.Ref) }) {
			v = v.with(s.weighEnds(c[0].Ends))
		}
	}
	return v
}

// Mislaid returns how far along a growing copy may be, if a server's heirs say that it may have one on a volume that is away. Otherwise it returns 0.
func Mislaid(s *placement.Snapshot, server placement.ServerID, ref Ref) Reach {
	h := decode[heirs](s.Fact(estate{server: server, from: ref.Table, in: ref.Table}.key()))
	if ref.ID > h.Last {
		return 0
	}
	return h.ReadTo
}

// weighHistories takes the tables to which a live one hands its rows over. No entry need lead there.
func (s *Scales) weighHistories(live string) Verdict {
	v := Verdict{Reach: Whole}
	for _, hybrid := range s.snapshot.TablesSetTo(plan.SettingLiveTable, live) {
		history, _, _ := plan.HalvesOf(s.snapshot.Table(hybrid).Settings())
		v = v.with(s.weighRange(wholeOf(history)))
	}
	return v
}
