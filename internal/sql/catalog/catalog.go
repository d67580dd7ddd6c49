// Package catalog shows tables as PostgreSQL would. It puts a subquery in place of each of pg_catalog's and
// information_schema's tables, so that a statement which reads them is vetted and run as any other is.
package catalog

import (
	"context"
	_ "embed"
	"encoding/json"
	"hash/crc32"
	"iter"
	"time"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/syntax"
)

// The release of PostgreSQL whose catalog this follows. Clients choose their queries by it.
const (
	Version       = "15.0"
	VersionNumber = "150000"
)

// Name is that of the one database, and of a user who has no token.
const Name = "tidemark"

//go:embed catalog.sql
var definitions string

// Catalog never changes.
type Catalog struct{ views, functions map[string]syntax.Node }

// Session is what one client sees.
type Session struct {
	User     string
	Settings map[string]string
	Tables   iter.Seq2[string, []duck.Column]
	// Sent is when its statement came, if it has a connection.
	Sent time.Time
}

// New parses the definitions.
func New(ctx context.Context, db *duck.DB) (*Catalog, error) {
	conn, err := db.Connect()
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	query, err := syntax.Parse(ctx, conn, definitions)
	if err != nil {
		return nil, err
	}
	c := &Catalog{views: map[string]syntax.Node{}, functions: map[string]syntax.Node{}}
	for _, entry := range query.Child("cte_map").Children("map") {
		c.views[entry.Text("key")] = entry.Child("value").Child("query_node")
	}
	for _, item := range query.Children("select_list") {
		c.functions[item.Text("alias")] = item
	}
	return c, nil
}

type row map[string]any

// rows returns the values of the definitions' parameters.
func (s Session) rows() []syntax.Node {
	tables, columns, kinds := []row{}, []row{}, []row{}
	taken := map[uint32]bool{}
	for name, its := range s.Tables {
		// A client finds a table's number in one statement and uses it in the next, so other tables must not shift it.
		oid := 1<<14 + crc32.ChecksumIEEE([]byte(name))>>2
		for taken[oid] {
			oid++
		}
		taken[oid] = true
		tables = append(tables, row{"oid": oid, "name": name, "width": len(its)})
		for i, column := range its {
			t := TypeOf(column.Type)
			columns = append(columns, row{"oid": oid, "name": column.Name, "type": t.OID, "size": t.Size, "place": i + 1, "modifier": Modifier(column.Type)})
		}
	}
	for _, t := range types {
		kind := row{"oid": t.OID, "name": t.Name, "spelling": t.Spelling, "size": t.Size, "item": 0, "list": t.Array}
		if t.Item != nil {
			kind["item"] = t.Item.OID
		}
		kinds = append(kinds, kind)
	}
	return []syntax.Node{literal(tables), literal(columns), literal(kinds)}
}

func literal(rows []row) syntax.Node {
	text, _ := json.Marshal(rows) // Strings and integers cannot fail.
	return syntax.String(string(text))
}
