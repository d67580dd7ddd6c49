package merge

import (
	"unsafe"

	"github.com/tidemark/tidemark/internal/query/slab"
)

// A large merge's longest arrays are borrowed, since new ones must be faulted in, cleared and collected.

const leastLent = 256 << 10

// lends reports whether an array of so many bytes is from package slab. That is only for
// types that hold no pointer, and whose arrays nothing refers to once they have been outgrown.
func lends[T any](bytes int) bool {
	switch any((*T)(nil)).(type) {
	case *cell, *entry, *head:
		return bytes >= leastLent
	}
	return false
}

// allocate returns an empty array for at least so many elements, which takes the place of one of oldBytes.
func allocate[T any](capacity, oldBytes int, p *pacer) []T {
	each := int(unsafe.Sizeof(*new(T)))
	if !lends[T](capacity * each) {
		p.replace(oldBytes, capacity*each)
		return make([]T, 0, capacity)
	}
	bytes := slab.Size(capacity * each)
	p.replace(oldBytes, bytes)
	return unsafe.Slice((*T)(unsafe.Pointer(unsafe.SliceData(slab.Get(bytes)))), bytes/each)[:0]
}

// free gives back an array that is nil, short or from allocate.
func free[T any](s []T) {
	if bytes := cap(s) * int(unsafe.Sizeof(s[0])); lends[T](bytes) {
		slab.Put(unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(s))), slab.Size(bytes)))
	}
}
