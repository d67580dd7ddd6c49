package division

import (
	"bytes"
	"math/big"
	"testing"

	"pgregory.net/rapid"

	"github.com/tidemark/tidemark/internal/testkit"
)

const ratioTimes = Operand + Operand + Over + Operand + Times

// drawOperands often gives values that are equal, or nearly so.
func drawOperands(t *rapid.T) []Number {
	draw := func(from, to int64) Number {
		n := numberOf(big.NewInt(rapid.Int64Range(from, to).Draw(t, "digits")))
		n.Scale = rapid.IntRange(0, 6).Draw(t, "scale")
		return n
	}
	return []Number{draw(-1e9, 1e9), draw(1, 12), draw(-12, 12)}
}

func exactly(steps Steps, operands []Number) *term {
	return testkit.Must(new(Divider).run(steps, operands, 0, false))
}

func TestKeysSortAndTieAsTheirValuesDo(t *testing.T) {
	var d Divider
	rapid.Check(t, func(t *rapid.T) {
		all := rapid.SliceOfN(rapid.Custom(drawOperands), 2, 20).Draw(t, "operands")
		for _, a := range all {
			for _, b := range all {
				x, y := testkit.Must(d.AppendKey(nil, ratioTimes, a)), testkit.Must(d.AppendKey(nil, ratioTimes, b))
				if want := exactly(ratioTimes, a).fraction().Cmp(exactly(ratioTimes, b).fraction()); bytes.Compare(x, y) != want {
					t.Fatalf("%s and %s are of values that compare as %d", x, y, want)
				}
			}
		}
	})
}

func TestPartsAddUpToTheSumWithItsPlaces(t *testing.T) {
	var d Divider
	rapid.Check(t, func(t *rapid.T) {
		var total Parts
		want, places := new(big.Rat), 0
		for _, operands := range rapid.SliceOfN(rapid.Custom(drawOperands), 1, 20).Draw(t, "operands") {
			parts, value := testkit.Must(d.Split(ratioTimes, operands)), exactly(ratioTimes, operands)
			for i := range 3 {
				total[i] = numberOf(new(big.Int).Add(total[i].signed(new(big.Int)), parts[i].signed(new(big.Int))))
			}
			total[3].Low = max(total[3].Low, parts[3].Low)
			want, places = want.Add(want, value.fraction()), max(places, value.scale)
		}
		if got := exactly(InParts, total[:]); got.fraction().Cmp(want) != 0 || got.scale != places {
			t.Fatalf("got %v to %d places, want %v to %d", got.fraction(), got.scale, want, places)
		}
	})
}
