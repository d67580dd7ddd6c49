package api

import (
	"sync"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/retention"
	"github.com/tidemark/tidemark/internal/store/api/standing"
	"github.com/tidemark/tidemark/internal/store/log/lines"
	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
)

const (
	maxListed = 100
	// A count stands for this many times as long as it took, so that however
	// often it is asked for, it uses at most a twentieth of a core.
	censusRest = 20
	// A count that is quicker than this is simply made again.
	censusFree = 5 * time.Millisecond
)

// census counts replicas, which takes a pass over every table. That is done when
// somebody asks and never for a change: one server going down alters the standing
// of thousands of segments in a version that names none of them.
type census struct {
	mu     sync.Mutex
	last   *count
	digest uint64
	routed standing.Routed
	until  time.Time
	// date is the store's, which the digest leaves out.
	date time.Time
}

// count is not modified once it has been returned.
type count struct {
	version         uint64
	tables          []client.Table
	online, offline []int // By server id.
	unavailable     client.Unavailable
	short           client.Short
	single          int
	byAge           bool // Some table has stages.
}

func (a *API) count(head *placement.Snapshot) *count {
	return a.census.of(head, standing.RoutedIn(a.Routers.Sightings()))
}

func (c *census) of(head *placement.Snapshot, routed standing.Routed) *count {
	c.mu.Lock()
	defer c.mu.Unlock()
	began := time.Now()
	date, _ := retention.Date(head)
	switch {
	case c.last != nil && c.digest == head.Digest() && c.routed.Equal(routed) && (!c.last.byAge || c.date.Equal(date)):
		// The same content under another version has the same counts.
		same := *c.last
		same.version = head.Version()
		c.last = &same
	case c.last == nil || began.After(c.until):
		c.last, c.digest, c.routed = countReplicas(head, routed), head.Digest(), routed
		c.date = date
		c.until = began.Add(censusRest * (time.Since(began) - censusFree))
	}
	return c.last
}

// tablesOf lists head's tables. Commands act on their names and settings, so only what
// takes a pass over the segments comes from the count, which may be of an earlier version.
func (c *count) tablesOf(head *placement.Snapshot) []client.Table {
	counted := make(map[string]client.Table, len(c.tables))
	for _, row := range c.tables {
		counted[row.Name] = row
	}
	tables := []client.Table{}
	for t := range head.Tables() {
		row := counted[t.Name()]
		row.Name, row.Segments, row.Settings = t.Name(), t.Len(), t.Settings()
		if history, live, hybrid := plan.HalvesOf(t.Settings()); hybrid {
			row.Unavailable = counted[history].Unavailable + counted[live].Unavailable
			row.Short = counted[history].Short + counted[live].Short
		}
		tables = append(tables, row)
	}
	return tables
}

// counter is a count being made.
type counter struct {
	count
	name  lines.Names
	table standing.Table // The one in hand.
}

func countReplicas(head *placement.Snapshot, routed standing.Routed) *count {
	n := head.NextServerID()
	c := counter{name: lines.NamesIn(head), count: count{
		version: head.Version(), tables: []client.Table{}, online: make([]int, n), offline: make([]int, n),
		unavailable: client.Unavailable{Segments: []client.Segment{}}, short: client.Short{Segments: []client.Segment{}},
	}}
	var batch placement.Batch
	for t := range head.Tables() {
		row := client.Table{Name: t.Name(), Segments: t.Len()}
		c.table = standing.Of(head, t, routed)
		c.byAge = c.byAge || t.Settings()[plan.SettingAgeTiers] != ""
		t.Scan(placement.Filter{}, &batch, func(b *placement.Batch) bool {
			for g := range c.table.Groups(b) {
				c.addGroup(&row, b, g)
			}
			return true
		})
		c.tables = append(c.tables, row)
		c.unavailable.Count += row.Unavailable
		c.short.Count += row.Short
	}
	counted := c.count // A copy, so as not to keep the snapshot alive.
	return &counted
}

func (c *counter) addGroup(row *client.Table, b *placement.Batch, g placement.Group) {
	size, usable := int(g.To-g.From), c.table.Usable(b, g)
	for _, id := range b.Online(g) {
		c.online[id] += size
	}
	for _, id := range b.Offline(g) {
		c.offline[id] += size
	}
	if c.table.Unavailable(b, g) {
		row.Unavailable += size
		c.list(&c.unavailable.Segments, row.Name, b, g)
	}
	if c.table.Short(b, g) {
		row.Short += size
		c.list(&c.short.Segments, row.Name, b, g)
	}
	if usable == 1 {
		c.single += size
	}
}

func (c *counter) list(to *[]client.Segment, table string, b *placement.Batch, g placement.Group) {
	for i := g.From; i < g.To && len(*to) < maxListed; i++ {
		*to = append(*to, lines.Segment(table, new(b.Segment(int(i))), c.name))
	}
}
