package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/tidemark/tidemark/client"
)

// A panel is one of the dashboard's queries, with what it takes to judge any answer to it.
type panel struct {
	name  string
	sql   string
	query client.Query
	judge judge
}

// A judge knows every flight that a panel will ever cover.
type judge interface {
	// check returns an error unless the result has every flight with an id below due, perhaps later ones, and none twice.
	check(result json.RawMessage, due int64) error
	// sample is a flight that the last answer depends on.
	sample() int64
}

const topRows = 10

// newPanels returns the dashboard. The last panel is the crowd's.
func newPanels(flights []flight, start int64) []panel {
	const hour = day / 24
	all := func(flight) (string, bool) { return "", true }
	firstDay := func(f flight) (string, bool) { return "", f.Time >= start && f.Time < start+day }
	return []panel{
		grouped("count", "", "", client.Query{}, flights, all),
		grouped("top ten", "destination", "", client.Query{Merge: &client.Merge{Order: []string{"-flights", "name"}, Limit: topRows}},
			flights, func(f flight) (string, bool) { return f.Destination, true }),
		worstDelays(flights),
		grouped("by key", "destination", "WHERE origin = 'SFO'", client.Query{Keys: []string{"SFO"}},
			flights, func(f flight) (string, bool) { return f.Destination, f.Origin == "SFO" }),
		// The first day is soon sealed, but its late rows keep coming.
		grouped("late rows", "", "", client.Query{Start: &start, End: new(start + day)}, flights, firstDay),
		grouped("crowd", "hour(epoch_ms(time))::VARCHAR", "", client.Query{},
			flights, func(f flight) (string, bool) { return fmt.Sprint(f.Time % day / hour), true }),
	}
}

func newPanel(name, sql string, q client.Query, j judge) panel {
	q.Table, q.TimeoutMS = table, queryTimeout.Milliseconds()
	q.Payload, _ = json.Marshal(map[string]any{"sql": sql, "columns": json.RawMessage(columns)}) // Both are valid.
	return panel{name, sql, q, j}
}

// grouped counts and sums the flights of each group, or of all if by is empty. group says the same in Go.
// Each row also gives its last id from each partition, which tells the judge exactly what it should hold.
func grouped(name, by, where string, q client.Query, flights []flight, group func(flight) (string, bool)) panel {
	q.Merge = cmp.Or(q.Merge, &client.Merge{})
	q.Merge.Sum = []string{"flights", "minutes", "ids"}
	selected := "count(*) AS flights, sum(delay) AS minutes, sum(id) AS ids"
	for part := range partitions {
		selected += fmt.Sprintf(", max(if(part = %d, id, -1)) AS last%[1]d", part)
		q.Merge.Max = append(q.Merge.Max, fmt.Sprint("last", part))
	}
	if by != "" {
		selected, where, q.Merge.By = by+" AS name, "+selected, where+" GROUP BY 1", []string{"name"}
	}
	return newPanel(name, "SELECT "+selected+" FROM flights "+where, q, newGroups(flights, group, q.Merge.Limit))
}

func worstDelays(flights []flight) panel {
	merge := &client.Merge{Order: []string{"-delay", "id"}, Limit: topRows}
	return newPanel("worst delays", fmt.Sprint("FROM flights ORDER BY delay DESC, id LIMIT ", topRows), client.Query{Merge: merge}, newRanking(flights))
}

// whole is one DuckDB's answer to a panel, over all of the stream.
func (d *data) whole(p panel) (rows json.RawMessage, err error) {
	where, merge := "", p.query.Merge
	if p.query.Start != nil {
		where = fmt.Sprintf("WHERE time >= %d AND time < %d", *p.query.Start, *p.query.End)
	}
	var order []string
	for _, column := range slices.Concat(merge.Order, merge.By) {
		if name, down := strings.CutPrefix(column, "-"); down {
			column = name + " DESC"
		}
		order = append(order, column)
	}
	var text string
	err = d.db.QueryRow(fmt.Sprintf(`WITH flights AS (FROM stream %s) SELECT to_json(list(r ORDER BY %s)[:%d])::VARCHAR FROM (%s) r`,
		where, cmp.Or(strings.Join(order, ","), "r"), cmp.Or(merge.Limit, -1), p.sql)).Scan(&text)
	return json.RawMessage(text), err
}
