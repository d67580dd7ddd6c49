package router

import (
	"errors"
	"fmt"
	"slices"

	"github.com/go-faster/jx"

	"github.com/tidemark/tidemark/internal/query/columns"
)

// readFormat reports whether a request's format is Arrow.
func readFormat(d *jx.Decoder) (arrow bool, err error) {
	name, err := text(d)
	if err == nil && name != "json" && name != "arrow" {
		err = fmt.Errorf("%.40q is not json or arrow", name)
	}
	return name == "arrow", err
}

var errFormat = errors.New(`"format":"arrow" needs a merge that the router does itself`)

// asArrow returns the pieces of an answer that has a table. All but its rows are in the schema's
// metadata, so that any Arrow library reads the body as it stands, and has the verdict before a row.
func (c *content) asArrow(verdict []byte) [][]byte {
	rest := slices.Concat(slices.Concat([][]byte{verdict}, c.spilt, [][]byte{c.fields.Buf, []byte("}")})...)
	return [][]byte{columns.AppendSchema(nil, c.table.Fields, columns.Key, rest), c.table.Rest}
}
