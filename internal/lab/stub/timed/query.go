package timed

import (
	"encoding/json"

	"github.com/tidemark/tidemark/client"
)

// Payload is that of a query for timed rows.
type Payload struct {
	Timed *Ask `json:"timed"`
}

// Query asks for a's rows of a table, and lets the router leave out every segment that it can.
func (a Ask) Query(table string) client.Query {
	q := client.Query{Table: table, TimeColumn: "time", Merge: &client.Merge{Order: a.Order(), Limit: a.Limit}}
	q.Payload, _ = json.Marshal(Payload{&a}) // It always encodes.
	if a.Values != nil {
		q.Where = []client.Condition{{Column: Column, Min: a.Values[0], Max: a.Values[1]}}
	}
	return q
}
