package partition

import (
	"math"
	"slices"
	"strconv"
	"testing"

	"golang.org/x/text/encoding/unicode"
	"pgregory.net/rapid"
)

func parsed(t *testing.T, text string) Function {
	t.Helper()
	f, err := Parse(text)
	if err != nil {
		t.Fatal(err)
	}
	return f
}

// The values are from Apache Kafka's UtilsTest, FNV's test suite and Java's definition of hashCode.
func TestHashesHaveTheirPublishedValues(t *testing.T) {
	for _, c := range []struct {
		function, key string
		want          int64
	}{
		{"murmur2", "21", -973932308},
		{"murmur2", "abc", 479470107},
		{"murmur2", "foobar", -790332482},
		{"murmur2", "a-little-bit-long-string", -985981536},
		{"murmur2", "a-little-bit-longer-string", -1486304829},
		{"murmur2", "lkjh234lh9fiuh90y23oiuhsafujhadof229phr9h19h89h8", -58897971},
		{"Murmur?useRawBytes=true", "616263", 479470107},
		{"murmur3?seed=123", "foobar", -328928243},
		{"fnv", "foobar", 0xbf9cf968 - 1<<32},
		{"fnv?variant=fnv1_32", "foobar", 0x31f0b262},
		{"fnv?variant=fnv1_64", "foobar", 0x340d8765a4dda9c2},
		{"fnv?variant=fnv1a_64", "foobar", 0x85944171f73967e8 - 1<<64},
		{"hashcode", "polygenelubricants", math.MinInt32},
		{"hashcode", "😀", 0xd83d*31 + 0xde00},
	} {
		if got, _, err := parsed(t, c.function).value(c.key); got != c.want || err != nil {
			t.Errorf("%s of %q is %d, %v; want %d", c.function, c.key, got, err, c.want)
		}
	}
}

// pinotKeys are the ten keys of Apache Pinot's PartitionFunctionTest: seven
// bytes each from java.util.Random with seed 100, and those decoded as UTF-8.
func pinotKeys() (raw, text []string) {
	const multiplier = 0x5deece66d
	state := uint64(100 ^ multiplier)
	for range 10 {
		var b []byte
		for range 2 {
			state = (state*multiplier + 11) % (1 << 48)
			b = append(b, byte(state>>16), byte(state>>24), byte(state>>32), byte(state>>40))
		}
		decoded, _ := unicode.UTF8.NewDecoder().Bytes(b[:7])
		raw, text = append(raw, string(b[:7])), append(text, string(decoded))
	}
	return raw, text
}

func TestKeysGetThePartitionsThatPinotsTestsExpect(t *testing.T) {
	_, keys := pinotKeys()
	for function, want := range map[string][]int32{
		"Murmur":                           {1, 4, 4, 1, 1, 2, 0, 4, 2, 3},
		"Murmur3":                          {4, 3, 3, 2, 3, 4, 0, 3, 1, 4},
		"Murmur3?seed=9001":                {2, 1, 3, 2, 2, 1, 1, 4, 4, 2},
		"Murmur3?variant=x64_32":           {4, 1, 3, 2, 0, 3, 3, 2, 0, 1},
		"Murmur3?variant=x64_32&seed=9001": {2, 1, 4, 2, 2, 2, 2, 1, 3, 3},
		"ByteArray":                        {1, 3, 2, 0, 0, 4, 4, 1, 2, 4},
	} {
		got, err := Layout{Scheme: Scheme{parsed(t, function), 5}}.OfKeys(nil, keys)
		if !slices.Equal(got, want) || err != nil {
			t.Errorf("%s: got %v, %v; want %v", function, got, err, want)
		}
	}
	raw, _ := pinotKeys()
	if got := murmur2(raw[0]); got != -1044832774 {
		t.Errorf("murmur2 of bytes that are not text is %d", got)
	}
}

func TestNegativeValuesAndOddKeys(t *testing.T) {
	const refused = -1
	for _, c := range []struct {
		function, key string
		want          int32
	}{
		{"modulo", "-7", 3},
		{"modulo?partitionIdNormalizer=ABS", "-7", 2},
		{"modulo?partitionIdNormalizer=MASK", "-7", (math.MaxInt64 - 6) % 5},
		{"modulo?partitionIdNormalizer=NO_OP", "7", refused},
		{"modulo", "seven", refused},
		{"hashcode", "polygenelubricants", 0},
		{"murmur2?useRawBytes=true", "xyz", refused},
		{"BoundedColumnValue?columnValues=a|b|c|d&columnValuesDelimiter=|", "B", 2},
		{"BoundedColumnValue?columnValues=a|b|c|d&columnValuesDelimiter=|", "z", 0},
	} {
		got, err := parsed(t, c.function).Of(c.key, 5)
		if err != nil {
			got = refused
		}
		if got != c.want {
			t.Errorf("%s of %q is %d, %v; want %d", c.function, c.key, got, err, c.want)
		}
	}
}

func TestNoSeriesOfChangesHidesAKey(t *testing.T) {
	functions := []Function{parsed(t, "murmur2"), parsed(t, "modulo"), parsed(t, "hashcode")}
	rapid.Check(t, func(t *rapid.T) {
		key := strconv.Itoa(rapid.Int().Draw(t, "key"))
		var l Layout
		var holders []int32 // The partition that each scheme has given the key.
		for range rapid.IntRange(1, 5).Draw(t, "changes") {
			old := l.Scheme
			l.Scheme = Scheme{rapid.SampledFrom(functions).Draw(t, "function"), 2 * rapid.Int32Range(1, 12).Draw(t, "count")}
			l.Former = l.After(old)
			p, _ := l.Function.Of(key, l.Count)
			holders = append(holders, p)
		}
		byKey, _ := l.OfKeys(nil, []string{key})
		byNumber := l.Widen(nil, []int32{rapid.SampledFrom(holders).Draw(t, "asked")})
		for _, p := range holders {
			if !slices.Contains(byKey, p) || len(byNumber) > 0 && !slices.Contains(byNumber, p) {
				t.Fatalf("%v after %v: the key is in %v, and queries read %v or %v", l.Scheme, l.Former, holders, byKey, byNumber)
			}
		}
	})
}

func FuzzSchemesSurviveBeingWritten(f *testing.F) {
	f.Add("murmur3?seed=-1&variant=x64_32/8 /4 boundedcolumnvalue?columnValues=a+b%2Fc&columnValuesDelimiter=%2F/3", "a b")
	f.Fuzz(func(t *testing.T, text, key string) {
		list, err := ParseSchemes(text)
		if err != nil {
			return
		}
		if again, err := ParseSchemes(list.String()); err != nil || !slices.Equal(list, again) {
			t.Fatalf("%q became %q: %v", text, again, err)
		}
		for _, s := range list {
			if p, err := s.Function.Of(key, s.Count); err == nil && (p < 0 || p >= s.Count) {
				t.Fatalf("%v put %q in %d", s, key, p)
			}
		}
	})
}
