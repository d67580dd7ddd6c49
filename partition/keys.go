package partition

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"strconv"
	"unicode"
	"unicode/utf8"
)

// keyBytes gives the width of each keyType. A string has none.
var keyBytes = map[string]int{"string": 0, "short": 2, "int": 4, "long": 8}

// serialize returns the bytes that a producer hashes for a key that a query spells as text.
func (f Function) serialize(key string) (string, error) {
	if f.hexKeys {
		raw, err := hex.DecodeString(key)
		if err != nil {
			return "", fmt.Errorf("key %q is not hexadecimal, which %s needs", key, optionRawBytes)
		}
		return string(raw), nil
	}
	if f.keyType == "" {
		return key, nil
	}
	// Kafka's serializers of whole numbers write the high byte first.
	width := keyBytes[f.keyType]
	n, err := strconv.ParseInt(key, 10, 8*width)
	if err != nil {
		return "", fmt.Errorf("key %q is not a whole number of %d bits, which %s=%s needs", key, 8*width, optionKeyType, f.keyType)
	}
	return string(binary.BigEndian.AppendUint64(nil, uint64(n))[8-width:]), nil
}

// equalsIgnoreCase is Java's. Unlike strings.EqualFold, it takes İ and ı for i.
func equalsIgnoreCase(a, b string) bool {
	fold := func(s string) (folded rune, rest string) {
		r, size := utf8.DecodeRuneInString(s)
		return unicode.ToLower(unicode.ToUpper(r)), s[size:]
	}
	for a != "" && b != "" {
		var x, y rune
		x, a = fold(a)
		y, b = fold(b)
		if x != y {
			return false
		}
	}
	return a == b
}
