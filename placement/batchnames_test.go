package placement

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
)

func TestNamesReadTogetherAreThoseReadOneByOne(t *testing.T) {
	// The records' sizes take a column of no bytes, of one and of two.
	for _, spread := range []int{1, 20, 900} {
		random, table := rand.New(rand.NewPCG(1, 2)), TableDelta{Name: "t"}
		for i := range 1000 {
			name := fmt.Sprintf("s_%04d_%s", i, strings.Repeat("x", random.IntN(spread)*random.IntN(2)*random.IntN(2)))
			table.Put = append(table.Put, Segment{ID: uint64(i + 1), Name: name, Partition: int32(i % 7), Start: int64(i), End: int64(i + 1)})
		}
		s, err := Empty(0).Seal(&Delta{Tables: []TableDelta{table}})
		if err != nil {
			t.Fatal(err)
		}
		b := Batch{Keep: true}
		s.Table("t").Scan(Filter{Start: 100, End: 900}, &b, func(*Batch) bool { return true })
		b.PrefetchNames()
		for _, oneIn := range []int{1, 3, 50, 1 << 30} {
			var places []int32
			var want []string
			for i, id := range b.IDs {
				if random.IntN(oneIn) == 0 {
					places, want = append(places, int32(i)), append(want, table.Put[id-1].Name)
				}
			}
			if got := string(b.AppendNames([]byte("<"), places, ", ")); got != "<"+strings.Join(want, ", ") || len(b.IDs) != 800 {
				t.Fatalf("spread %d, one in %d of %d: got %s", spread, oneIn, len(b.IDs), got)
			}
		}
	}
}
