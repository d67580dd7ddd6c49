package idlist

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/tidemark/tidemark/internal/protocol/varint"
)

func someIDs(r *rand.Rand, n, stepBits int) []uint64 {
	ids, id := make([]uint64, n), r.Uint64()>>r.IntN(64)
	for i := range ids {
		id += r.Uint64()>>(64-stepBits) - 3
		ids[i] = id
	}
	return ids
}

func TestAnyPartOfAPackedListReadsBackAsItsIDs(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		r := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		ids := someIDs(r, r.IntN(2000), r.IntN(65))
		var stretches []Stretch
		for from := r.IntN(3); from < len(ids); from += r.IntN(3) * r.IntN(100) {
			to := min(from+1+r.IntN(700), len(ids))
			stretches = append(stretches, Stretch{int32(from), int32(to), Append(nil, ids[from:to])})
			from = to
		}
		from := r.IntN(len(ids) + 1)
		to := from + r.IntN(len(ids)+1-from)
		packed := Within(stretches, from, to)

		c := varint.NewCursor(packed.Append(nil, CopyLoose(nil, ids, stretches)[from:to]))
		if got, ok := Read(nil, &c, to-from); !ok || c.Len() > 0 || !slices.Equal(got, ids[from:to]) {
			t.Fatalf("ids [%d, %d) were sent wrongly", from, to)
		}
		part := CopyLoose(nil, ids, stretches)[from:to]
		if packed.Unpack(part); !slices.Equal(part, ids[from:to]) {
			t.Fatalf("ids [%d, %d) were unpacked wrongly", from, to)
		}
	})
}

// The example is that of internal/protocol/datawire/README.md.
func TestTheBytesAreAsSpecified(t *testing.T) {
	if got, want := Append(nil, []uint64{300, 332, 364, 363}), []byte{3, 1, 0xac, 2, 1, 33, 33, 0}; !bytes.Equal(got, want) {
		t.Errorf("got % x, want % x", got, want)
	}
}

func TestDamagedBlocksAreRefused(t *testing.T) {
	for name, blocks := range map[string][]byte{
		"too many ids": {4, 0, 1, 2}, "too few ids": {2, 0, 1, 2}, "too wide": append([]byte{3, 9, 1, 2}, make([]byte, 27)...),
		"steps cut short": {3, 1, 1, 2, 0, 0}, "no least step": {3, 0, 1}, "empty": {},
	} {
		c := varint.NewCursor(blocks)
		if _, ok := Read(nil, &c, 4); ok {
			t.Errorf("%s: accepted", name)
		}
	}
}

// BenchmarkAppend races blocks against a varint for each id.
func BenchmarkAppend(b *testing.B) {
	for _, n := range []int{4, 25, 4000} {
		for _, stepBits := range []int{0, 8, 14} {
			r, lists := rand.New(rand.NewPCG(1, 2)), make([][]uint64, 40_000/n)
			for i := range lists {
				lists[i] = someIDs(r, n, stepBits)
			}
			for i, encode := range []func([]byte, []uint64) []byte{Append, varint.AppendIDs} {
				b.Run(fmt.Sprintf("%d/%dbits/%s", n, stepBits, []string{"blocks", "varints"}[i]), func(b *testing.B) {
					var dst []byte
					for at := 0; b.Loop(); at++ {
						dst = encode(dst[:0], lists[at%len(lists)])
					}
					b.ReportMetric(float64(len(dst))/float64(n), "B/id")
				})
			}
		}
	}
}
