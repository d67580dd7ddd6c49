package syntax

import (
	"context"
	"encoding/json"
	"fmt"
	"strings"

	"github.com/tidemark/tidemark/internal/sql/duck"
)

// MaxBytes is the longest statement.
const MaxBytes = 256 << 10

// Unsupported refuses SQL that DuckDB might run, but that is not known to give the same answer here.
type Unsupported struct{ Construct string }

func (u *Unsupported) Error() string { return u.Construct + " is not supported" }

// Refuse returns an *Unsupported.
func Refuse(format string, args ...any) error { return &Unsupported{fmt.Sprintf(format, args...)} }

// Invalid is SQL that does not parse, or that lacks a parameter's value.
type Invalid struct{ Message string }

func (e *Invalid) Error() string { return e.Message }

// Parse returns the query of one SELECT.
func Parse(ctx context.Context, conn *duck.Conn, sql string) (Node, error) {
	row, err := conn.Row(ctx, "SELECT json_serialize_sql($1::VARCHAR)::VARCHAR", withPlainQuotes(sql))
	if err != nil {
		return nil, err
	}
	if len(row[0]) > MaxSize {
		return nil, ErrSize
	}
	in := json.NewDecoder(strings.NewReader(row[0]))
	in.UseNumber()
	var fields map[string]any
	if err := in.Decode(&fields); err != nil {
		return nil, &Invalid{"the statement cannot be read: " + err.Error()}
	}
	adopt(fields)
	parsed := Node(fields)
	switch statements := parsed.Children("statements"); {
	case parsed.Text("error_type") == "not implemented":
		return nil, Refuse("a statement other than SELECT")
	case parsed.Is("error"):
		return nil, &Invalid{parsed.Text("error_message")}
	case Size(parsed) > MaxSize:
		return nil, ErrSize
	case len(statements) != 1:
		return nil, &Invalid{fmt.Sprintf("there must be one statement, and there are %d", len(statements))}
	default:
		return statements[0].Child("node"), nil
	}
}

// adopt makes objects into Nodes. It drops their places in the text, so that those written alike are equal.
func adopt(value any) any {
	switch value := value.(type) {
	case map[string]any:
		for field, child := range value {
			if strings.HasPrefix(field, "query_location") {
				delete(value, field)
			} else {
				value[field] = adopt(child)
			}
		}
		return asPrinted(bareMatch(value))
	case []any:
		for i, item := range value {
			value[i] = adopt(item)
		}
	}
	return value
}

// bareMatch reads OPERATOR(pg_catalog.~), which psql writes, as DuckDB reads a plain ~.
func bareMatch(n Node) Node {
	if n.Function() != "~" || n.Text("schema") != "pg_catalog" || n.Len("arguments") != 2 {
		return n
	}
	const name = "regexp_matches"
	return n.With(Node{"function_name": name, "schema": "", "is_operator": false, "qualified_name": Node{"path": List(name)}})
}

// Print writes a query as SQL.
func Print(ctx context.Context, conn *duck.Conn, query Node) (string, error) {
	if Size(query) > MaxSize {
		return "", ErrSize
	}
	whole := Node{"error": false, "statements": List(Node{"node": query})}
	row, err := conn.Row(ctx, "SELECT json_deserialize_sql($1::VARCHAR::JSON)", whole.Key())
	if err != nil && strings.Contains(err.Error(), "exceeds the maximum nesting depth") {
		return "", ErrSize
	}
	if err != nil {
		return "", err
	}
	return row[0], nil
}
