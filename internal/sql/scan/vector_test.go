package scan

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestTheVectorLoopsAgreeWithThePlainOnes(t *testing.T) {
	agree[uint8](t)
	agree[uint16](t)
	agree[uint32](t)
	agree[uint64](t)
}

func agree[T code](t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	draw := func() T { // Mostly near zero, the sign bit, or the top.
		return []T{0, ^T(0) >> 1, T(random.Uint64())}[random.IntN(3)] + T(random.IntN(5)) - 2
	}
	for range 300 {
		codes := make([]T, 64*(1+random.IntN(blockRows/64)))
		for i := range codes {
			codes[i] = draw()
		}
		a, b := draw(), draw()
		got, want := mask{0: 5, 15: 5}, mask{0: 5, 15: 5}
		match(codes, min(a, b), max(a, b)-min(a, b), &got)
		if plainMatch(codes, min(a, b), max(a, b)-min(a, b), &want); got != want {
			t.Fatalf("%T from %d to %d: got %x, want %x", a, min(a, b), max(a, b), got, want)
		}

		codes = codes[random.IntN(len(codes)):]
		wide, plain := make([]uint64, len(codes)+8), make([]uint64, len(codes)+8)
		widen(codes, wide[:len(codes)])
		if plainWiden(codes, plain[:len(codes)]); !slices.Equal(wide, plain) {
			t.Fatalf("%T: got %d, want %d", a, wide, plain)
		}
	}
}
