package logentry

import (
	"encoding/binary"
	"sort"
)

// Ancestry is what a store keeps of its history after the entries are trimmed.
//
// A stint is the entries that one process appended in a row. A store that has gone back issues
// its lost versions again in another stint. So the stint that a version is in names its history.
type Ancestry struct {
	Epoch   uint64     // The version at which the store was last restored.
	Through uint64     // The head when this was read.
	Stints  []Position // The first entry of each, in order. Earlier releases recorded none.
	Pages   []Page     // Of every stint's opening, in order.
}

// Mark is a version, and the stint that it is in. The zero value is none.
type Mark struct {
	Version uint64
	Stint   uint64 // Part of the hash of the stint's first entry, or zero if none was recorded.
}

// Mark returns the mark of a version that is at most Through.
func (a *Ancestry) Mark(version uint64) Mark {
	first := a.stintOf(version)
	return Mark{Version: version, Stint: binary.LittleEndian.Uint64(first.Hash[:])}
}

// stintOf returns the first entry of the stint that a version is in, or zero if none was recorded.
func (a *Ancestry) stintOf(version uint64) Position {
	begun := sort.Search(len(a.Stints), func(i int) bool { return a.Stints[i].Version > version })
	if begun == 0 {
		return Position{}
	}
	return a.Stints[begun-1]
}
