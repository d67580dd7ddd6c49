package division

import (
	"bytes"
	"errors"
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
	return testkit.Must(new(Divider).run(steps, operands, 0))
}

func (t *term) fraction() *big.Rat { return new(big.Rat).SetFrac(&t.digits, powers[t.scale]) }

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

func TestTextIsReadBackWithItsPlaces(t *testing.T) {
	var d Divider
	rapid.Check(t, func(t *rapid.T) {
		operands := drawOperands(t)
		want, text := exactly(ratioTimes, operands), string(testkit.Must(d.AppendText(nil, ratioTimes, operands)))
		if got := exactly(Operand, []Number{{Text: &text}}); got.digits.Cmp(&want.digits) != 0 || got.scale != want.scale || got.padded {
			t.Fatalf("%q is read as %+v, want %+v", text, got, want)
		}
	})
}

func TestAQuotientFailsWhereUnknownPlacesWouldCutIt(t *testing.T) {
	const steps = Operand + Padded + Operand + Over
	for dividend, want := range map[string]error{"1.00": nil, "100000000000000000000.00": ErrPlaces, "300000000000000000000.00": nil, ">50011": ErrPlaces, ">50013": nil} {
		if _, err := new(Divider).AppendKey(nil, steps, []Number{{Text: &dividend}, {Low: 3}}); !errors.Is(err, want) {
			t.Errorf("%s / 3 gives %v, want %v", dividend, err, want)
		}
	}
}
