package schema

import (
	"context"
	"errors"
	"strings"

	"github.com/tidemark/tidemark/internal/sql/duck"
)

// Widen returns the type that DuckDB gives a union of two, except that no instant loses its zone.
// DuckDB would drop that to keep the other type's nanoseconds.
func Widen(ctx context.Context, conn *duck.Conn, a, b string) (string, error) {
	zones := func(kind string) int { return strings.Count(kind, Instant) + strings.Count(kind, NanoInstant) }
	fineA, fineB := strings.ReplaceAll(a, Instant, NanoInstant), strings.ReplaceAll(b, Instant, NanoInstant)
	// Of two types in nanoseconds, it takes the first.
	for _, pair := range [][2]string{{a, b}, {fineA, fineB}, {fineB, fineA}} {
		columns, err := conn.Describe(ctx, "SELECT CAST(NULL AS "+pair[0]+") UNION ALL SELECT CAST(NULL AS "+pair[1]+")")
		if err != nil {
			return "", err
		}
		if kind := columns[0].Type; zones(kind) >= max(zones(a), zones(b)) || !strings.Contains(kind, "TIMESTAMP_NS") {
			return kind, nil
		}
	}
	return "", errors.New("no one type has both their time zones and their nanoseconds")
}
