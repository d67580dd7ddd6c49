// Package slab lends long byte buffers. A new one must be cleared and its pages faulted in, which costs
// more than merging the rows that it will hold. A buffer that is never given back is simply collected.
package slab

import (
	"math/bits"
	"sync"
	"unsafe"
)

// Buffers outside these sizes are not kept.
const least, most = 4 << 10, 64 << 20

// Each doubling of size has 1<<stepBits classes, so that a buffer wastes at most a fifth of itself.
const stepBits = 2

// Each pool has the first bytes of buffers of one size. A slice would have to be allocated to be pooled.
var pools [32 << stepBits]sync.Pool

// class returns the pool for n bytes, and the size of its buffers.
func class(n int) (pool *sync.Pool, size int) {
	shift := bits.Len(uint(n-1)) - 1 - stepBits
	steps := (n - 1) >> shift
	return &pools[shift<<stepBits+steps], (steps + 1) << shift
}

// Size returns the capacity of what Get returns for n bytes.
func Size(n int) int {
	if n < least || n > most {
		return n
	}
	_, size := class(n)
	return size
}

// Get returns n bytes, which may hold anything.
func Get(n int) []byte {
	if n < least || n > most {
		return make([]byte, n)
	}
	pool, size := class(n)
	if first, ok := pool.Get().(*byte); ok {
		b := unsafe.Slice(first, size)
		checkUntouched(b)
		return b[:n]
	}
	return make([]byte, n, size)
}

// Put gives up b, to its whole capacity. Nothing may refer to it afterwards. It need not be from Get.
func Put(b []byte) {
	if cap(b) < least || cap(b) > most {
		return
	}
	if pool, size := class(cap(b)); size == cap(b) {
		spoil(b[:size])
		pool.Put(unsafe.SliceData(b))
	}
}
