package columns

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/ipc"

	"github.com/tidemark/tidemark/internal/query/columns/arrowtest"
	"github.com/tidemark/tidemark/internal/testkit"
)

func fieldsOf(types ...arrow.DataType) (fields []arrow.Field) {
	for i, t := range types {
		fields = append(fields, arrow.Field{Name: string(rune('a' + i)), Type: t, Nullable: true})
	}
	return fields
}

var sample = arrowtest.Stream(
	fieldsOf(arrow.BinaryTypes.String, arrow.PrimitiveTypes.Int16, arrow.FixedWidthTypes.Boolean, &arrow.Decimal128Type{Precision: 38, Scale: 2},
		arrow.Null, arrow.BinaryTypes.LargeString, arrow.PrimitiveTypes.Float32, arrow.FixedWidthTypes.Timestamp_us, arrow.FixedWidthTypes.Date32, arrow.PrimitiveTypes.Uint8),
	[]string{`[{"a":"é","b":-7,"c":true,"d":"1.25","f":"x","g":0.5,"h":17,"i":3,"j":255},{},{"a":"€uro","c":false,"f":"üü"}]`, `[]`, `[{"b":1}]`},
)

// rewrite reads a stream as a caller would, with every accessor, and writes it again.
func rewrite(t *testing.T, stream []byte) ([]byte, error) {
	var r Reader
	if err := r.Open(stream); err != nil {
		return nil, err
	}
	out := AppendSchema(nil, r.Fields, "key", []byte("value"))
	for {
		if more, err := r.Next(); !more {
			return AppendEnd(out), err
		}
		for i, f := range r.Fields {
			for c, row := &r.Columns[i], 0; row < r.Rows; row++ {
				_ = len(c.Valid) > 0 && Bit(c.Valid, row)
				switch width := f.Type.Width; f.Type.Kind {
				case Null:
				case Bool:
					Bit(c.Values, row)
				case Text:
					if text := c.Text[c.Offset(row, width):c.Offset(row+1, width)]; !utf8.Valid(text) {
						t.Fatalf("%q got through", text)
					}
				default:
					_ = c.Values[(row+1)*width-1]
				}
			}
		}
		out = AppendBatch(out, r.Fields, r.Batch)
	}
}

func TestWhatArrowWritesComesBackToItUnchanged(t *testing.T) {
	schema, want, _ := arrowtest.Read(sample)
	again, got, err := arrowtest.Read(testkit.Must(rewrite(t, sample)))
	if err != nil || !again.Equal(schema) || !bytes.Equal(got, want) || again.Metadata().ToMap()["key"] != "value" {
		t.Errorf("got %v %s, %v\nwant %v %s", again, got, err, schema, want)
	}
}

func TestOnlyOneWholeStreamIsSound(t *testing.T) {
	var r Reader
	for size := range len(sample) {
		if err := r.Check(sample[:size]); !errors.Is(err, ErrMalformed) {
			t.Fatalf("the first %d of %d bytes: %v", size, len(sample), err)
		}
	}
	if err := r.Check(slices.Concat(sample, sample)); !errors.Is(err, ErrMalformed) {
		t.Errorf("two streams: %v", err)
	}
	if allocations := testing.AllocsPerRun(3, func() { testkit.Check(r.Check(sample)) }); allocations > 0 {
		t.Errorf("%v allocations for a known schema", allocations)
	}
}

func TestASoundStreamThatIsNotSupportedSaysWhy(t *testing.T) {
	text := arrow.BinaryTypes.String
	for why, stream := range map[string][]byte{
		"compressed":       arrowtest.Stream(fieldsOf(text), []string{`[{"a":"x"}]`}, ipc.WithZstd()),
		"has a dictionary": arrowtest.Stream(fieldsOf(&arrow.DictionaryType{IndexType: arrow.PrimitiveTypes.Int8, ValueType: text}), []string{`[{"a":"x"}]`}),
		`"b" is not`:       arrowtest.Stream(fieldsOf(text, arrow.ListOf(text)), nil),
		"two columns":      arrowtest.Stream(slices.Repeat(fieldsOf(text), 2), nil),
	} {
		if err := new(Reader).Check(stream); !errors.Is(err, ErrUnsupported) || !strings.Contains(err.Error(), why) {
			t.Errorf("got %v, want %q", err, why)
		}
	}
}

func readsOrSaysWhy(t *testing.T, stream []byte) {
	if _, err := rewrite(t, stream); err != nil && !errors.Is(err, ErrMalformed) && !errors.Is(err, ErrUnsupported) {
		t.Fatal(err)
	}
}

func TestNoDamagedByteMakesAnAccessorPanic(t *testing.T) {
	for at, was := range sample {
		for _, b := range []byte{0, 0x7f, 0x80, 0xff, was + 1, was - 1, was + 8} {
			damaged := slices.Clone(sample)
			damaged[at] = b
			readsOrSaysWhy(t, damaged)
		}
	}
}

func FuzzRead(f *testing.F) {
	f.Add(sample)
	f.Fuzz(readsOrSaysWhy)
}
