package mix

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"time"
)

// Query is one panel of one tenant's dashboard.
type Query struct {
	Kind   *Kind
	Tenant int

	start, end    int64 // Milliseconds from the epoch.
	page, country uint8
	visitor       uint32
}

// Draw makes n queries of the given kinds, by their weights.
func Draw(seed uint64, kinds []*Kind, n int) []Query {
	r := rand.New(rand.NewPCG(seed, Days))
	shares := weigh(len(kinds), func(i int) float64 { return float64(kinds[i].Weight) })
	queries := make([]Query, n)
	for i := range queries {
		q := Query{Kind: kinds[shares.draw(r)], Tenant: tenantAt(tenantRanks.draw(r))}
		// Seven in ten look at the latest rows, so they end in the last day. The rest end in any.
		q.end = Days*day - r.Int64N(day)
		if r.IntN(10) >= 7 {
			q.end -= r.Int64N(Days) * day
		}
		q.start = q.end - q.Kind.spans[r.IntN(len(q.Kind.spans))]
		q.page = drawPage(r, q.Tenant)
		q.country = drawCountry(r, q.Tenant)
		q.visitor = uint32(q.Tenant<<20 + r.IntN(100))
		queries[i] = q
	}
	return queries
}

// Statement returns the query with $1 and so on, and their values: each an int64, a string or a time.Time.
//
// Rows lie on whole milliseconds, so a bound can be up to 999 µs earlier and select the same ones. That gives a query
// a million variants with one answer, and a load need never repeat a statement.
func (q *Query) Statement(variant int) (sql string, values []any) {
	sql = q.write(variant, func(value any) string {
		values = append(values, value)
		return fmt.Sprint("$", len(values))
	})
	return sql, values
}

// SQL is Statement with the values written in.
func (q *Query) SQL(variant int) string {
	return q.write(variant, func(value any) string {
		switch value := value.(type) {
		case time.Time:
			return value.Format("TIMESTAMP '2006-01-02 15:04:05.000000'")
		case string:
			return "'" + value + "'"
		}
		return fmt.Sprint(value)
	})
}

func (q *Query) write(variant int, show func(value any) string) string {
	bound := func(ms int64, early int) time.Time {
		return timeAt(ms).Add(-time.Duration(early%1000) * time.Microsecond)
	}
	scope := "FROM events WHERE tenant = " + show(int64(q.Tenant)) +
		" AND ts >= " + show(bound(q.start, variant)) + " AND ts < " + show(bound(q.end, variant/1000))
	sql := strings.Replace(q.Kind.sql, "{scope}", scope, 1)
	fill := func(name string, value any) {
		if before, after, ok := strings.Cut(sql, name); ok {
			sql = before + show(value) + after
		}
	}
	fill("{page}", pages[q.page])
	fill("{country}", countries[q.country])
	fill("{visitor}", int64(q.visitor))
	return sql
}

// Throughout returns the query on all the table's days.
func (q Query) Throughout() Query {
	q.start, q.end = 0, Days*day
	return q
}

func timeAt(ms int64) time.Time { return epoch.Add(time.Duration(ms) * time.Millisecond) }

// Days returns the first and the last whose rows could count.
func (q *Query) Days() (first, last int) { return int(max(0, q.start) / day), int((q.end - 1) / day) }
