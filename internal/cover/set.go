package cover

import "math/bits"

// set has a bit for each need. All in one search are of one length.
type set []uint64

// room is storage for any set.
type room [MostNeeds / 64]uint64

func (s set) add(other set) {
	for i, word := range other[:len(s)] {
		s[i] |= word
	}
}

func (s set) remove(other set) {
	for i, word := range other[:len(s)] {
		s[i] &^= word
	}
}

// countBeyond counts the needs that are in s and not in other.
func (s set) countBeyond(other set) (n int) {
	for i, word := range other[:len(s)] {
		n += bits.OnesCount64(s[i] &^ word)
	}
	return n
}
