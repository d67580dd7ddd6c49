//go:build invariants

package slab

import "testing"

func TestABufferThatIsGivenBackTwiceIsNoticed(t *testing.T) {
	b := Get(2 * least)
	Put(b)
	defer func() {
		if recover() == nil {
			t.Error("it was taken")
		}
	}()
	Put(b)
}
