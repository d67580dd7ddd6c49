package holdings

import (
	"maps"
	"slices"

	"github.com/tidemark/tidemark/internal/protocol/varint"
)

// KeepsUnloads is the Version of an Offer from a member that answers Opening and Closing.
const KeepsUnloads = 1

// NotKept is the Text of a Noted from a store that records nothing until its upgrade has finished.
const NotKept = "not kept"

// OpenUnloads are unloads that a sidecar's engine may act on at any time. For each id it
// says which copy the last of them named: 0 for that under the id itself, and n for its nth alias.
type OpenUnloads map[uint64]uint64

// Has reports whether u names that copy of id, or a later one.
func (u OpenUnloads) Has(id, nth uint64) bool {
	last, ok := u[id]
	return ok && last >= nth
}

// Add adds others to u.
func (u OpenUnloads) Add(others OpenUnloads) {
	for id, nth := range others {
		u[id] = max(u[id], nth)
	}
}

// Text encodes u for a [Message].
func (u OpenUnloads) Text() string {
	ids := slices.Sorted(maps.Keys(u))
	copies := make([]uint64, len(ids))
	for i, id := range ids {
		copies[i] = u[id]
	}
	return string(varint.AppendIDs(varint.AppendIDs(nil, ids), copies))
}

// ReadOpenUnloads reads what [OpenUnloads.Text] wrote.
func ReadOpenUnloads(text string) (OpenUnloads, error) {
	c := varint.NewCursor([]byte(text))
	ids, copies := c.IDs(nil), c.IDs(nil)
	if c.Err() != nil || len(ids) != len(copies) {
		return nil, varint.ErrMalformed
	}
	u := make(OpenUnloads, len(ids))
	for i, id := range ids {
		u[id] = copies[i]
	}
	return u, nil
}
