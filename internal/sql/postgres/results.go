package postgres

// This file turns DuckDB's text of a value into PostgreSQL's, and that into binary if it is asked for.

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"errors"
	"iter"
	"slices"
	"strconv"
	"strings"

	"github.com/go-faster/jx"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/jackc/pgx/v5/pgtype"

	"github.com/tidemark/tidemark/internal/sql/catalog"
	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/gateway"
	"github.com/tidemark/tidemark/internal/sql/schema"
	"github.com/tidemark/tidemark/internal/sql/split"
)

const asText, asBinary = pgtype.TextFormatCode, pgtype.BinaryFormatCode

// formats has one for each value, or one for all, or none for text.
type formats []int16

func (f formats) suit(values int) bool {
	return (len(f) <= 1 || len(f) == values) && !slices.ContainsFunc(f, func(format int16) bool { return format != asText && format != asBinary })
}

func (f formats) of(i int) int16 {
	if len(f) == 0 {
		return asText
	}
	return f[min(i, len(f)-1)]
}

func description(columns []duck.Column, f formats) pgproto3.BackendMessage {
	if columns == nil {
		return &pgproto3.NoData{}
	}
	fields := make([]pgproto3.FieldDescription, len(columns))
	for i, column := range columns {
		t := catalog.TypeOf(column.Type)
		fields[i] = pgproto3.FieldDescription{
			Name: []byte(oneField(column.Name)), DataTypeOID: t.OID, DataTypeSize: t.Size, TypeModifier: catalog.Modifier(column.Type), Format: f.of(i),
		}
	}
	return &pgproto3.RowDescription{Fields: fields}
}

// Rows are encoded in chunks of about chunkBytes, of which mostKeptBytes may wait to be sent.
const chunkBytes, mostKeptBytes = 256 << 10, 32 << 20

// sendRows takes count of the rows. It encodes them all first, so that a value which cannot be sent leaves the client with none.
// That can take many times their memory, so those past mostKeptBytes are dropped, and encoded again as they are sent.
func (s *session) sendRows(columns []duck.Column, f formats, rows *duck.Rows, count int) error {
	var kept [][]byte
	size, rest, again := 0, count, rows.Clone()
	err := s.encodeRows(columns, f, rows.Take(count), func(chunk []byte, count int) error {
		if size < mostKeptBytes {
			kept, rest = append(kept, slices.Clone(chunk)), rest-count
			size += len(chunk)
		}
		return nil
	})
	if err == nil {
		err = s.write(kept...)
	}
	if err != nil || rest == 0 {
		return err
	}
	for range again.Take(count - rest) {
	}
	return s.encodeRows(columns, f, again.Take(rest), func(chunk []byte, _ int) error { return s.write(chunk) })
}

// encodeRows calls take with each chunk, which lasts until the next, and its count of rows.
func (s *session) encodeRows(columns []duck.Column, f formats, rows iter.Seq[[][]byte], take func(chunk []byte, count int) error) (err error) {
	types, nested := make([]*catalog.Type, len(columns)), make([]bool, len(columns))
	var changing []int
	for i, column := range columns {
		types[i], nested[i] = catalog.TypeOf(column.Type), split.IsNested(column.Type)
		if !isSentAsItIs(column.Type, f.of(i)) {
			changing = append(changing, i)
		}
	}
	var encoded []byte
	count, rooms := 0, make([][8]byte, len(columns))
	for row := range rows {
		for _, i := range changing {
			if row[i] != nil && nested[i] {
				row[i] = []byte(gateway.StrictJSON(string(row[i])))
			}
			if row[i], err = s.encode(types[i], f.of(i), row[i], &rooms[i]); errors.Is(err, errZeroByte) {
				return fail(invalidValue, "column %.100q: %v", columns[i].Name, err)
			} else if err != nil {
				return fail(invalidValue, "column %.100q has a value that cannot be sent as %s, so cast it to text: %.200v", columns[i].Name, types[i].Spelling, err)
			}
		}
		// No row of an answer is too long for a message.
		encoded, _ = (&pgproto3.DataRow{Values: row}).Encode(encoded)
		if count++; len(encoded) >= chunkBytes {
			if err := take(encoded, count); err != nil {
				return err
			}
			encoded, count = encoded[:0], 0
		}
	}
	if count == 0 {
		return nil
	}
	return take(encoded, count)
}

// isSentAsItIs reports whether DuckDB's text of a type is always the value in a format.
func isSentAsItIs(kind string, format int16) bool {
	if format == asText {
		return schema.IsInteger(kind) || kind == "HUGEINT"
	}
	return kind == "VARCHAR"
}

// errZeroByte is for the text format, whose values libpq's users read as C strings.
var errZeroByte = errors.New("clients would cut its text short at a zero byte: select encode(x), or replace(x, chr(0), '')")

// encode may return part of room.
func (s *session) encode(t *catalog.Type, format int16, value []byte, room *[8]byte) ([]byte, error) {
	if value == nil {
		return nil, nil
	}
	// Drivers ask for integers in binary, and recode would look for two codecs for each one.
	if format == asBinary && (t.OID == pgtype.Int2OID || t.OID == pgtype.Int4OID || t.OID == pgtype.Int8OID) {
		n, err := strconv.ParseInt(string(value), 10, 8*int(t.Size))
		binary.BigEndian.PutUint64(room[:], uint64(n))
		return room[8-t.Size:], err
	}
	text, err := textOf(t, string(value))
	if format == asText && strings.ContainsRune(text, 0) {
		return nil, errZeroByte
	}
	if err != nil || format == asText {
		return []byte(text), err
	}
	return s.recode(t, asText, asBinary, []byte(text))
}

func textOf(t *catalog.Type, value string) (string, error) {
	switch t.OID {
	case pgtype.BoolOID:
		return value[:1], nil
	case pgtype.NumericOID, pgtype.Float4OID, pgtype.Float8OID:
		return strings.Trim(gateway.StrictJSON(value), `"`), nil
	case pgtype.ByteaOID:
		// DuckDB writes quotes, backslashes and all that is not printable as \xFF.
		bytes, err := strconv.Unquote(`"` + value + `"`)
		return `\x` + hex.EncodeToString([]byte(bytes)), err
	case pgtype.DateOID, pgtype.TimestampOID, pgtype.TimestamptzOID:
		if date, clock, early := strings.Cut(value, " (BC)"); early {
			return date + clock + " BC", nil
		}
	case pgtype.IntervalOID:
		return strings.Replace(value, "month", "mon", 1), nil
	}
	if t.Item != nil {
		return arrayOf(t.Item, value)
	}
	return value, nil
}

var inQuotes = strings.NewReplacer(`\`, `\\`, `"`, `\"`)

func arrayOf(item *catalog.Type, list string) (string, error) {
	var items strings.Builder
	err := jx.DecodeStr(list).Arr(func(d *jx.Decoder) error {
		value, err := d.Raw()
		if err != nil {
			return err
		}
		text, err := itemOf(item, bytes.TrimSpace(value))
		items.WriteString(text)
		items.WriteByte(',')
		return err
	})
	return "{" + strings.TrimSuffix(items.String(), ",") + "}", err
}

// itemOf writes a JSON value as an item of an array.
func itemOf(item *catalog.Type, value []byte) (string, error) {
	switch text := string(value); {
	case text == "null":
		return "NULL", nil
	case item.OID == pgtype.NumericOID && strings.ContainsAny(text, "eE"):
		text, _ = numberAs(item, text) // DuckDB's JSON has 1e-7, which pgtype cannot read.
		return text, nil
	case item.OID == pgtype.Float4OID && text[0] != '"':
		number, err := strconv.ParseFloat(text, 32) // DuckDB's JSON has 1.0 where PostgreSQL has 1.
		return strconv.FormatFloat(number, 'g', -1, 32), err
	case text[0] != '"':
		return textOf(item, text)
	}
	var text string
	_ = json.Unmarshal(value, &text) // It was decoded as part of the list.
	text, err := textOf(item, text)
	return `"` + inQuotes.Replace(text) + `"`, err
}
