// Package ledger records every copy of a segment that a registered server may keep and the placement does not list.
//
//	         a version unlists it             its successors are confirmed, and its server lacks it
//	listed ─────── [Record] ───────▶ leaving ───────────────────── [Revise] ─────────────────────▶ gone
//	   ▲                                │                  or its server is retired
//	   └──── a version lists it again ──┘
//
// A copy's successors are its own segment while that is listed, and otherwise all that the version
// which ended it brought. [Scales] finds the weakest, for an unload, a drain and a retirement alike.
// If a copy's entry ends without an unload, its successors stay on record as the server's [Heirs].
// The ledger is kept in the placement's facts. README.md has the format, and journal/ledger-of-copies.md the reasons.
package ledger

import (
	"encoding/json"
	"fmt"
	"iter"
	"slices"
	"strconv"
	"strings"

	"github.com/tidemark/tidemark/placement"
)

// Prefix starts the key of each of the ledger's facts.
const Prefix = "leaving/"

const entryPrefix = Prefix + "copy/"

// Ref is one segment. With no Name it is a range: any segment of the table with an id from ID to Last.
type Ref struct {
	Table string              `json:"table"`
	Name  string              `json:"name,omitempty"`
	ID    placement.SegmentID `json:"id"`
	Last  placement.SegmentID `json:"last,omitempty"`
}

// RefOf returns the ref of one segment.
func RefOf(table string, s *placement.Segment) Ref { return Ref{Table: table, Name: s.Name, ID: s.ID} }

// IsRange reports whether r stands for more segments than a version could name.
func (r Ref) IsRange() bool { return r.Name == "" }

// LastID returns the highest id that r stands for.
func (r Ref) LastID() placement.SegmentID { return max(r.ID, r.Last) }

func (r Ref) overlaps(other Ref) bool {
	return r.ID <= other.LastID() && other.ID <= r.LastID() && r.Table == other.Table
}

// spanning returns the range that has both. The zero Ref is empty.
func (r Ref) spanning(other Ref) Ref {
	if r == (Ref{}) {
		r = other
	}
	return Ref{Table: r.Table, ID: min(r.ID, other.ID), Last: max(r.LastID(), other.LastID())}
}

// In returns the segment, if a snapshot lists it.
func (r Ref) In(snapshot *placement.Snapshot) (_ placement.Segment, listed bool) {
	s, found := snapshot.Table(r.Table).Lookup(r.Name)
	return s, found && s.ID == r.ID
}

// Entry is the copies of a segment that one version unlisted.
type Entry struct {
	Ref     `json:"-"`
	Version placement.Version `json:"-"`
	// reporter sets apart the keys of entries that servers have reported; see [Entry.Reported].
	reporter string
	// unexplained is set by [Scales.Find] if no version has recorded the copy by name.
	unexplained bool
	// writtenOff is set by [Entry.WriteOff].
	writtenOff []placement.ServerID
	// Leasable is set by the judge of a revision if a version that lists the copies may yet be given a lease.
	Leasable bool `json:"-"`
	// Servers may still keep one. An entry with none only leads earlier ones to their successors, until [Revise] folds it into them.
	Servers []placement.ServerID `json:"on,omitempty"`
	// Digests has, for a range, 32 bits of a digest of each server's ids. An earlier release left it out.
	Digests map[placement.ServerID]uint32 `json:"digests,omitempty"`
	// Ends has the versions that ended the segment and brought others, each of which has a list of successors.
	Ends []placement.Version `json:"ends,omitempty"`
	// NameEnds has the same for the other segments that have had its name since, once their own entries have gone.
	NameEnds []placement.Version `json:"name_ends,omitempty"`
	// Later is a range's NameEnds: in each of these tables, every segment from that id on.
	Later map[string]placement.SegmentID `json:"later,omitempty"`
	// LaterReadTo is the progress that the growing ones of those need; see [successor.ReadTo].
	LaterReadTo Reach `json:"later_read_to,omitempty"`
	// Waived says that force has taken an external server's word for this name. No range has it.
	Waived bool `json:"waived,omitempty"`
	// Growing says that the copies may have rows which a growing successor has yet to read.
	Growing bool `json:"growing,omitempty"`
	// Passed has those of Servers whose growing copy its successors have caught up with: at a commit, or after it fell silent.
	Passed []placement.ServerID `json:"passed,omitempty"`
	// ReadTo is how far along a growing copy may be, once its server has stopped reporting it. Growing successors
	// count only while they are as far, since they can lose what they have read.
	ReadTo Reach `json:"read_to,omitempty"`
	// Orphans has those of Servers whose copy a restore forgot. What came of it is not known.
	Orphans []placement.ServerID `json:"orphans,omitempty"`
}

// Has reports whether a server may keep one of the entry's copies.
func (e *Entry) Has(server placement.ServerID) bool { return slices.Contains(e.Servers, server) }

// MayBeAhead reports whether a server's copy may be further along than its growing successors.
func (e *Entry) MayBeAhead(server placement.ServerID) bool {
	return e.Growing && !slices.Contains(e.Passed, server)
}

// IsOrphan reports whether a server's copy is an orphan.
func (e *Entry) IsOrphan(server placement.ServerID) bool { return slices.Contains(e.Orphans, server) }

// SetPassed says whether a server is among e.Passed.
func (e *Entry) SetPassed(server placement.ServerID, is bool) {
	e.Passed = marked(e.Passed, server, is)
}

// SetOrphan says whether a server is among e.Orphans.
func (e *Entry) SetOrphan(server placement.ServerID, is bool) {
	e.Orphans = marked(e.Orphans, server, is)
}

// Remove takes a server's copy off the record.
func (e *Entry) Remove(server placement.ServerID) {
	e.Servers = marked(e.Servers, server, false)
	e.SetPassed(server, false)
	e.SetOrphan(server, false)
}

// WriteOff is [Entry.Remove] for a copy that was not unloaded, and so may return. [Revise] keeps its successors as the server's heirs.
func (e *Entry) WriteOff(server placement.ServerID) {
	e.Remove(server)
	e.writtenOff = marked(e.writtenOff, server, true)
}

// marked returns a set with or without one server. It leaves the set alone, since copies of an entry share it.
func marked(set []placement.ServerID, server placement.ServerID, in bool) []placement.ServerID {
	switch i := slices.Index(set, server); {
	case in && i < 0:
		return append(slices.Clip(set), server)
	case !in && i >= 0:
		return slices.Concat(set[:i], set[i+1:])
	}
	return set
}

// All yields every entry.
func All(s *placement.Snapshot) iter.Seq[Entry] { return entries(s, entryPrefix) }

// Named yields the entries of every segment that has had a name. For "" they are the table's ranges.
func Named(s *placement.Snapshot, table, name string) iter.Seq[Entry] {
	return entries(s, namedPrefix(table, name))
}

// On yields the entries that have a server. It reads them all.
func On(s *placement.Snapshot, server placement.ServerID) iter.Seq[Entry] {
	return func(yield func(Entry) bool) {
		for e := range All(s) {
			if e.Has(server) && !yield(e) {
				return
			}
		}
	}
}

func entries(s *placement.Snapshot, prefix string) iter.Seq[Entry] {
	return func(yield func(Entry) bool) {
		for key, value := range s.Facts(prefix) {
			if !yield(readEntry(key, value)) {
				return
			}
		}
	}
}

// field is a name as part of a key. Its length comes first, so that no name is the start of another.
func field(name string) string { return string(appendField(make([]byte, 0, keyRoom), name)) }

func appendField(b []byte, name string) []byte {
	return append(append(strconv.AppendInt(b, int64(len(name)), 10), ':'), name...)
}

func (e *Entry) key() string {
	b := appendNamed(make([]byte, 0, keyRoom), e.Table, e.Name)
	for _, n := range [...]uint64{e.ID, e.Last, e.Version} {
		b = append(strconv.AppendUint(b, n, 10), ':')
	}
	return string(append(b, e.reporter...))
}

// keyRoom fits most keys, which are then made on the stack.
const keyRoom = 192

// namedPrefix starts the keys of a name's entries.
func namedPrefix(table, name string) string {
	return string(appendNamed(make([]byte, 0, keyRoom), table, name))
}

func appendNamed(b []byte, table, name string) []byte {
	return appendField(appendField(append(b, entryPrefix...), table), name)
}

// Fact returns what records the entry.
func (e *Entry) Fact() placement.Fact { return placement.Fact{Key: e.key(), Value: encodeEntry(e)} }

// Reported returns what records a copy that a server has named, and that no version did.
// Other servers may name theirs of the same segment, so each has a key of its own.
func (e Entry) Reported(by placement.ServerID) placement.Fact {
	e.reporter = strconv.FormatUint(uint64(by), 10)
	e.Version = max(e.Version, sinceEver)
	return e.Fact()
}

// sinceEver is the Version of a copy that was unlisted at an unknown time. Whatever is known of the segment's other copies holds for it.
const sinceEver = 1

func readEntry(key, value string) Entry {
	rest := strings.TrimPrefix(key, entryPrefix)
	number := func() uint64 {
		var digits string
		digits, rest, _ = strings.Cut(rest, ":")
		n, err := strconv.ParseUint(digits, 10, 64)
		must(err)
		return n
	}
	name := func() string {
		n := number()
		text := rest[:n]
		rest = rest[n:]
		return text
	}
	e := decodeEntry(value)
	e.Table, e.Name, e.ID, e.Last, e.Version = name(), name(), number(), number(), number()
	e.reporter = rest
	return e
}

func encode(value any) string {
	text, err := json.Marshal(value)
	must(err)
	return string(text)
}

func decode[T any](text string) (value T) {
	if text != "" {
		must(json.Unmarshal([]byte(text), &value))
	}
	return value
}

// must stops at a fact that cannot be read. Only this package writes them, and a digest
// guards them, so that is a bug. To pass over one could cost a last copy.
func must(err error) {
	if err != nil {
		panic(fmt.Errorf("the ledger of copies: %w", err))
	}
}
