package placement

import (
	"cmp"
	"slices"

	"github.com/tidemark/tidemark/bounds"
)

// key orders a tree. Partition comes first because the segments that a query
// wants from one partition are then adjacent, and tend to share their replicas
// and most of their name.
type key struct {
	start     int64
	id        SegmentID
	partition int32
}

func (k key) less(o key) bool {
	if k.partition != o.partition {
		return k.partition < o.partition
	}
	if k.start != o.start {
		return k.start < o.start
	}
	return k.id < o.id
}

func (k key) compare(o key) int {
	if k.partition != o.partition {
		return cmp.Compare(k.partition, o.partition)
	}
	if k.start != o.start {
		return cmp.Compare(k.start, o.start)
	}
	return cmp.Compare(k.id, o.id)
}

func (s *Segment) key() key { return key{s.Start, s.ID, s.Partition} }

// A slot is one replica: its server's id plus one, above two bits of state.
// Zero is padding. A row lists its online replicas first.
type slot uint32

const (
	slotOffline  slot = 1
	slotDisabled slot = 3 // implies offline
	slotState    slot = 3
)

func slotOf(id ServerID, state slot) slot { return slot(id+1)<<2 | state }
func (s slot) server() ServerID           { return ServerID(s>>2) - 1 }

// isOnline is false for padding too. It is one test, so it needs no branch.
func (s slot) isOnline() bool { return (s-1)&(slotState|1<<31) == slotState }

// row is a segment on its way into or out of a leaf. Its slices point into an
// arena and last until that is reset.
type row struct {
	key
	end, rows, bytes int64
	name             []byte
	slots            []slot
	bounds           bounds.Set
}

func (r *row) equal(o *row) bool {
	return r.key == o.key && sameButReplicas(r, o) && slices.Equal(r.slots, o.slots)
}

// arena holds the variable parts of rows.
type arena struct {
	text  []byte
	slots []slot
	hash  []byte
}

func (a *arena) reset() { a.text, a.slots = a.text[:0], a.slots[:0] }

// fill gives r the name, replicas and bounds of s.
func (a *arena) fill(r *row, s *Segment) {
	text, slots := len(a.text), len(a.slots)
	a.text = append(a.text, s.Name...)
	for _, id := range s.Online {
		a.slots = append(a.slots, slotOf(id, 0))
	}
	disabled := s.Disabled
	for _, id := range s.Offline {
		state := slotOffline
		if len(disabled) > 0 && disabled[0] == id {
			state, disabled = slotDisabled, disabled[1:]
		}
		a.slots = append(a.slots, slotOf(id, state))
	}
	r.name, r.slots = a.text[text:], a.slots[slots:]
	r.bounds = s.Bounds
}

// view points s at the row's content, all but the name.
func (r *row) view(s *Segment) {
	s.ID, s.Start, s.End, s.Partition, s.Bytes = r.id, r.start, r.end, r.partition, r.bytes
	s.Rows, s.Growing = unpackRows(r.rows)
	s.Bounds = r.bounds
	ids := slices.Grow([]ServerID(nil), len(r.slots))
	online := 0
	for _, v := range r.slots {
		ids = append(ids, v.server())
		if v&slotState == 0 {
			online++
		}
	}
	for _, v := range r.slots[online:] {
		if v&slotState == slotDisabled {
			ids = append(ids, v.server())
		}
	}
	s.Online, s.Offline, s.Disabled = part(ids, 0, online), part(ids, online, len(r.slots)), part(ids, len(r.slots), len(ids))
}

// part is ids[from:to], but nil when empty and safe to append to.
func part(ids []ServerID, from, to int) []ServerID {
	if from == to {
		return nil
	}
	return ids[from:to:to]
}

// segment returns the row as a value that owns its memory.
func (r *row) segment() Segment {
	s := Segment{Name: string(r.name)}
	r.view(&s)
	return s
}
