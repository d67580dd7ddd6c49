package catalog

// This file reads the literals that PostgreSQL's drivers write into a statement, as those drivers mean them.

import (
	"regexp"
	"strings"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/syntax"
)

// HexBytes matches PostgreSQL's text of a bytea.
var HexBytes = regexp.MustCompile(`^\\x([[:xdigit:]]{2})*$`)

// withEscape names the function for each of LIKE's operators that takes an escape character.
var withEscape = map[string]string{"~~": "like_escape", "!~~": "not_like_escape", "~~*": "ilike_escape", "!~~*": "not_ilike_escape"}

// Literals is for a query from a PostgreSQL connection. It keeps the values of '\xdeadbeef'::bytea and '1.2504'::numeric.
// In a query of the catalog alone, it also lets a backslash escape a character for LIKE.
func (c *Catalog) Literals(query syntax.Node) syntax.Node {
	isTable := func(n syntax.Node) bool { return n.Type() == "BASE_TABLE" }
	ofCatalog := syntax.Has(query, isTable) && !syntax.Has(query, func(n syntax.Node) bool {
		return isTable(n) && c.views[strings.TrimPrefix(strings.Join(n.Child("qualified_name").Names("path"), "."), "pg_catalog.")] == nil
	})
	var read func(syntax.Node) syntax.Node
	read = func(n syntax.Node) syntax.Node {
		n = n.Map(read)
		switch text, _ := n.Child("child").Literal("STRING"); {
		case duck.Fold(n.Child("type_expr").Text("type_name")) == "bytea" && HexBytes.MatchString(text):
			return syntax.Call("unhex", syntax.String(text[2:])).As(n.Text("alias"))
		case ofCatalog && withEscape[n.Function()] != "":
			return syntax.Call(withEscape[n.Function()], append(n.Arguments(), syntax.String(`\`))...).As(n.Text("alias"))
		}
		return syntax.ExactCast(n)
	}
	return read(query)
}
