package duck

import (
	"math"
	"strconv"
	"testing"
)

func TestIntegersAreWrittenAsStrconvWritesThem(t *testing.T) {
	check := func(n uint64) {
		got := appendUint(append(AppendInt([]byte("x"), int64(n)), ' '), n)
		if want := "x" + strconv.FormatInt(int64(n), 10) + " " + strconv.FormatUint(n, 10); string(got) != want {
			t.Fatalf("got %s, want %s", got, want)
		}
	}
	check(math.MaxInt64)
	check(math.MaxInt64 + 1)
	for four := range uint64(10000) {
		for place, n := 0, four; place < 20; place, n = place+1, n*10 {
			check(n)
			check(n - 1)
			check(-n)
		}
	}
}
