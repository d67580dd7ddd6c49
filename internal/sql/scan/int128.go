package scan

import (
	"cmp"
	"math/big"
	"math/bits"
	"strconv"
)

// Int128 is a signed integer, as DuckDB's sums are. No sum of 64-bit values can overflow it.
type Int128 struct{ High, Low uint64 }

// Widen returns n as an Int128.
func Widen(n int64) Int128 { return Int128{High: uint64(n >> 63), Low: uint64(n)} }

// Add returns a+b.
func (a Int128) Add(b Int128) Int128 {
	low, carry := bits.Add64(a.Low, b.Low, 0)
	return Int128{a.High + b.High + carry, low}
}

// Sub returns a-b.
func (a Int128) Sub(b Int128) Int128 {
	low, borrow := bits.Sub64(a.Low, b.Low, 0)
	return Int128{a.High - b.High - borrow, low}
}

// Times returns a*n, which must fit.
func (a Int128) Times(n uint64) Int128 {
	high, low := bits.Mul64(a.Low, n)
	return Int128{a.High*n + high, low}
}

// Compare is as cmp.Compare.
func (a Int128) Compare(b Int128) int {
	if a.High != b.High {
		return cmp.Compare(int64(a.High), int64(b.High))
	}
	return cmp.Compare(a.Low, b.Low)
}

// Int64 returns the value, if it fits.
func (a Int128) Int64() (n int64, fits bool) { return int64(a.Low), a == Widen(int64(a.Low)) }

// Big returns the value.
func (a Int128) Big() *big.Int {
	n := big.NewInt(int64(a.High))
	return n.Add(n.Lsh(n, 64), new(big.Int).SetUint64(a.Low))
}

func (a Int128) String() string {
	if n, fits := a.Int64(); fits {
		return strconv.FormatInt(n, 10)
	}
	return a.Big().String()
}
