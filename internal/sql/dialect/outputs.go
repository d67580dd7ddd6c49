package dialect

// This file finds the selected item that a key of GROUP BY, ORDER BY or DISTINCT ON names. Only a key that is a bare name can name one.

import (
	"slices"
	"strconv"
	"strings"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/syntax"
)

// output is a column of a query's result, before the query is rewritten.
type output struct {
	name string
	// item is as it was written, or stands for part of a *. A set operation has none.
	item syntax.Node
	// place is counted from 1. It is 0 after a * whose columns are not known.
	place int
	// meant is set if it is just a column.
	meant meaning
}

// is reports whether it is just a column of some scope.
func (o *output) is(c column, at *scope) bool {
	return o.meant.at == at && o.meant.column != nil && len(o.meant.rest) == 1 && o.meant.column.name == c.name && o.meant.column.isBeside(c)
}

type outputs struct {
	all    []*output
	byName map[string][]*output
}

// named returns those that have a name in any case.
func (all *outputs) named(name string) []*output { return all.byName[duck.Fold(name)] }

func (all *outputs) add(o *output, placed bool) {
	if all.byName == nil {
		all.byName = map[string][]*output{}
	}
	if all.all = append(all.all, o); placed {
		o.place = len(all.all)
	}
	all.byName[duck.Fold(o.name)] = append(all.byName[duck.Fold(o.name)], o)
}

// find returns nil if none has the name. PostgreSQL rejects one that different items have. As in DuckDB, the last alias then comes first, and then a column.
func (all *outputs) find(name string, same matcher) (found *output) {
	for _, o := range all.named(name) {
		switch {
		case !same(o.name, name):
		case found == nil, o.item.Text("alias") != "", o.meant.column != nil && found.meant.column == nil && found.item.Text("alias") == "":
			found = o
		}
	}
	return found
}

// listOutputs notes those of a SELECT in its scope.
func (r *rewriter) listOutputs(query syntax.Node, s *scope) {
	placed := true
	for _, item := range query.Children("select_list") {
		if !expands(item) {
			o := &output{name: itemName(item), item: item}
			if item.Class() == "COLUMN_REF" {
				o.meant, _ = s.meaningOf(item)
			}
			s.outputs.add(o, placed)
			continue
		}
		all := s.star(item)
		if placed = placed && !all.open; !r.hasRoomFor(len(all.columns), len(s.outputs.all)) {
			return
		}
		for i, c := range all.columns {
			s.outputs.add(&output{name: c.name, item: s.starred(c), meant: meaning{at: s, column: &all.columns[i], rest: []string{c.name}}}, placed)
		}
	}
}

func bareName(key syntax.Node) (name string, ok bool) {
	if path := spelling(key, "column_names"); len(path) == 1 {
		return path[0], true
	}
	return "", false
}

// sortedOutput returns the one that a key of ORDER BY or DISTINCT ON names, or nil. An item comes before a column.
func (s *scope) sortedOutput(key syntax.Node) *output {
	name, ok := bareName(key)
	if o := s.outputs.find(name, exactly); !ok || o != nil {
		return o
	}
	if m, _ := s.strictly([]string{name}); m.column != nil {
		return nil
	}
	return s.outputs.find(name, inAnyCase)
}

// groupedOutput is that for GROUP BY, where the query's own columns come first, and then items, and then an outer query's columns.
func (s *scope) groupedOutput(key syntax.Node) *output {
	name, ok := bareName(key)
	if !ok || s.all.index(name, exactly) >= 0 || s.all.open || s.outputs.find(name, exactly) == nil && s.all.index(name, inAnyCase) >= 0 {
		return nil
	}
	return s.sortedOutput(key)
}

// keyFor returns what DuckDB can take only for some output. That is the key itself if the output is nil, or nothing else has its name.
func (s *scope) keyFor(o *output, key syntax.Node) syntax.Node {
	if o == nil {
		return key
	}
	m, found := s.loosely([]string{o.name})
	isAlone := !found && o.item.Class() != "COLUMN_REF" || m.column != nil && o.is(*m.column, m.at) && !m.isAmbiguous && !s.couldMistake(*m.column, m.at)
	switch {
	case o.item != nil && isAlone && len(s.outputs.named(o.name)) == 1:
		return key
	case o.place > 0:
		return syntax.Integer(int64(o.place))
	case o.item.Class() == "CONSTANT": // It could pass for a place.
		return key
	}
	return o.item.As("")
}

// withPlaces returns a query whose keys can name no other item in DuckDB than they do in PostgreSQL.
func (s *scope) withPlaces(query syntax.Node) syntax.Node {
	place := func(field string, named func(syntax.Node) *output) {
		var mend func(syntax.Node) syntax.Node
		mend = func(n syntax.Node) syntax.Node {
			switch {
			case n.Class() != "":
				return s.keyFor(named(n), n)
			case n.Type() == "LIMIT_MODIFIER":
				return n
			}
			return n.Map(mend)
		}
		if query.Len(field) > 0 {
			query = query.With(syntax.Node{field: query[field]}.Map(mend))
		}
	}
	place("group_expressions", s.groupedOutput)
	place("modifiers", s.sortedOutput)
	return query
}

// copiedKey begins the alias under which DuckDB's parser selects each key of ARRAY(SELECT … ORDER BY …).
const copiedKey = "__array_internal_idx_"

// withCopiedKeys puts the query's own item in place of each such copy that names it. Among the items, that name would be a column's.
func (s *scope) withCopiedKeys(query syntax.Node) syntax.Node {
	items := query.Children("select_list")
	for i, item := range items {
		if alias := item.Text("alias"); strings.HasPrefix(alias, copiedKey) {
			if o := s.sortedOutput(item); o != nil {
				items[i] = o.item.As(alias)
			}
		}
	}
	return query.With(syntax.Node{"select_list": syntax.List(items...)})
}

// groupsOf returns a query's groups, and the items that they name.
func (s *scope) groupsOf(query syntax.Node) (groups []syntax.Node) {
	for _, group := range query.Children("group_expressions") {
		groups = append(groups, group)
		digits, _ := group.Literal("INTEGER")
		if place, err := strconv.Atoi(digits); err == nil && group.Class() == "CONSTANT" && place >= 1 && place <= len(s.outputs.all) {
			groups = append(groups, s.outputs.all[place-1].item)
		} else if o := s.groupedOutput(group); o != nil {
			groups = append(groups, o.item)
		}
	}
	return groups
}

// outsideOf returns a test for a name that none of some groups has. Outside an aggregate, PostgreSQL rejects such a column.
func outsideOf(groups []syntax.Node) func(name string) bool {
	return func(name string) bool {
		return !syntax.Has(syntax.List(groups...), func(n syntax.Node) bool { return slices.Contains(n.Names("column_names"), name) })
	}
}
