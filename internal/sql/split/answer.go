package split

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"regexp"
	"strings"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/syntax"
)

// IsNested reports whether a type holds other values, so that [Plan.Rows] gives it as JSON.
func IsNested(kind string) bool {
	name, _, _ := strings.Cut(kind, "(")
	return strings.HasSuffix(kind, "]") || name == "STRUCT" || name == "TUPLE" || name == "MAP" || name == "UNION" || name == "VARIANT"
}

// Rows runs the last step. Each value is as DuckDB writes it, with every digit, or nil for NULL.
// A nested one is in DuckDB's JSON, which has bare words for NaN and Infinity.
func (p *Plan) Rows(ctx context.Context, conn *duck.Conn, each func(row []*string) error) error {
	texts, variants := make([]string, len(p.Columns)), make([]bool, len(p.Columns))
	for i, column := range p.Columns {
		value := fmt.Sprint("#", i+1)
		switch {
		case column.Type == "VARIANT":
			value += "::JSON"
		case IsNested(column.Type):
			value, variants[i] = nestedJSON(value, column.Type)
		}
		texts[i] = value + "::VARCHAR"
	}
	return conn.Texts(ctx, "SELECT "+strings.Join(texts, ", ")+" FROM ("+p.Last+")", nil, func(row []*string) error {
		for i, wrapped := range variants {
			if wrapped && row[i] != nil {
				if *row[i] = unwrapVariants(*row[i]); strings.Contains(*row[i], variantTag) {
					return syntax.Refuse("a VARIANT in the key of a map in the answer")
				}
			}
		}
		return each(row)
	})
}

// nestedJSON works around to_json, which rounds the fractions of a JSON or a VARIANT inside another value.
// It makes strings of both. A VARIANT's is wrapped in an object, for [unwrapVariants] to find.
func nestedJSON(value, kind string) (_ string, wrapped bool) {
	// to_json widens a float, so 0.1 would be 0.10000000149011612. By way of text, the double has the float's own digits.
	if wide := retype(kind, "FLOAT", "DOUBLE"); wide != kind {
		value += "::" + retype(kind, "FLOAT", "VARCHAR") + "::" + wide
		kind = wide
	}
	plain := retype(kind, "JSON", "VARCHAR")
	if plain != kind {
		value += "::" + plain
	}
	if wrapped = retype(plain, "VARIANT", "") != plain; wrapped {
		for _, step := range []string{"JSON", "VARCHAR", "UNION(" + duck.Name(variantTag) + " VARCHAR)"} {
			value += "::" + retype(plain, "VARIANT", step)
		}
	}
	return "to_json(" + value + ")", wrapped
}

var (
	// variantTag is random, so that no stored value has it.
	variantTag     = rand.Text()
	wrappedVariant = regexp.MustCompile(`\{"` + variantTag + `":(null|"(?:[^"\\]|\\.)*")\}`)
)

func unwrapVariants(text string) string {
	return wrappedVariant.ReplaceAllStringFunc(text, func(found string) string {
		var wrapper map[string]string
		if json.Unmarshal([]byte(found), &wrapper) != nil {
			return found
		}
		return cmp.Or(wrapper[variantTag], "null")
	})
}

// quotedOrType matches a name or a label in quotes, or else a type of one word inside another.
var quotedOrType = regexp.MustCompile(`"[^"]*"|'[^']*'|\w+[\[,)]`)

// retype replaces a type wherever a nested one holds it.
func retype(kind, from, to string) string {
	return quotedOrType.ReplaceAllStringFunc(kind, func(found string) string {
		if found[:len(found)-1] == from {
			return to + found[len(from):]
		}
		return found
	})
}
