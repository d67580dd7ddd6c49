package mix

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strings"
	"time"
)

// Answer is a query's rows, in order. Each value is nil, an int64, a float64, a string or a time.Time.
type Answer [][]any

// Answer works out a query's answer. It also returns how many of the tenant's rows lie in the query's range.
func (data *Data) Answer(q *Query) (answer Answer, inRange int) {
	k := q.Kind
	groups := map[[2]int64]*[]*row{}
	if len(k.by) == 0 {
		groups[[2]int64{}] = new([]*row) // With no GROUP BY there is one row, even of nothing.
	}
	for d := max(q.start/day, 0); d <= min(q.end/day, Days-1); d++ {
		rows := data.rows[d][q.Tenant]
		for i := range rows {
			r := &rows[i]
			if int64(r.at) < q.start || int64(r.at) >= q.end {
				continue
			}
			inRange++
			if k.keep != nil && !k.keep(r, q) {
				continue
			}
			var key [2]int64
			for j, by := range k.by {
				key[j] = by.code(r)
			}
			group := groups[key]
			if group == nil {
				group = new([]*row)
				groups[key] = group
			}
			*group = append(*group, r)
		}
	}
	for _, key := range slices.SortedFunc(maps.Keys(groups), func(a, b [2]int64) int { return slices.Compare(a[:], b[:]) }) {
		var line []any
		for j, by := range k.by {
			line = append(line, by.value(key[j]))
		}
		for _, measure := range k.show {
			line = append(line, measure(*groups[key]))
		}
		answer = append(answer, line)
	}
	if k.then != nil {
		answer = k.then(answer)
	}
	return answer, inRange
}

// field reads a number from a row.
type field func(*row) int64

func at(r *row) int64    { return int64(r.at) }
func ms(r *row) int64    { return int64(r.ms) }
func kb(r *row) int64    { return int64(r.kb) }
func cents(r *row) int64 { return int64(r.cents) }

// dimension is something to group by. Codes sort as their values do.
type dimension struct {
	code  field
	value func(code int64) any
}

var (
	byPage     = listed(pages, func(r *row) int64 { return int64(r.page) })
	byCountry  = listed(countries, func(r *row) int64 { return int64(r.country) })
	byDevice   = listed(devices, func(r *row) int64 { return int64(r.device) })
	byReferrer = listed(referrers, func(r *row) int64 { return int64(r.referrer) })
	byStatus   = number(func(r *row) int64 { return int64(r.status) })
	bySection  = dimension{
		func(r *row) int64 { return int64(r.page) / 40 },
		func(code int64) any { return strings.Split(pages[code*40], "/")[1] },
	}
	byWeekday = number(func(r *row) int64 { return (at(r)/day + int64(time.Monday)) % 7 })
	byClock   = number(func(r *row) int64 { return at(r) % day / hour })
)

func number(f field) dimension { return dimension{f, func(code int64) any { return code }} }

func listed(names []string, f field) dimension {
	return dimension{f, func(code int64) any {
		if code == noReferrer {
			return nil
		}
		return names[code]
	}}
}

func every(span int64) dimension {
	return dimension{func(r *row) int64 { return at(r) / span }, func(code int64) any { return timeAt(code * span) }}
}

// measure is an aggregate.
type measure func([]*row) any

func count(rows []*row) any { return int64(len(rows)) }

// over makes an aggregate that is NULL for no rows.
func over[T any](f field, reduce func([]int64) T) measure {
	return func(rows []*row) any {
		if len(rows) == 0 {
			return nil
		}
		values := make([]int64, len(rows))
		for i, r := range rows {
			values[i] = f(r)
		}
		return reduce(values)
	}
}

func total(values []int64) (sum int64) {
	for _, v := range values {
		sum += v
	}
	return sum
}

func sum(f field) measure      { return over(f, total) }
func least(f field) measure    { return over(f, slices.Min[[]int64]) }
func greatest(f field) measure { return over(f, slices.Max[[]int64]) }

var (
	firstSeen = over(at, func(times []int64) time.Time { return timeAt(slices.Min(times)) })
	lastSeen  = over(at, func(times []int64) time.Time { return timeAt(slices.Max(times)) })
)

// percentile is the least value that at least p in 100 are no greater than.
func percentile(f field, p int) measure {
	return over(f, func(values []int64) int64 {
		slices.Sort(values)
		return values[(len(values)*p+99)/100-1]
	})
}

func mean(values []int64) float64 { return float64(total(values)) / float64(len(values)) }

func deviation(values []int64) float64 {
	middle, squares := mean(values), 0.0
	for _, v := range values {
		squares += (float64(v) - middle) * (float64(v) - middle)
	}
	return math.Sqrt(squares / float64(len(values)))
}

func visitors(rows []*row) any {
	seen := map[uint32]bool{}
	for _, r := range rows {
		seen[r.visitor] = true
	}
	return int64(len(seen))
}

// only is FILTER, and also how an aggregate passes over NULL.
func only(keep condition, m measure) measure {
	return func(rows []*row) any {
		var kept []*row
		for _, r := range rows {
			if keep(r, nil) {
				kept = append(kept, r)
			}
		}
		return m(kept)
	}
}

// top keeps the n rows that are greatest in a column. Ties stay in the order of their groups.
func top(n, column int) func(Answer) Answer {
	return func(a Answer) Answer {
		slices.SortStableFunc(a, func(x, y []any) int { return cmp.Compare(y[column].(int64), x[column].(int64)) })
		return slices.Clone(a[:min(n, len(a))])
	}
}

// running turns the second column into its sum so far.
func running(a Answer) Answer {
	for i := 1; i < len(a); i++ {
		a[i][1] = a[i][1].(int64) + a[i-1][1].(int64)
	}
	return a
}

// newest keeps the last n rows, last first.
func newest(n int) func(Answer) Answer {
	return func(a Answer) Answer {
		slices.Reverse(a)
		return slices.Clone(a[:min(n, len(a))])
	}
}
