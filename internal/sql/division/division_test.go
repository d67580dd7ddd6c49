package division

import (
	"errors"
	"math/big"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

func parse(text string) Number {
	whole, fraction, _ := strings.Cut(text, ".")
	n, _ := new(big.Int).SetString(whole+fraction, 10)
	number := Number{High: word(n, 1), Low: word(n, 0), Scale: len(fraction)}
	if n.Sign() < 0 {
		return number.negated()
	}
	return number
}

func (n Number) rat() *big.Rat {
	digits := new(big.Int)
	if n.size(digits) {
		digits.Neg(digits)
	}
	return new(big.Rat).SetFrac(digits, powers[n.Scale])
}

// The quotients are PostgreSQL 15's.
func TestAQuotientHasPostgreSQLsDigits(t *testing.T) {
	var d Divider
	for _, c := range [][3]string{
		{"4", "3.0", "1.3333333333333333"},
		{"16000", "-12000.0", "-1.33333333333333333333"},
		{"100000", "3.0", "33333.333333333333"},
		{"0.0003", "0.0002999", "1.0003334444814938"},
		{"-1700000000000000001", "2", "-850000000000000001"},
		{"999999999999999999", "7.0", "142857142857142857.0"},
		{"1", "30000", "0.000033333333333333333333"},
	} {
		a, b := parse(c[0]), parse(c[1])
		got, err := d.Divide(a, b, Cut{Least: max(a.Scale, b.Scale), Places: parse(c[2]).Scale + 4})
		if err != nil || got.rat().Cmp(parse(c[2]).rat()) != 0 {
			t.Errorf("%s / %s is %s (%v), want %s", c[0], c[1], got.rat().FloatString(got.Scale), err, c[2])
		}
	}
	for want, c := range map[error][2]string{ErrZero: {"0", "0.0"}, ErrLarge: {"100000000000000000000", "1"}, ErrSmall: {"1", "1001"}, nil: {"1", "1000"}} {
		if _, err := d.Divide(parse(c[0]), parse(c[1]), Cut{Places: Places, Digits: SureDigits}); !errors.Is(err, want) {
			t.Errorf("%s / %s gives %v, want %v", c[0], c[1], err, want)
		}
	}
}

// plainly divides by text and fractions alone.
func plainly(a, b Number) *big.Rat {
	first := func(n Number) (weight int, group string) {
		whole, fraction, _ := strings.Cut(new(big.Rat).Abs(n.rat()).FloatString(40), ".")
		digits := strings.Repeat("0", 40-len(whole)) + whole + fraction
		for weight = 9; strings.HasPrefix(digits, "0000"); weight-- {
			digits = digits[4:]
		}
		return weight, digits[:4]
	}
	aWeight, aGroup := first(a)
	bWeight, bGroup := first(b)
	places := 16 - 4*(aWeight-bWeight)
	if aGroup <= bGroup {
		places += 4
	}
	return rounded(new(big.Rat).Quo(a.rat(), b.rat()), max(places, a.Scale, b.Scale))
}

func rounded(r *big.Rat, places int) *big.Rat {
	r, _ = new(big.Rat).SetString(r.FloatString(places))
	return r
}

var number = rapid.Custom(func(t *rapid.T) Number {
	n := parse(rapid.StringMatching(`-?[1-9]([0-9]{0,36}|9{0,20}|0{0,20}[0-9])`).Draw(t, "digits"))
	n.Scale = rapid.IntRange(0, MostDigits).Draw(t, "scale")
	return n
})

var text = rapid.Custom(func(t *rapid.T) Number {
	text := rapid.StringMatching(`-?\d{0,400}\.?\d{0,400}(e-?\d{1,5})?|[<=>][-45]\d{0,450}~?( (\d:)?\??-?\d{0,4})?|.{0,8}`).Draw(t, "text")
	return Number{Text: &text}
})

// A panic in one of DuckDB's threads would end the process.
func TestAnyArgumentsGiveAValueOrAnError(t *testing.T) {
	var d Divider
	rapid.Check(t, func(t *rapid.T) {
		for range 30 {
			steps := Steps(rapid.StringMatching(`1(1[2-5]){0,9}|1{9}[45]{8}|1(14){3}11(41){3}45|[0-9]{0,20}`).Draw(t, "steps"))
			n := rapid.SliceOfN(rapid.OneOf(number, rapid.Just(Number{}), rapid.Just(Number{High: 1 << 63}), text), 10, 10).Draw(t, "operands")
			cut := Cut{Places: n[0].Scale, Digits: n[1].Scale}
			if _, err := d.Evaluate(steps, n, cut); err == nil {
				if _, err = d.EvaluateAsDouble(steps, n); err != nil {
					t.Fatalf("it has a value as a DECIMAL, but as a double: %v", err)
				}
			}
			s := Spread{Count: n[0], Sum: n[1], Freedom: n[2], High: n[3], Low: n[4], Least: n[5].Scale, Root: n[6].Scale > 9}
			if double, err := d.DeviationAsDouble(s); err == nil && double < 0 {
				t.Fatalf("a deviation is %v", double)
			}
		}
	})
}

func TestAQuotientThatLosesPlacesIsStillRoundedAndComparedAlike(t *testing.T) {
	var d Divider
	rapid.Check(t, func(t *rapid.T) {
		for range 100 {
			a, b := number.Draw(t, "a"), number.Draw(t, "b")
			want := plainly(a, b)
			q, err := d.Divide(a, b, Cut{Least: max(a.Scale, b.Scale), Places: Places})
			if errors.Is(err, ErrLarge) && len(strings.TrimPrefix(want.FloatString(Places), "-")) > MostDigits+1 {
				continue
			}
			got, mark := q.rat(), rounded(want, Places-2)
			gap := new(big.Rat).Sub(got, want)
			if err != nil || gap.Abs(gap).Cmp(big.NewRat(1, 1e18)) >= 0 || got.Cmp(mark) != want.Cmp(mark) {
				t.Fatalf("got %s (%v), want %s", got.FloatString(Places), err, want.FloatString(40))
			}
		}
	})
}

func BenchmarkDivide(b *testing.B) {
	var d Divider
	for n := uint64(0); b.Loop(); n++ {
		_, _ = d.Divide(Number{Low: n}, Number{Low: 70001 + n%100, Scale: 1}, Cut{Least: 1, Places: Places})
	}
}
