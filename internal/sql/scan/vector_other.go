//go:build !amd64

package scan

func match[T code](codes []T, first, span T, into *mask) { plainMatch(codes, first, span, into) }

func widen[T code](from []T, to []uint64) { plainWiden(from, to) }
