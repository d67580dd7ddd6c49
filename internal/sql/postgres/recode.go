package postgres

import (
	"github.com/jackc/pgx/v5/pgtype"

	"github.com/tidemark/tidemark/internal/sql/catalog"
)

// recode changes a value's format, by way of a Go type that holds all of it.
func (s *session) recode(t *catalog.Type, from, to int16, value []byte) ([]byte, error) {
	item := t
	if t.Item != nil {
		item = t.Item
	}
	via := through[pgtype.Text]
	switch item.OID {
	case pgtype.BoolOID:
		via = through[pgtype.Bool]
	case pgtype.Int2OID, pgtype.Int4OID, pgtype.Int8OID:
		via = through[pgtype.Int8]
	case pgtype.OIDOID:
		via = through[pgtype.Uint32]
	case pgtype.NumericOID:
		via = through[pgtype.Numeric]
	case pgtype.Float4OID:
		via = through[pgtype.Float4]
	case pgtype.Float8OID:
		via = through[pgtype.Float8]
	case pgtype.ByteaOID, pgtype.JSONOID, pgtype.JSONBOID:
		via = through[[]byte]
	case pgtype.UUIDOID:
		via = through[pgtype.UUID]
	case pgtype.DateOID:
		via = through[pgtype.Date]
	case pgtype.TimeOID:
		via = through[pgtype.Time]
	case pgtype.TimestampOID:
		via = through[pgtype.Timestamp]
	case pgtype.TimestamptzOID:
		via = through[pgtype.Timestamptz]
	case pgtype.IntervalOID:
		via = through[pgtype.Interval]
	}
	return via(s.codecs, t, from, to, value)
}

func through[T any](codecs *pgtype.Map, t *catalog.Type, from, to int16, value []byte) ([]byte, error) {
	if t.Item != nil {
		return convert[pgtype.Array[T]](codecs, t.OID, from, to, value)
	}
	return convert[T](codecs, t.OID, from, to, value)
}

func convert[T any](codecs *pgtype.Map, oid uint32, from, to int16, value []byte) ([]byte, error) {
	var held T
	if err := codecs.Scan(oid, from, value, &held); err != nil {
		return nil, err
	}
	return codecs.Encode(oid, to, held, []byte{}) // Nil would be NULL.
}
