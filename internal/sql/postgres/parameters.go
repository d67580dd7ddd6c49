package postgres

// This file turns a parameter into a literal. It goes into the statement's tree, and never into its text.

import (
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/tidemark/tidemark/internal/sql/catalog"
	"github.com/tidemark/tidemark/internal/sql/syntax"
)

func (s *session) literal(t *catalog.Type, format int16, value []byte) (_ syntax.Node, err error) {
	switch {
	case value == nil:
		return null(t), nil
	case format == asText:
	case t == nil:
		return nil, errors.New("a binary value needs a type: add a cast, such as $1::BIGINT")
	default:
		if value, err = s.recode(t, asBinary, asText, value); err != nil {
			return nil, err
		}
	}
	switch text := string(value); {
	case !utf8.ValidString(text):
		return nil, errors.New("text must be UTF-8")
	case t == nil:
		return syntax.String(text), nil
	case t.Item != nil:
		return s.list(t.Item, value)
	default:
		return s.scalar(t, text)
	}
}

// mostItems is about what syntax.MaxSize allows.
const mostItems = 100_000

func (s *session) list(item *catalog.Type, text []byte) (_ syntax.Node, err error) {
	var array pgtype.Array[*string]
	if err := s.codecs.Scan(pgtype.TextArrayOID, asText, text, &array); err != nil {
		return nil, err
	}
	if len(array.Dims) > 1 || len(array.Elements) > mostItems {
		return nil, fmt.Errorf("an array may have one dimension, and %d items", mostItems)
	}
	if len(array.Elements) == 0 {
		return syntax.CastToList(syntax.Call("list_value"), item.DuckDB[0]), nil
	}
	values := make([]syntax.Node, len(array.Elements))
	for i, element := range array.Elements {
		if element == nil {
			values[i] = null(item)
		} else if values[i], err = s.scalar(item, *element); err != nil {
			return nil, err
		}
	}
	return syntax.Call("list_value", values...), nil
}

// offset ends what JDBC and node-postgres send for any date or time. For a type with no zone, PostgreSQL ignores it, and DuckDB would apply it.
var offset = regexp.MustCompile(`(:[\d.]+|\d )\s*[+-]\d\d(:?\d\d){0,2}$`)

func (s *session) scalar(t *catalog.Type, text string) (syntax.Node, error) {
	switch kind := t.DuckDB[0]; kind {
	case "VARCHAR":
		return syntax.String(text), nil
	case "SMALLINT", "INTEGER", "BIGINT":
		// DuckDB would round 1.5.
		if _, err := strconv.ParseInt(text, 10, 64); err != nil {
			return nil, fmt.Errorf("%.100q is not of type %s", text, t.Spelling)
		}
	case "DECIMAL":
		return numeric(text)
	case "INTERVAL":
		text = strings.ReplaceAll(text, " +", " ") // PostgreSQL writes that sign after a negative part.
	case "BLOB":
		var bytes []byte
		err := s.codecs.Scan(pgtype.ByteaOID, asText, []byte(text), &bytes)
		return syntax.Call("unhex", syntax.String(fmt.Sprintf("%x", bytes))), err
	case "DATE", "TIME", "TIMESTAMP", "TIMESTAMPTZ":
		var early bool
		if text, early = strings.CutSuffix(text, " BC"); kind != "TIMESTAMPTZ" {
			text = offset.ReplaceAllString(text, "$1")
		}
		if date, clock, _ := strings.Cut(strings.Replace(text, "T", " ", 1), " "); early {
			text = date + " (BC) " + clock
		}
		text = strings.TrimSpace(text)
	}
	return syntax.Cast(syntax.String(text), t.DuckDB[0]), nil
}

func null(t *catalog.Type) syntax.Node {
	switch {
	case t == nil:
		return syntax.Null()
	case t.Item != nil:
		return syntax.CastToList(syntax.Null(), t.Item.DuckDB[0])
	}
	return syntax.Cast(syntax.Null(), t.DuckDB[0])
}

// sample returns some value of a type. It is only bound, and never compared with a row.
func sample(t *catalog.Type) syntax.Node {
	switch {
	case t == nil || t.DuckDB[0] == "VARCHAR":
		return syntax.String("hour") // It suits date_trunc and its kin, which read their argument as they bind.
	case t.Item != nil:
		return syntax.Call("list_value", sample(t.Item))
	}
	return syntax.Cast(syntax.String("1"), t.DuckDB[0])
}
