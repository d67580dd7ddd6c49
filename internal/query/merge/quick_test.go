package merge

import (
	"bytes"
	"encoding/json"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

// These hold each short cut against a plain way.

func TestShortNumbersAreJustThoseOfTheGrammar(t *testing.T) {
	grammar := regexp.MustCompile(`^(-?(0|[1-9][0-9]*)(\.[0-9]+)?)(.?)`)
	rapid.Check(t, func(t *rapid.T) {
		text := rapid.StringMatching(`-?[0-9]{0,20}(\.[0-9]{0,20})?[,}eE/:º ]?[0-9,]{0,9}`).Draw(t, "text")
		want := ""
		if m := grammar.FindStringSubmatch(text); m != nil && !strings.ContainsAny(m[4], "eE.0123456789") && len(m[2])+max(len(m[3])-1, 0) <= limbDigits {
			want = m[1]
		}
		c, end := readShort([]byte(text), 0)
		if text[:max(end, 0)] != want || want != "" && fraction(want).Cmp(fraction(fmt.Sprintf("%de-%d", c.n, c.scale))) != 0 {
			t.Fatalf("got %+v up to %d, want %q", c, end, want)
		}
	})
}

func TestAPlainStringEndsAtTheFirstByteThatJSONEscapes(t *testing.T) {
	for pair := range 1 << 16 {
		text := []byte{'a', 'a', 'a', 'a', 'a', 'a', 'a', byte(pair), byte(pair >> 8), 'a'}[pair%3:]
		want := slices.IndexFunc(append(text, 0), func(b byte) bool { return b < ' ' || b == '"' || b == '\\' })
		if got, ascii := skipPlain(text, 0); got != want || ascii && slices.Max(text[:got]) >= 0x80 {
			t.Fatalf("%q: got %d, %v; want %d", text, got, ascii, want)
		}
	}
}

// A row that is alone in its result has no layout to follow.
func TestARowIsReadAsItWouldBeAlone(t *testing.T) {
	values := rapid.SampledFrom(append(strings.Fields(`1 1 2.50 -3 1e2 "x" "é" "\n" null true [] 01 1. - "x 12345678901234567890`), "\"\xff\"", " 1", "1 ", ""))
	layouts := rapid.SampledFrom([]string{
		`{"k":%s,"s":%s}`, `{"k": %s, "s": %s }`, `{"s":%s,"k":%s}`, `{"k":%s,"S":%s}`, `{"k":%s,"k":%s}`,
		`{"k":%s,"s":1,"a name of over sixteen bytes":%s}`, `{"k":%s,"a name of over sixteen bytez":%s,"s":1}`,
	})
	var m Merger
	rapid.Check(t, func(t *rapid.T) {
		spec := parse(t, rapid.SampledFrom([]string{`{"by":["k"],"sum":["s"]}`, `{"by":["s","k"]}`, `{"order":["k"]}`}).Draw(t, "spec"))
		layout := layouts.Draw(t, "layout")
		first := fmt.Sprintf(layout, "1", "1")
		second := fmt.Sprintf(rapid.OneOf(rapid.Just(layout), layouts).Draw(t, "next layout"), values.Draw(t, "value"), values.Draw(t, "value"))
		got, err := m.Append(nil, spec, [][]byte{fmt.Appendf(nil, "[%s,%s,%[1]s]", first, second)}, nil, nil)
		want, wantErr := m.Append(nil, spec, [][]byte{fmt.Appendf(nil, "[%s]", first), fmt.Appendf(nil, "[%s]", second), fmt.Appendf(nil, "[%s]", first)}, nil, nil)
		if !bytes.Equal(got, want) {
			t.Fatalf("%s after %s: got %s, %v; want %s, %v", second, first, got, err, want, wantErr)
		}
	})
}

func TestManyKeysThatShareTheirStartsAreSorted(t *testing.T) {
	starts := []string{"", "a", "aaaaaaa", "aaaaaaaa", "aaaaaaaa\x00", "aaaaaaaaaaaaaaaaaaaaaaaaaaaab", "é"}
	var m Merger
	for _, count := range []int{47, 48, 500, 3 * cachedGroups} {
		type row struct {
			K string `json:"k"`
			N int    `json:"n"`
		}
		var rows, got []row
		for i := range count {
			rows = append(rows, row{fmt.Sprint(starts[i%7], i%3, starts[i%5], "-", i*7919%count), 1})
		}
		result := []byte(marshal(rows))
		out, err := m.Append(nil, parse(t, `{"by":["k"],"sum":["n"]}`), [][]byte{result, result}, nil, nil)
		slices.SortFunc(rows, func(a, b row) int { return strings.Compare(a.K, b.K) })
		if err != nil || json.Unmarshal(out, &got) != nil || !slices.EqualFunc(got, rows, func(got, want row) bool { return got == row{want.K, 2} }) {
			t.Errorf("%d keys: %.200s, %v", count, out, err)
		}
	}
}

func TestLastDescribesTheLastRowReturned(t *testing.T) {
	var m Merger
	for spec, want := range map[string]string{
		`{"order":["-t"],"limit":2}`: "2 1.5", `{"order":["-t","s"]}`: "3 -20", `{"order":["s"]}`: `3 "x"`, `{"by":["t"]}`: "3 ",
	} {
		_, err := m.Append(nil, parse(t, spec), [][]byte{[]byte(`[{"t":1.50,"s":"x"},{"t":-20},{"t":7}]`)}, nil, nil)
		if rows, first := m.Last(); err != nil || fmt.Sprintf("%d %s", rows, first) != want {
			t.Errorf("%s: got %d %s, %v; want %s", spec, rows, first, err, want)
		}
	}
}
