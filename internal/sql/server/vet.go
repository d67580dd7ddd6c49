package server

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"slices"

	"github.com/tidemark/tidemark/dataserver"
	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/narrow"
	"github.com/tidemark/tidemark/internal/sql/order"
	"github.com/tidemark/tidemark/internal/sql/split"
	"github.com/tidemark/tidemark/internal/sql/syntax"
)

// vet checks the texts of an order that become SQL, since any client of a router can send one.
// DuckDB itself keeps SQL out of every folder but the segments'. This keeps it out of that one.
func (e *engine) vet(ctx context.Context, conn *duck.Conn, o *order.Order) error {
	names, columns := []string{split.Share}, slices.Clone(o.Share.Columns)
	for _, table := range o.Joined {
		names = append(names, duck.Fold(table.Name))
		columns = append(columns, table.Schema.Columns...)
	}
	err := e.vetOnce(ctx, conn, o.SQL, names)
	for i := 0; i < len(columns) && err == nil; i++ {
		// With no bracket before it, the text cannot close the one that it will stand in.
		err = e.vetOnce(ctx, conn, "SELECT NULL::"+columns[i].Type, nil)
	}
	if _, ofDuckDB := errors.AsType[*duck.Error](err); err != nil && !ofDuckDB && ctx.Err() == nil {
		return dataserver.Reject(err.Error())
	}
	return err
}

// vetOnce accepts a SELECT that reads only the named tables. Being whole by itself, it cannot escape its brackets.
func (e *engine) vetOnce(ctx context.Context, conn *duck.Conn, sql string, tables []string) error {
	key := vettedKey("statement", sql, tables)
	if _, known := e.vetted.Get(key); known {
		return nil
	}
	// No check here looks at a constant, and a dashboard's parts differ only in those.
	outline, hasLiterals := narrow.BareOutlineOf(sql)
	outlineKey := vettedKey("outline", outline.Text, tables)
	if _, known := e.vetted.Get(outlineKey); known && hasLiterals {
		return nil
	}
	query, err := syntax.Parse(ctx, conn, sql)
	if err != nil {
		return err
	}
	if err := e.functions.Vet(query); err != nil {
		return err
	}
	if syntax.Has(query, func(n syntax.Node) bool {
		path := n.Child("qualified_name").Names("path")
		return n.Type() == "BASE_TABLE" && (len(path) != 1 || !slices.Contains(tables, path[0]))
	}) {
		return syntax.Refuse("a table that the order does not define")
	}
	if hasLiterals && outline.LacksOnlyValues(ctx, conn, query) {
		key = outlineKey
	}
	e.vetted.Add(key, struct{}{})
	return nil
}

func vettedKey(kind, text string, tables []string) [sha256.Size]byte {
	all, _ := json.Marshal(append([]string{kind, text}, tables...)) // Strings cannot fail.
	return sha256.Sum256(all)
}
