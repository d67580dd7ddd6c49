package main

// This file compares eight ordinary panels on the small table with OpenSearch, as a cluster and as one node.

import (
	"cmp"
	"fmt"
	"maps"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/go-faster/jx"

	"github.com/tidemark/tidemark/experiments/peers/mix"
)

// A panelKind is one question in each language, and its answer by plain loops.
type panelKind struct {
	name, zone string
	// sql is valid in both dialects, and has %s for the tenant and the range.
	sql string
	// search is the request but for its query, to whose filters it may add one. It is empty if OpenSearch has no such request.
	search, filter string
	// isEstimated says that OpenSearch only estimates the last value, which is then not checked. Tidemark's always is.
	isEstimated bool
	answer      func([]view) mix.Answer
}

func topPagesSQL(value, filter string) string {
	return "SELECT page, count(*) AS views, " + value + " AS t FROM events WHERE %s" + filter + " GROUP BY page ORDER BY views DESC, page LIMIT 10"
}

func topPagesSearch(value string) string {
	return `"size":0,"aggs":{"p":{"terms":{"field":"page","size":10,"shard_size":100},"aggs":{"t":` + value + `}}}`
}

const sumOfMS = `{"sum":{"field":"ms"}}`

var panelKinds = []*panelKind{
	{name: "plain", sql: topPagesSQL("sum(ms)", ""), search: topPagesSearch(sumOfMS), answer: topBy(pageOf, totalMS)},
	{
		name: "distinct", sql: topPagesSQL("count(DISTINCT visitor)", ""), search: topPagesSearch(`{"cardinality":{"field":"visitor"}}`), isEstimated: true,
		answer: topBy(pageOf, func(rows []view) int64 {
			seen := map[int32]bool{}
			for _, row := range rows {
				seen[row.Visitor] = true
			}
			return int64(len(seen))
		}),
	},
	{
		name: "p95", sql: topPagesSQL("percentile_disc(0.95) WITHIN GROUP (ORDER BY ms)", ""),
		search: topPagesSearch(`{"percentiles":{"field":"ms","percents":[95]}}`), isEstimated: true,
		answer: topBy(pageOf, func(rows []view) int64 {
			slices.SortFunc(rows, func(a, b view) int { return cmp.Compare(a.MS, b.MS) })
			return int64(rows[(len(rows)*95+99)/100-1].MS)
		}),
	},
	{
		name: "case", sql: topPagesSQL("sum(CASE WHEN ms > 900 THEN 1 ELSE 0 END)", ""), search: topPagesSearch(`{"filter":{"range":{"ms":{"gt":900}}}}`),
		answer: topBy(pageOf, func(rows []view) int64 {
			return int64(len(slices.DeleteFunc(rows, func(row view) bool { return row.MS <= 900 })))
		}),
	},
	{
		name: "ilike", sql: topPagesSQL("sum(ms)", " AND url ILIKE '%%M-7%%'"),
		search: topPagesSearch(sumOfMS), filter: `,{"wildcard":{"url":{"value":"*M-7*","case_insensitive":true}}}`,
		answer: func(rows []view) mix.Answer {
			return topBy(pageOf, totalMS)(slices.DeleteFunc(slices.Clone(rows), func(row view) bool { return !strings.Contains(row.URL, "m-7") }))
		},
	},
	{
		name: "local-days", zone: "Europe/Berlin", sql: "SELECT date_trunc('day', ts) AS d, count(*) AS views, sum(ms) AS t FROM events WHERE %s GROUP BY 1 ORDER BY 1",
		search: `"size":0,"aggs":{"p":{"date_histogram":{"field":"ts","calendar_interval":"day","time_zone":"Europe/Berlin","min_doc_count":1},"aggs":{"t":` + sumOfMS + `}}}`,
		answer: func(rows []view) (days mix.Answer) {
			const ahead = day / 24 // All the table's days are in winter.
			for len(rows) > 0 {
				start := (rows[0].Time+ahead)/day*day - ahead
				n := placeOf(rows, start+day)
				days, rows = append(days, []any{start, int64(n), totalMS(rows[:n])}), rows[n:]
			}
			return days
		},
	},
	{
		name: "join", sql: "SELECT section, count(*) AS views, sum(ms) AS t FROM events JOIN pages USING (page) WHERE %s GROUP BY section ORDER BY views DESC, section LIMIT 10",
		answer: topBy(func(row view) string { return sectionNames[int(row.page)%len(sectionNames)] }, totalMS),
	},
	{
		name: "latest", sql: "SELECT time FROM events WHERE %s ORDER BY time DESC LIMIT 20", search: `"size":20,"stored_fields":"_none_","sort":[{"time":"desc"}]`,
		answer: func(rows []view) (latest mix.Answer) {
			for _, row := range slices.Backward(rows[max(0, len(rows)-20):]) {
				latest = append(latest, []any{row.Time})
			}
			return latest
		},
	},
}

func pageOf(row view) string { return row.Page }

func totalMS(rows []view) (sum int64) {
	for _, row := range rows {
		sum += int64(row.MS)
	}
	return sum
}

// topBy gives the ten largest groups, each with its count and a value.
func topBy(key func(view) string, value func([]view) int64) func([]view) mix.Answer {
	return func(rows []view) (top mix.Answer) {
		groups := map[string][]view{}
		for _, row := range rows {
			groups[key(row)] = append(groups[key(row)], row)
		}
		keys := slices.SortedFunc(maps.Keys(groups), func(a, b string) int { return cmp.Or(len(groups[b])-len(groups[a]), cmp.Compare(a, b)) })
		for _, key := range keys[:min(10, len(keys))] {
			top = append(top, []any{key, int64(len(groups[key])), value(groups[key])})
		}
		return top
	}
}

// panelsOfKind is how many each kind has. The load goes round them, and no system keeps a result.
const panelsOfKind = 4096

// A panelDeck is some panels of one kind, with their answers.
type panelDeck struct {
	*panelKind
	panels  []panel
	answers []mix.Answer
}

func (v *views) deck(kind *panelKind) *panelDeck {
	d := &panelDeck{kind, drawPanels(panelsOfKind), make([]mix.Answer, panelsOfKind)}
	inParallel(panelsOfKind, func(i int) { d.answers[i] = kind.answer(v.within(&d.panels[i])) })
	return d
}

const panelWhere = "tenant = %v AND time >= %v AND time < %v"

func (d *panelDeck) question(n int) question {
	p := &d.panels[n%panelsOfKind]
	return question{sql: fmt.Sprintf(d.sql, fmt.Sprintf(panelWhere, p.tenant, p.start, p.end)), check: func(got rows) error {
		for i := 0; d.zone != "" && i < len(got); i++ {
			start, _ := parseTime(string(got[i][0]))
			got[i][0] = strconv.AppendInt(nil, start.UnixMilli(), 10)
		}
		return d.answers[n%panelsOfKind].Check(got)
	}}
}

func (d *panelDeck) onTidemark(t *tidemark) system {
	zone, read := cmp.Or(d.zone, "UTC"), rowsIn("rows")
	if *overPostgres {
		postgres := connect(t.Gateways[0].Postgres + "&timezone=" + url.QueryEscape(zone))
		return system{t.name, t.roles(), func(n int) (func() error, error) { return postgres.ask(d.question(n)) }}
	}
	return system{t.name, t.roles(), func(n int) (func() error, error) {
		q := d.question(n)
		return askHTTP(t.Gateways[0].URL+"/v1/sql", fmt.Appendf(nil, `{"sql":%q,"time_zone":%q}`, q.sql, zone), read, q.check)
	}}
}

func (d *panelDeck) onOpenSearch(c *searchCluster) system {
	return system{c.name, c.roles(), func(n int) (func() error, error) {
		p, want := &d.panels[n%panelsOfKind], d.answers[n%panelsOfKind]
		body := fmt.Appendf(nil, `{"track_total_hits":false,"query":%s,%s}`, p.query(d.filter), d.search)
		read := func(reply []byte) (got rows, _ error) {
			if !strings.Contains(d.search, `"aggs"`) {
				return readHits(reply, c.shards)
			}
			err := readBuckets(reply, c.shards, func(key, views, value []byte) { got = append(got, [][]byte{key, views, value}) })
			return got, err
		}
		return askHTTP(c.router.url+"/events/_search", body, read, func(got rows) error {
			for i := 0; d.isEstimated && i < min(len(got), len(want)); i++ {
				got[i][2] = fmt.Append(nil, want[i][2])
			}
			return want.Check(got)
		})
	}}
}

// readHits gives what each hit is sorted by.
func readHits(reply []byte, shards int) (got rows, _ error) {
	err := readSearch(reply, shards, []string{"hits", "hits"}, func(d *jx.Decoder) error {
		return inside(d, []string{"sort"}, func(d *jx.Decoder) error {
			return d.Arr(func(d *jx.Decoder) error {
				value, err := textOf(d)
				got = append(got, [][]byte{value})
				return err
			})
		})
	})
	return got, err
}

func comparePanels() {
	v, chosen := makeViews(), regexp.MustCompile(*only)
	var searches []*searchCluster
	var starting sync.WaitGroup
	if *openSearch != "" {
		searches = make([]*searchCluster, 2)
		starting.Go(func() { searches[0] = startOpenSearch(v) })
		starting.Go(func() { searches[1] = startSingleSearch(v) })
	}
	var decks []*panelDeck
	for _, kind := range panelKinds {
		if chosen.MatchString(kind.name) {
			decks = append(decks, v.deck(kind))
		}
	}
	lake := v.lake()
	starting.Wait()
	var warming sync.WaitGroup
	for _, c := range searches {
		var systems []system
		for _, d := range decks {
			if d.search != "" {
				systems = append(systems, d.onOpenSearch(c))
			}
		}
		warming.Go(func() {
			warm(systems, *warmup)
			c.pin()
		})
	}
	var ours []*tidemark
	for _, build := range *builds {
		ours = append(ours, startPinnedSQL(build, lake, "events=time"), startSingleSQL(build, lake, "events=time"))
	}
	warming.Wait()
	keepOffSystems()
	fmt.Printf("Seed %d, at a load average of %.0f. Each run's answers a second with 64 clients, and the median's CPU\n", *seed, loadAverage())
	for _, d := range decks {
		var systems []system
		for i := 0; d.search != "" && i < len(searches); i++ {
			systems = append(systems, d.onOpenSearch(searches[i]))
		}
		for _, t := range ours {
			systems = append(systems, d.onTidemark(t))
		}
		compareRates(d.name, systems)
	}
	var last []system
	for _, d := range decks {
		last = append(last, d.onTidemark(ours[len(ours)-1]))
	}
	holdIfAsked(system{"all", last[0].roles, func(n int) (func() error, error) { return last[n%len(last)].ask(n / len(last)) }})
}

// compareRates runs the systems in turn.
func compareRates(title string, systems []system) {
	for _, s := range systems {
		closedLoop(s, 32, time.Second/2)
	}
	tallies := make([][]*tally, len(systems))
	for range *runs {
		for i, s := range systems {
			tallies[i] = append(tallies[i], closedLoop(s, 64, *span))
		}
	}
	fmt.Println(title)
	for i, s := range systems {
		slices.SortFunc(tallies[i], func(a, b *tally) int { return cmp.Compare(a.rate(), b.rate()) })
		fmt.Printf("  %-22s", s.name)
		failed := 0
		for _, t := range tallies[i] {
			fmt.Printf(" %5.0f", t.rate())
			failed += t.failed
		}
		median, cpu := tallies[i][*runs/2], 0.0
		for _, seconds := range median.cpu {
			cpu += seconds
		}
		fmt.Printf("  %5.2f ms, %d failed\n", cpu*1e3/float64(max(1, len(median.right))), failed)
	}
}
