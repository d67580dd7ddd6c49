package duck

// This file writes integers in place, eight digits at a time. strconv's were a fifth of the work of a long answer.

import (
	"encoding/binary"
	"math/bits"
)

// AppendInt is strconv.AppendInt in base 10, but it may overwrite some of text's spare capacity.
func AppendInt(text []byte, n int64) []byte {
	if n < 0 {
		return appendUint(append(text, '-'), -uint64(n))
	}
	return appendUint(text, uint64(n))
}

func appendUint(text []byte, n uint64) []byte {
	const zeros = 0x3030303030303030
	if n >= 1e8 {
		return binary.LittleEndian.AppendUint64(appendUint(text, n/1e8), eightDigits(n%1e8)|zeros)
	}
	digits := eightDigits(n)
	leading := bits.TrailingZeros64(digits|1<<56) / 8 // The last digit stays even if it is 0.
	text = binary.LittleEndian.AppendUint64(text, (digits|zeros)>>(8*leading))
	return text[:len(text)-leading]
}

// eightDigits has one in each byte, with the first lowest. Each step halves all the groups of digits at once,
// by a product and a shift that divide exactly for numbers so small.
func eightDigits(n uint64) uint64 {
	fours := n/10000 | n%10000<<32
	hundreds := fours * 10486 >> 20 & 0x0000007f0000007f
	twos := hundreds | (fours-100*hundreds)<<16
	tens := twos * 103 >> 10 & 0x000f000f000f000f
	return tens | (twos-10*tens)<<8
}
