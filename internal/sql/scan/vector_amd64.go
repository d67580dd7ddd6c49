package scan

import (
	"unsafe"

	"golang.org/x/sys/cpu"
)

// match is plainMatch, 32 bytes at a time.
func match[T code](codes []T, first, span T, into *mask) {
	if !cpu.X86.HasAVX2 {
		plainMatch(codes, first, span, into)
		return
	}
	matchAVX2(unsafe.Pointer(&codes[0]), unsafe.Sizeof(first), len(into[:len(codes)/64]), uint64(first), uint64(span), into)
}

// widen is plainWiden, eight codes at a time.
func widen[T code](from []T, to []uint64) {
	done := 0
	if cpu.X86.HasAVX2 && len(to) >= 8 {
		done = len(from[:len(to)]) &^ 7
		widenAVX2(unsafe.Pointer(&from[0]), unsafe.Sizeof(from[0]), done/8, &to[0])
	}
	plainWiden(from[done:], to[done:])
}

//go:noescape
func matchAVX2(codes unsafe.Pointer, width uintptr, words int, first, span uint64, into *mask)

//go:noescape
func widenAVX2(codes unsafe.Pointer, width uintptr, eights int, to *uint64)
