package merge

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/apache/arrow-go/v18/arrow"
	"pgregory.net/rapid"

	"github.com/tidemark/tidemark/internal/query/columns"
	"github.com/tidemark/tidemark/internal/query/columns/arrowtest"
)

var (
	plain, texts = arrow.PrimitiveTypes, arrow.BinaryTypes.String
	cents        = &arrow.Decimal128Type{Precision: 38, Scale: 2}
	millis       = arrow.FixedWidthTypes.Timestamp_ms
)

// A typed draws values of one Arrow type, as an engine would write them in JSON.
type typed struct {
	as     arrow.DataType
	values *rapid.Generator[string]
}

func typedAs[T any](as arrow.DataType, values *rapid.Generator[T]) typed {
	return typed{as, rapid.Map(values, func(v T) string { return marshal(v) })}
}

var (
	typedNumbers = []typed{
		typedAs(plain.Int8, rapid.Int8Range(-2, 2)), typedAs(plain.Int16, rapid.Int16()), typedAs(plain.Int32, rapid.Int32()), typedAs(plain.Int64, rapid.Int64()),
		typedAs(plain.Uint8, rapid.Uint8()), typedAs(plain.Uint32, rapid.Uint32()), typedAs(plain.Uint64, rapid.Uint64()),
		{plain.Float64, rapid.Map(rapid.Float64Range(-1e300, 1e300), func(f float64) string { return strconv.FormatFloat(f, 'e', -1, 64) })},
		{plain.Float64, rapid.StringMatching(`-?[1-9][0-9]{0,9}\.[0-9]{1,5}`)},
		{plain.Float32, rapid.StringMatching(`-?[0-9]\.[0-9]{1,3}`)},
		{cents, rapid.StringMatching(`-?[1-9][0-9]{0,24}\.[0-9]{2}`)},
		{&arrow.Decimal128Type{Precision: 38, Scale: 20}, rapid.StringMatching(`-?[0-2]\.[0-9]{1,20}`)},
		{&arrow.Decimal64Type{Precision: 18, Scale: 1}, rapid.StringMatching(`-?[0-2]\.[05]`)},
		{arrow.Null, rapid.Just("null")},
	}
	typedTexts = []typed{typedAs(texts, rapid.StringMatching("[\x00-\x02a]{0,2}")), typedAs(arrow.BinaryTypes.LargeString, rapid.String())}
	typedAny   = slices.Concat(typedTexts, typedNumbers, []typed{typedAs(arrow.FixedWidthTypes.Boolean, rapid.Bool())})
)

// drawResult returns the same rows in both formats.
func drawResult(t *rapid.T) (asJSON, asArrow []byte) {
	var fields []arrow.Field
	var types []typed
	for i, among := range [][]typed{typedAny, typedTexts, typedNumbers, typedNumbers} {
		types = append(types, among[rapid.IntRange(0, len(among)-1).Draw(t, "type")])
		fields = append(fields, arrow.Field{Name: string(rune('a' + i)), Type: types[i].as, Nullable: true})
	}
	var all []map[string]json.RawMessage
	var batches []string
	for range rapid.IntRange(0, 2).Draw(t, "batches") {
		batch := []map[string]any{}
		for range rapid.IntRange(0, 10).Draw(t, "rows") {
			row, exact := map[string]json.RawMessage{}, map[string]any{}
			for i, f := range fields {
				value := rapid.OneOf(types[i].values, types[i].values, rapid.Just("null")).Draw(t, "value")
				row[f.Name], exact[f.Name] = json.RawMessage(value), json.RawMessage(value)
				if !strings.ContainsAny(value[:1], `"ntf`) { // Arrow's library would read a bare number through a float.
					exact[f.Name] = value
				}
			}
			all, batch = append(all, row), append(batch, exact)
		}
		batches = append(batches, marshal(batch))
	}
	return []byte(marshal(all)), arrowtest.Stream(fields, batches)
}

func readTable(t rapid.TB, table Table) (*arrow.Schema, []byte) {
	schema, rows, err := arrowtest.Read(append(columns.AppendSchema(nil, table.Fields, "", nil), table.Rest...))
	if err != nil {
		t.Fatal(err)
	}
	return schema, rows
}

// sameRows compares values. In a column of floats, it is enough that they round to the same one.
func sameRows(got, want []byte, fields []columns.Field) bool {
	a, _ := decodeRows(got)
	b, _ := decodeRows(want)
	return slices.EqualFunc(a, b, func(a, b slowRow) bool {
		for name := range b {
			if compare(a[name], b[name]) == 0 {
				continue
			}
			x, _ := strconv.ParseFloat(fmt.Sprint(a[name]), 64)
			y, err := strconv.ParseFloat(fmt.Sprint(b[name]), 64)
			if err != nil || x != y || !slices.Contains(fields, columns.Field{Name: name, Type: columns.Type{Kind: columns.Float, Width: 8}}) {
				return false
			}
		}
		return len(a) == len(b)
	})
}

func TestNeitherFormatNorOrderChangesAMerge(t *testing.T) {
	specs := []string{
		`{"by":["b"],"sum":["c"],"max":["d"]}`, `{"by":["a","b"],"sum":["d"],"min":["c"]}`, `{"sum":["c","d"],"min":["b"]}`,
		`{"by":["d"],"sum":["c"],"order":["-c"],"limit":3}`, `{"order":["-c"],"limit":4}`, `{"order":["b","a"]}`,
	}
	var m Merger
	tables := 0
	rapid.Check(t, func(t *rapid.T) {
		spec := parse(t, rapid.SampledFrom(specs).Draw(t, "spec"))
		var asJSON, mixed [][]byte
		for range rapid.IntRange(0, 4).Draw(t, "results") {
			text, stream := drawResult(t)
			if rapid.IntRange(0, 4).Draw(t, "format") == 4 {
				stream = text
			}
			asJSON, mixed = append(asJSON, text), append(mixed, stream)
		}
		want, wantErr := m.Append(nil, spec, asJSON, nil, nil)

		m.Begin(spec)
		for _, result := range mixed {
			lent := slices.Clone(result)
			_ = m.Add(lent) // AppendJSON returns it.
			clear(lent)
		}
		got, err := m.AppendJSON(nil)
		if (err == nil) != (wantErr == nil) || !sameRows(got, want, nil) || !spec.whole() && !bytes.Equal(got, want) {
			t.Fatalf("of %s: got %s, %v; want %s, %v", asJSON, got, err, want, wantErr)
		}

		table, err := tableOf(&m, spec, mixed)
		if err != nil {
			if wantErr == nil && !strings.Contains(err.Error(), `"a": `+errNoType.Error()) {
				t.Fatalf("of %s: %v", asJSON, err)
			}
			return
		}
		tables++
		if _, got = readTable(t, table); wantErr != nil || !sameRows(got, want, table.Fields) {
			t.Fatalf("of %s: got %s as %v, want %s, %v", asJSON, got, table.Fields, want, wantErr)
		}
		again, _ := tableOf(&m, spec, rapid.Permutation(mixed).Draw(t, "order"))
		if !slices.Equal(table.Fields, again.Fields) || !bytes.Equal(table.Rest, again.Rest) {
			t.Fatalf("of %s: %v in one order, %v in another", asJSON, table, again)
		}
	})
	if tables == 0 {
		t.Error("no table was compared")
	}
}

// stream has one batch, whose columns are a, b and so on.
func stream(rows string, types ...arrow.DataType) []byte {
	var fields []arrow.Field
	for i, t := range types {
		fields = append(fields, arrow.Field{Name: string(rune('a' + i)), Type: t, Nullable: true})
	}
	return arrowtest.Stream(fields, []string{rows})
}

func TestColumnsKeepTheirTypesOrAreRefused(t *testing.T) {
	const grouped, whole = `{"by":["a"],"sum":["b"]}`, `{"order":["a"]}`
	one := func(types ...arrow.DataType) []byte { return stream(`[{"a":1,"b":100}]`, types...) }
	var m Merger
	for _, c := range []struct {
		spec    string
		results [][]byte
		want    string
	}{
		{grouped, [][]byte{one(millis, plain.Int8), one(millis, plain.Int8)}, `timestamp[ms, tz=UTC] int64 [{"a":1,"b":200}]`},
		{grouped, [][]byte{one(plain.Date32, cents), one(plain.Date32, cents)}, `date32 decimal(38, 2) [{"a":1,"b":20000e-2}]`},
		{grouped, [][]byte{stream(`[{"a":true,"b":0.1},{"a":true,"b":0.2}]`, arrow.FixedWidthTypes.Boolean, plain.Float64)}, `bool float64 [{"a":true,"b":0.3}]`},
		{grouped, [][]byte{stream(`[]`, texts, plain.Uint8)}, `utf8 uint64 []`},
		{whole, [][]byte{stream(`[]`, texts, plain.Uint8)}, `utf8 uint64 []`},
		{whole, [][]byte{stream(`[{"a":1,"b":"NaN"}]`, millis, plain.Float64)}, `timestamp[ms, tz=UTC] float64 [{"a":1,"b":"NaN"}]`},
		{grouped, nil, `null null []`},
		{grouped, [][]byte{[]byte(`[{"a":18446744073709551615,"b":1.50}]`)}, `uint64 decimal(38, 2) [{"a":18446744073709551615,"b":150e-2}]`},
		{grouped, [][]byte{[]byte(`[{"a":1e300}]`)}, `float64 null [{"a":1e+300,"b":null}]`},

		{grouped, [][]byte{one(millis, cents), one(arrow.FixedWidthTypes.Timestamp_us, cents)}, `is timestamp[ms, "UTC"] in one result, and timestamp[us, "UTC"] in another`},
		{grouped, [][]byte{one(plain.Int8, cents), one(cents, cents), one(plain.Date32, cents)}, `and date32 in another`},
		{grouped, [][]byte{one(millis, cents), []byte(`[{"a":1,"b":1}]`)}, `another is JSON`},
		{grouped, [][]byte{stream(`[{"a":1,"b":"NaN"}]`, millis, plain.Float64)}, errNotFinite.Error()},
		{grouped, [][]byte{stream(`[{"a":1,"b":"1"}]`, millis, texts)}, `"1" is not a number`},
		{`{"by":["A"]}`, [][]byte{one(cents, cents)}, `a row spells it "a"`},
		{`{"sum":["x"]}`, [][]byte{one(cents, cents)}, `no row has column "x"`},
		{grouped, [][]byte{[]byte(`[{"a":1.5},{"a":"1"}]`)}, errNoType.Error()},
		{whole, [][]byte{[]byte(`[{"a":1,"b":[]}]`)}, `"b" cannot be returned as Arrow`},
	} {
		table, err := tableOf(&m, parse(t, c.spec), c.results)
		got := fmt.Sprint(err)
		if err == nil {
			schema, rows := readTable(t, table)
			got = fmt.Sprintf("%v %v %s", schema.Field(0).Type, schema.Field(1).Type, rows)
		}
		if !strings.Contains(got, c.want) {
			t.Errorf("got %s, want %s", got, c.want)
		}
	}
}

func FuzzColumns(f *testing.F) {
	f.Add(stream(`[{"a":"é","b":"1.25","c":0.1,"d":7},{"a":"x"}]`, texts, cents, plain.Float64, millis))
	specs := []*Spec{parse(f, `{"by":["a"],"sum":["b"],"min":["c"],"max":["d"]}`), parse(f, `{"order":["-b"],"limit":2}`)}
	var m Merger
	f.Fuzz(func(t *testing.T, result []byte) {
		for _, spec := range specs {
			if out, err := m.Append(nil, spec, [][]byte{result, result}, nil, nil); err == nil && (!json.Valid(out) || !utf8.Valid(out)) {
				t.Fatalf("wrote %q", out)
			}
			if table, err := tableOf(&m, spec, [][]byte{result}); err == nil {
				readTable(t, table)
			}
		}
	})
}
