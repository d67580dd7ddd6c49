package premise

import (
	"encoding/base64"
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/tidemark/tidemark/internal/store/log/history"
)

// Watch is the names that a job's change rests on, though none of its ops has them. It is a sorted list
// of hashes, short enough to pass between members in a query. A false match costs the job one more try.
type Watch []uint32

// maxWatched bounds a watch. Past so many names, it has their whole tables instead.
const maxWatched = 1 << 12

// WatchOver returns the watch of some names.
func WatchOver(refs []history.Ref) (w Watch) {
	for _, ref := range refs {
		if len(refs) > maxWatched {
			w = append(w, tableHash(ref.Table))
		} else {
			w = append(w, nameHash(ref.Table, ref.Name))
		}
	}
	slices.Sort(w)
	return slices.Compact(w)
}

func tableHash(table string) uint32 { return uint32(xxh3.HashString(table) % maxWatched) }

func nameHash(table, name string) uint32 {
	return uint32(xxh3.HashStringSeed(name, xxh3.HashString(table)))
}

func (w Watch) has(s Subject) bool {
	if len(w) == 0 || s.kind != segment {
		return false
	}
	_, byName := slices.BinarySearch(w, nameHash(s.table, s.name))
	_, byTable := slices.BinarySearch(w, tableHash(s.table))
	return byName || byTable
}

// String returns the form that [ParseWatch] reads.
func (w Watch) String() string {
	data, _ := binary.Append(nil, binary.LittleEndian, []uint32(w)) // The type has a fixed size.
	return base64.RawURLEncoding.EncodeToString(data)
}

// ParseWatch is the inverse of [Watch.String].
func ParseWatch(text string) (Watch, error) {
	data, err := base64.RawURLEncoding.DecodeString(text)
	if err != nil || len(data) == 0 {
		return nil, err
	}
	hashes := make([]uint32, len(data)/4)
	_, err = binary.Decode(data, binary.LittleEndian, hashes)
	return hashes, err
}
