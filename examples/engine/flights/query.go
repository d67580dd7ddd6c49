package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
)

// A query is the body of POST /v1/query. The servers run the SQL, and the router merges their rows.
type query struct {
	Table   string `json:"table"`
	Start   int64  `json:"start"`
	End     int64  `json:"end"`
	Payload struct {
		SQL     string          `json:"sql"`
		Columns json.RawMessage `json:"columns"`
	} `json:"payload"`
	Merge      merge  `json:"merge"`
	TimeoutMS  int64  `json:"timeout_ms,omitempty"`
	MinVersion uint64 `json:"min_version,omitempty"`
}

type merge struct {
	By  []string `json:"by"`
	Sum []string `json:"sum,omitempty"`
	Min []string `json:"min,omitempty"`
	Max []string `json:"max,omitempty"`
}

type answer struct {
	Status, Reason, Error string
	Version               uint64
	Segments, Servers     int
	Result                json.RawMessage
}

// reports select their columns in the order of a merged row's: by, sum, min, max.
var reports = []struct {
	sql   string
	merge merge
}{
	{`SELECT origin, count(*) AS flights, sum(delay) AS minutes, max(delay) AS worst FROM flights GROUP BY origin`,
		merge{By: []string{"origin"}, Sum: []string{"flights", "minutes"}, Max: []string{"worst"}}},
	{`SELECT hour(epoch_ms(time)) AS hour, count(*) AS flights, sum(delay) AS minutes, min(delay) AS best FROM flights GROUP BY 1`,
		merge{By: []string{"hour"}, Sum: []string{"flights", "minutes"}, Min: []string{"best"}}},
	{`SELECT destination, delay > 15 AS late, sum(distance) AS miles, sum(delay) AS minutes FROM flights WHERE origin = 'SFO' GROUP BY 1, 2`,
		merge{By: []string{"destination", "late"}, Sum: []string{"miles", "minutes"}}},
}

func newQuery(report int, start, end int64) query {
	q := query{Table: table, Start: start, End: end, Merge: reports[report].merge}
	q.Payload.SQL = reports[report].sql
	q.Payload.Columns = json.RawMessage(`{"time":"BIGINT","origin":"VARCHAR","destination":"VARCHAR","delay":"BIGINT","distance":"BIGINT"}`)
	return q
}

// randomQuery covers up to longest days, from and to any millisecond within the first days.
func (d *data) randomQuery(random *rand.Rand, days, longest int) query {
	start := d.start + random.Int64N(int64(days)*day)
	return newQuery(random.IntN(len(reports)), start, start+1+random.Int64N(int64(longest)*day))
}

var httpClient = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 1024}}

// ask returns an error unless the answer is complete.
func ask(ctx context.Context, router string, q query) (a answer, err error) {
	body, err := json.Marshal(q)
	if err != nil {
		return a, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, router+"/v1/query", bytes.NewReader(body))
	if err != nil {
		return a, err
	}
	response, err := httpClient.Do(request)
	if err != nil {
		return a, err
	}
	defer response.Body.Close()
	err = json.NewDecoder(response.Body).Decode(&a)
	if err == nil && a.Status != "complete" {
		err = fmt.Errorf("%s: %s %s %s", response.Status, a.Status, a.Reason, a.Error)
	}
	return a, err
}
