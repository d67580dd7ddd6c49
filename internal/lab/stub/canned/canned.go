// Package canned makes rows like a real engine's, for timing routers. They depend on a server's name and a
// seed, and not on the segments asked for, so a benchmark can work out what an answer should be.
package canned

import (
	"fmt"
	"math/rand/v2"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/zeebo/xxh3"
)

// Rows says what one server returns: so many groups, or else so many lines of a log.
type Rows struct {
	Server       string
	Groups, Logs int
	Seed         int
	// Arrow asks for a stream of columns, in place of JSON.
	Arrow bool
}

// A Group is about 85 bytes of JSON. Every server has the same pages, in an order of its own.
type Group struct {
	Page               string
	Views, Cents, Last int64
}

// A Line is about 200 bytes of JSON. A server's lines come newest first.
type Line struct {
	Time, ID      int64
	Host, Message string
	Tenths        int64 // of a millisecond
}

func (r Rows) random() *rand.Rand {
	return rand.New(rand.NewPCG(xxh3.HashString(r.Server), uint64(r.Seed)))
}

// AllGroups returns the groups.
func (r Rows) AllGroups() (groups []Group) {
	const prime = 1_299_709 // Above any count of groups, so that no two pages agree.
	random := r.random()
	for _, key := range random.Perm(r.Groups) {
		groups = append(groups, Group{
			Page:  fmt.Sprint("/products/item-", (key+r.Seed)*7919%prime),
			Views: 1 + random.Int64N(5000), Cents: random.Int64N(900_000), Last: 1799236801234 + random.Int64N(86_400_000),
		})
	}
	return groups
}

// AllLines returns the lines.
func (r Rows) AllLines() (lines []Line) {
	random, at := r.random(), int64(1799323201234)
	for range r.Logs {
		at -= 1 + random.Int64N(1000)
		lines = append(lines, Line{
			Time: at, ID: random.Int64N(1 << 40), Host: fmt.Sprintf("web-%03d", random.IntN(500)), Tenths: random.Int64N(9000),
			Message: fmt.Sprintf("GET /products/item-%d served from the cache of region eu-west to client 10.%d.%d.%d",
				random.IntN(1_000_000), random.IntN(256), random.IntN(256), random.IntN(256)),
		})
	}
	return lines
}

// AppendJSON appends the group as a row.
func (g Group) AppendJSON(dst []byte) []byte {
	return fmt.Appendf(dst, `{"page":%q,"views":%d,"revenue":%d.%02d,"last":%d}`, g.Page, g.Views, g.Cents/100, g.Cents%100, g.Last)
}

// AppendJSON appends the line as a row.
func (l Line) AppendJSON(dst []byte) []byte {
	return fmt.Appendf(dst, `{"time":%d,"id":%d,"level":"info","host":%q,"status":200,"ms":%d.%d,"message":%q}`,
		l.Time, l.ID, l.Host, l.Tenths/10, l.Tenths%10, l.Message)
}

// made has the latest results, so that a benchmark of routers does not time the stubs.
var made, _ = lru.New[Rows, []byte](4) // It fails only for a size below 1.

// Result returns the rows as a server's result, which must not be changed.
func (r Rows) Result() []byte {
	result, found := made.Get(r)
	switch {
	case found:
		return result
	case r.Arrow:
		result = r.arrow()
	default:
		result = r.json()
	}
	made.Add(r, result)
	return result
}

func (r Rows) json() []byte {
	result := []byte{'['}
	for _, g := range r.AllGroups() {
		result = append(g.AppendJSON(result), ',')
	}
	for _, l := range r.AllLines() {
		result = append(l.AppendJSON(result), ',')
	}
	return append(result[:max(len(result)-1, 1)], ']')
}
