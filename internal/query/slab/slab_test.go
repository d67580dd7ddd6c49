package slab

import (
	"sync"
	"testing"
)

func TestEachPoolHasOneSizeThatWastesLittle(t *testing.T) {
	sizes := map[*sync.Pool]int{}
	for n := least; n <= most; n += 1 + n/1000 {
		pool, size := class(n)
		if again, same := class(size); size < n || size > n+n/4 || again != pool || same != size || sizes[pool] != 0 && sizes[pool] != size {
			t.Fatalf("%d bytes get %d, from the pool for %d", n, size, sizes[pool])
		}
		sizes[pool] = size
	}
}

func TestAShorterBufferIsNeverLentAsALongerOne(t *testing.T) {
	short := make([]byte, least+1)
	Put(short)
	if lent := Get(least + 1); &lent[0] == &short[0] {
		t.Errorf("%d bytes were lent as %d", cap(short), cap(lent))
	}
}
