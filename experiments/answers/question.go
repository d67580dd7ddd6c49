package main

// This file has the questions, and the oracle that answers them by plain loops over rows.

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"
)

type kind string

const (
	groups   kind = "groups"   // page, count, sum of ids, latest id
	newest   kind = "newest"   // id, time
	oldest   kind = "oldest"   // id, time
	listing  kind = "listing"  // id, and an empty text
	export   kind = "export"   // id, and padding
	distinct kind = "distinct" // how many values n has
	join     kind = "join"     // as groups, but of owners' ids
	subquery kind = "subquery" // count of the rows with the page of the latest id
)

var (
	routerKinds = []kind{groups, newest, oldest, listing}
	sqlKinds    = []kind{groups, groups, newest, oldest, listing, distinct, join, subquery}
)

// exportBytes is about twice what sockets, a router and a gateway hold between them.
const exportBytes = 200 << 20

// question is also the payload for this program's engine.
type question struct {
	Kind kind
	// Start and End are a half-open range of times, and Least and Most a closed one of n. Each pair is unset if it is zero.
	Start, End, Least, Most int64
	Tenant, Page            string
	Limit, Padding          int
}

func drawQuestion(random *rand.Rand, kinds []kind) question {
	q := question{Kind: kinds[random.IntN(len(kinds))], Limit: []int{1, 10, 100, 700}[random.IntN(4)]}
	if random.IntN(3) == 0 {
		q.Start = firstHour + random.Int64N(2*hours)*hour/2
		q.End = q.Start + (1+random.Int64N(2*hours))*hour/2
	}
	if random.IntN(2) == 0 || q.Kind == listing {
		q.Least = 1 + random.Int64N(mostN)
		q.Most = q.Least + []int64{0, spread, mostN / 2}[random.IntN(3)]
	}
	if random.IntN(4) == 0 {
		q.Tenant = tenantName(random.IntN(tenants))
	}
	if random.IntN(4) == 0 {
		q.Page = fmt.Sprint("/", random.IntN(pages))
	}
	return q
}

func (q *question) passes(r *row) bool {
	return (q.End == 0 || q.Start <= r.Time && r.Time < q.End) && (q.Most == 0 || r.N != nil && q.Least <= *r.N && *r.N <= q.Most) &&
		(q.Tenant == "" || q.Tenant == r.Tenant) && (q.Page == "" || q.Page == r.Page)
}

func (q *question) isOrdered() bool { return q.Kind == newest || q.Kind == oldest }

// digest stands for an answer's rows.
type digest struct {
	count int
	sum   uint64
}

// add takes the next row. Its place counts only if the question has an order.
func (d *digest) add(q *question, values ...any) {
	var place uint64
	if d.count++; q.isOrdered() {
		place = uint64(d.count)
	}
	d.sum += xxh3.HashStringSeed(fmt.Sprintln(values...), place)
}

// rowsOf returns those of a table that a tenant sees, or all for "".
func (f files) rowsOf(table, tenant string, passes func(*row) bool) (rows []*row) {
	for name, file := range f {
		if !strings.HasPrefix(name, table+"/") {
			continue
		}
		for i := range file.rows {
			if r := &file.rows[i]; (tenant == "" || r.Tenant == tenant) && passes(r) {
				rows = append(rows, r)
			}
		}
	}
	return rows
}

// expect is the oracle.
func (q *question) expect(f files, tenant string) (d digest) {
	rows := f.rowsOf("events", tenant, q.passes)
	type total struct{ count, sum, most int64 }
	totals := map[string]total{}
	count := func(page string, id int64) {
		t := totals[page]
		totals[page] = total{t.count + 1, t.sum + id, max(t.most, id)}
	}
	switch q.Kind {
	case groups:
		for _, r := range rows {
			count(r.Page, r.ID)
		}
	case join:
		for _, owner := range f.rowsOf("owners", tenant, func(*row) bool { return true }) {
			for _, r := range rows {
				if r.Page == owner.Page {
					count(r.Page, owner.ID)
				}
			}
		}
	case newest, oldest:
		way := map[kind]int{newest: -1, oldest: 1}[q.Kind]
		slices.SortFunc(rows, func(a, b *row) int { return cmp.Or(way*cmp.Compare(a.Time, b.Time), cmp.Compare(a.ID, b.ID)) })
		for _, r := range rows[:min(len(rows), q.Limit)] {
			d.add(q, r.ID, r.Time)
		}
	case listing, export:
		for _, r := range rows {
			d.add(q, r.ID, q.Padding)
		}
	case distinct:
		values := map[int64]bool{}
		for _, r := range rows {
			if r.N != nil {
				values[*r.N] = true
			}
		}
		d.add(q, len(values))
	case subquery:
		latest := slices.MaxFunc(append(rows, new(row)), func(a, b *row) int { return cmp.Compare(a.ID, b.ID) })
		d.add(q, len(f.rowsOf("events", tenant, func(r *row) bool { return r.Page == latest.Page })))
	}
	for page, t := range totals {
		d.add(q, page, t.count, t.sum, t.most)
	}
	return d
}

// matching counts the files in the question's range, and of its key, or else of the token's.
func (q *question) matching(f files, tenant string) (n int) {
	key := cmp.Or(q.Tenant, tenant)
	for name, file := range f {
		if strings.HasPrefix(name, "events/") && (key == "" || file.rows[0].Tenant == key) && (q.End == 0 || file.first < q.End && q.Start <= file.last) {
			n++
		}
	}
	return n
}
