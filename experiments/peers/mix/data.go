// Package mix is a web analytics product's data and dashboards, both made from a seed: 35 kinds of query, their
// weights, and the right answer to each. It was fixed before anything was tuned for it, so do not change it to suit a result.
//
// Answers come from plain loops over the rows. Nothing here uses Tidemark or DuckDB.
package mix

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"strings"
	"sync"
	"time"
)

// The table's extent.
const (
	Days    = 28
	Tenants = 2000
)

const (
	minute = 60_000
	hour   = 60 * minute
	day    = 24 * hour
)

var epoch = time.Date(2026, 1, 5, 0, 0, 0, 0, time.UTC)

// A row holds text as its place in one of these lists. Each is sorted, so places sort as the text does.
var (
	pages     = pagesOf("blog", "docs", "help", "shop", "team")
	countries = strings.Fields("AR AT AU BE BR CA CH CL CN CZ DE DK EG ES FI FR GB ID IE IN IT JP KR MX NG NL NO PL PT SE SG TR US VN ZA")
	devices   = []string{"desktop", "mobile", "tablet"}
	referrers = numbered("site%03d.example", 150)
)

// noReferrer stands for NULL, and sorts last as that does.
const noReferrer = math.MaxUint8

func pagesOf(sections ...string) (all []string) {
	for _, section := range sections {
		all = append(all, numbered("/"+section+"/p%02d", 40)...)
	}
	return all
}

func numbered(format string, n int) (all []string) {
	for i := range n {
		all = append(all, fmt.Sprintf(format, i))
	}
	return all
}

// row is one page view.
type row struct {
	at       uint32 // Milliseconds from the epoch.
	visitor  uint32
	tenant   uint16
	status   uint16
	ms       uint16
	kb       uint16
	cents    uint16 // Zero stands for NULL: nothing was bought.
	page     uint8
	country  uint8
	device   uint8
	referrer uint8
}

// Data is the table "events", at 24 bytes a row.
type Data struct {
	rows [Days][Tenants][]row // Each in order of time.
}

// weighted draws an index, and holds the running sum of the weights.
type weighted []float64

func weigh(n int, weight func(i int) float64) weighted {
	sums, sum := make(weighted, n), 0.0
	for i := range sums {
		sum += weight(i)
		sums[i] = sum
	}
	return sums
}

func weights(each ...float64) weighted {
	return weigh(len(each), func(i int) float64 { return each[i] })
}

func zipf(n int) weighted { return weigh(n, func(i int) float64 { return 1 / float64(i+1) }) }

func (w weighted) total() float64 { return w[len(w)-1] }

func (w weighted) draw(r *rand.Rand) int { return sort.SearchFloat64s(w, r.Float64()*w.total()) }

var (
	// The largest tenant has 12% of the rows and asks 12% of the queries. The smallest has 0.006%.
	tenantRanks   = zipf(Tenants)
	pageRanks     = zipf(len(pages))
	countryRanks  = zipf(len(countries))
	referrerRanks = zipf(len(referrers))
	deviceShares  = weights(38, 57, 5)
	statuses      = []uint16{200, 304, 301, 404, 403, 500, 503}
	statusShares  = weights(88, 6, 2, 3, 0.5, 0.4, 0.1)
	// The busiest hour has four times the rows of the quietest.
	hourShares = weigh(24, func(h int) float64 { return 1 - 0.6*math.Cos(float64(h-3)*math.Pi/12) })
)

// tenantAt scatters the ranks, so that a tenant's number says nothing of its size.
func tenantAt(rank int) int { return (rank*769 + 411) % Tenants }

// Tenants differ in which pages and countries are their most common.
func drawPage(r *rand.Rand, tenant int) uint8 {
	return uint8((pageRanks.draw(r)*37 + tenant) % len(pages))
}

func drawCountry(r *rand.Rand, tenant int) uint8 {
	return uint8((countryRanks.draw(r)*11 + tenant) % len(countries))
}

// Generate makes about n rows.
func Generate(seed uint64, n int) *Data {
	data := new(Data)
	var days sync.WaitGroup
	for d := range Days {
		days.Go(func() {
			r := rand.New(rand.NewPCG(seed, uint64(d)))
			for rank := range Tenants {
				share := float64(n) / Days / float64(rank+1) / tenantRanks.total()
				data.rows[d][tenantAt(rank)] = views(r, d, tenantAt(rank), int(share+r.Float64()))
			}
		})
	}
	days.Wait()
	return data
}

// views makes one tenant's rows of one day.
func views(r *rand.Rand, d, tenant, n int) []row {
	times := make([]uint32, n)
	for i := range times {
		times[i] = uint32(d*day + hourShares.draw(r)*hour + r.IntN(hour))
	}
	slices.Sort(times)
	rows := make([]row, n)
	for i, at := range times {
		rows[i] = row{
			at:       at,
			visitor:  uint32(tenant<<20 + int(r.Float64()*r.Float64()*float64(n))),
			tenant:   uint16(tenant),
			status:   statuses[statusShares.draw(r)],
			ms:       uint16(min(1+math.Exp(5+0.9*r.NormFloat64()), 30_000)),
			kb:       uint16(min(1+math.Exp(3+0.8*r.NormFloat64()), 30_000)),
			page:     drawPage(r, tenant),
			country:  drawCountry(r, tenant),
			device:   uint8(deviceShares.draw(r)),
			referrer: noReferrer,
		}
		if r.IntN(100) < 60 {
			rows[i].referrer = uint8(referrerRanks.draw(r))
		}
		if r.IntN(100) < 2 {
			rows[i].cents = uint16(99 + 100*r.IntN(200))
		}
	}
	return rows
}

// Start is when the first day begins.
func Start() time.Time { return epoch }
