//go:build invariants

package slab

import "bytes"

// mark is at the start of each buffer that has been given back. It is neither JSON nor Arrow, so whoever still reads it fails.
var mark = bytes.Repeat([]byte("\x00given back\xfe\x01\x02\x03\x04"), least/16)

func spoil(b []byte) {
	if bytes.HasPrefix(b, mark) {
		panic("slab: a buffer was given back twice")
	}
	copy(b, mark)
}

func checkUntouched(b []byte) {
	if !bytes.HasPrefix(b, mark) {
		panic("slab: a buffer was written after it was given back")
	}
	b[0]++
}
