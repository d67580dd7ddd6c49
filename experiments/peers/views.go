package main

// This file is the small table that every system gets, its queries, and their answers by plain loops.

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sort"
	"sync"

	"github.com/parquet-go/parquet-go"

	"github.com/tidemark/tidemark/experiments/peers/mix"
)

const (
	epoch = 1767225600000 // 2026 begins.
	day   = 86400000

	viewRows, viewDays, viewTenants, viewPages = 2_000_000, 28, 200, 50
	viewVisitors, viewURLs                     = 50_000, 20_000
	// Shard s is on servers s and s+1, where the system lets us choose.
	shards = 4
)

type view struct {
	Tenant int32  `parquet:"tenant,dict" json:"tenant"`
	Time   int64  `parquet:"time" json:"time"`
	Page   string `parquet:"page,dict" json:"page"`
	MS     int32  `parquet:"ms" json:"ms"`
	// TS is Time again, as an instant.
	TS      int64  `parquet:"ts,timestamp(millisecond)" json:"ts"`
	Visitor int32  `parquet:"visitor" json:"visitor"`
	URL     string `parquet:"url,dict" json:"url"`
	page    int32
}

type views struct {
	byTenant [viewTenants][]view // Each in order of time.
	shards   [shards][]view
}

var pageNames = func() (names [viewPages]string) {
	for i := range names {
		names[i] = fmt.Sprintf("/p%02d", i)
	}
	return names
}()

// A page's section is its number's remainder.
var sectionNames = [...]string{"s0", "s1", "s2", "s3", "s4", "s5", "s6"}

func zipfTenants(r *rand.Rand) *rand.Zipf { return rand.NewZipf(r, 1.1, 1, viewTenants-1) }

// makeViews deals the rows to shards at random, so each query needs every shard.
func makeViews() *views {
	v, r := new(views), rand.New(rand.NewPCG(*seed, 0))
	tenants, pages := zipfTenants(r), rand.NewZipf(r, 1.05, 3, viewPages-1)
	others := rand.New(rand.NewPCG(*seed, 2))
	for range viewRows {
		tenant := tenants.Uint64()
		page := (pages.Uint64() + tenant) % viewPages
		at, url := epoch+r.Int64N(viewDays*day), fmt.Sprint("/shop/item-", int(math.Pow(viewURLs, others.Float64())))
		v.byTenant[tenant] = append(v.byTenant[tenant], view{int32(tenant), at, pageNames[page], 1 + r.Int32N(999), at, others.Int32N(viewVisitors), url, int32(page)})
	}
	for _, own := range v.byTenant {
		slices.SortFunc(own, func(a, b view) int { return cmp.Compare(a.Time, b.Time) })
		for _, row := range own {
			s := r.IntN(shards)
			v.shards[s] = append(v.shards[s], row)
		}
	}
	if *shuffled {
		for _, shard := range v.shards {
			r.Shuffle(len(shard), func(i, j int) { shard[i], shard[j] = shard[j], shard[i] })
		}
	}
	return v
}

// lake writes a Parquet file for each shard, and the table of pages.
func (v *views) lake() string {
	lake := folder("lake")
	check(os.Mkdir(filepath.Join(lake, "events"), 0o755))
	for s, shard := range v.shards {
		check(parquet.WriteFile(filepath.Join(lake, "events", fmt.Sprint(s, ".parquet")), shard))
	}
	type page struct {
		Page    string `parquet:"page"`
		Section string `parquet:"section"`
	}
	var pages []page
	for i, name := range pageNames {
		pages = append(pages, page{name, sectionNames[i%len(sectionNames)]})
	}
	check(os.Mkdir(filepath.Join(lake, "pages"), 0o755))
	check(parquet.WriteFile(filepath.Join(lake, "pages", "all.parquet"), pages))
	return lake
}

// A panel asks for one tenant's ten most viewed pages, over one to seven days.
type panel struct {
	tenant     int
	start, end int64
	top        [10]pageTotal
}

type pageTotal struct{ page, views, ms int32 }

// drawPanels leaves out their answers.
func drawPanels(count int) []panel {
	r := rand.New(rand.NewPCG(*seed, 1))
	all, tenants := make([]panel, count), zipfTenants(r)
	for i := range all {
		start := epoch + r.Int64N((viewDays-7)*day)
		all[i] = panel{tenant: int(tenants.Uint64()), start: start, end: start + day + r.Int64N(6*day)}
	}
	return all
}

// panels makes so many that none is asked twice in ten seconds.
func (v *views) panels() func(n int) *panel {
	all := drawPanels(1 << 18)
	inParallel(len(all), func(i int) { v.answer(&all[i]) })
	return func(n int) *panel { return &all[n%len(all)] }
}

func inParallel(n int, do func(i int)) {
	const ways = 64
	var all sync.WaitGroup
	for first := range ways {
		all.Go(func() {
			for i := first; i < n; i += ways {
				do(i)
			}
		})
	}
	all.Wait()
}

// placeOf counts the rows before a time.
func placeOf(rows []view, time int64) int {
	return sort.Search(len(rows), func(i int) bool { return rows[i].Time >= time })
}

func (v *views) within(p *panel) []view {
	own := v.byTenant[p.tenant]
	return own[placeOf(own, p.start):placeOf(own, p.end)]
}

func (v *views) answer(p *panel) {
	var totals [viewPages]pageTotal
	own := v.within(p)
	for i := range own {
		total := &totals[own[i].page]
		total.page = own[i].page
		total.views++
		total.ms += own[i].MS
	}
	slices.SortStableFunc(totals[:], func(a, b pageTotal) int { return cmp.Compare(b.views, a.views) })
	copy(p.top[:], totals[:])
}

func (p *panel) check(got rows) error {
	var want mix.Answer
	for _, total := range p.top {
		if total.views > 0 {
			want = append(want, []any{pageNames[total.page], int64(total.views), int64(total.ms)})
		}
	}
	return want.Check(got)
}

const panelSQL = "SELECT page, count(*) AS views, sum(ms) AS total FROM events WHERE tenant = %v AND time >= %v AND time < %v GROUP BY page ORDER BY views DESC, page LIMIT 10"

func (p *panel) question() question {
	return question{sql: fmt.Sprintf(panelSQL, p.tenant, p.start, p.end), check: p.check}
}

func (p *panel) prepared() question {
	return question{fmt.Sprintf(panelSQL, "$1", "$2", "$3"), []any{p.tenant, p.start, p.end}, p.check}
}
