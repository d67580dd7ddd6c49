package main

import (
	"fmt"
	"iter"
	"maps"
	"slices"

	"github.com/tidemark/tidemark/dataserver"
)

// DuckDB takes a name for a column if there is one, and otherwise for an alias in the same SELECT. So in
// SELECT price AS cost FROM t WHERE cost > 1, a server whose segments lack "cost" would filter by another column than the rest.

// A node is an object in DuckDB's syntax tree.
type node = map[string]any

// checkAliases refuses a statement in which an alias is used where a column of its name would come first.
func checkAliases(statement any, parts []part) error {
	var columns []string
	for _, p := range parts {
		for _, c := range p.columns {
			columns = append(columns, foldCase(c.name))
		}
	}
	return checkScope(statement, columns, map[string][]string{})
}

// checkScope checks each SELECT in a tree. with has the names that each WITH clause in scope gives to its columns.
func checkScope(tree any, columns []string, with map[string][]string) error {
	n, _ := tree.(node)
	if clauses := listOf(field(n["cte_map"], "map")); len(clauses) > 0 {
		with = maps.Clone(with)
		for _, clause := range clauses {
			if err := checkScope(clause, columns, with); err != nil {
				return err
			}
			with[nameOf(field(clause, "key"))] = namesGiven(clause, with)
		}
	}
	if n["type"] == "SELECT_NODE" {
		inputs := namesGiven(n["from_table"], with)
		for _, name := range aliasesUsedAsColumns(n) {
			if !slices.Contains(columns, name) && !slices.Contains(inputs, name) {
				return dataserver.Reject(fmt.Sprintf("%q is an alias here, and may be a column in other servers' segments: repeat its expression, or use a subquery", name))
			}
		}
	}
	for key, child := range children(tree) {
		if key == "cte_map" {
			continue
		}
		if err := checkScope(child, columns, with); err != nil {
			return err
		}
	}
	return nil
}

// aliasesUsedAsColumns returns those of a SELECT's aliases that it uses where a column would come first.
func aliasesUsedAsColumns(n node) []string {
	var aliases, used, grouped []string
	for _, item := range listOf(n["select_list"]) {
		alias := nameOf(field(item, "alias"))
		aliases = append(aliases, alias)
		// DuckDB never takes a name for the alias of the expression that it is in.
		used = append(used, slices.DeleteFunc(references(item), func(name string) bool { return name == alias })...)
	}
	used = slices.Concat(used, references(n["where_clause"]), references(n["qualify"]))
	// To group by an alias alone makes the same groups as a column that is all null would.
	for _, term := range listOf(n["group_expressions"]) {
		if name := referenceOf(term); name != "" {
			grouped = append(grouped, name)
		} else {
			used = append(used, references(term)...)
		}
	}
	// In HAVING only a grouped column comes first, and in a whole term of ORDER BY none does.
	used = append(used, slices.DeleteFunc(references(n["having"]), func(name string) bool { return !slices.Contains(grouped, name) })...)
	for _, modifier := range listOf(n["modifiers"]) {
		terms := slices.Clone(listOf(field(modifier, "distinct_on_targets")))
		for _, order := range listOf(field(modifier, "orders")) {
			terms = append(terms, field(order, "expression"))
		}
		used = append(used, references(slices.DeleteFunc(terms, func(term any) bool { return referenceOf(term) != "" }))...)
	}
	return slices.DeleteFunc(used, func(name string) bool { return !slices.Contains(aliases, name) })
}

// namesGiven returns the names that a FROM or WITH clause gives to columns, at any depth.
func namesGiven(tree any, with map[string][]string) (names []string) {
	if n, ok := tree.(node); ok {
		for _, item := range listOf(n["select_list"]) {
			names = append(names, nameOf(field(item, "alias")))
		}
		for _, name := range slices.Concat(listOf(n["column_name_alias"]), listOf(n["aliases"])) {
			names = append(names, nameOf(name))
		}
		names = append(names, with[nameOf(n["table_name"])]...)
	}
	for _, child := range children(tree) {
		names = append(names, namesGiven(child, with)...)
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// references returns the unqualified names in a tree.
func references(tree any) (names []string) {
	if name := referenceOf(tree); name != "" {
		return []string{name}
	}
	for _, child := range children(tree) {
		names = append(names, references(child)...)
	}
	return names
}

// referenceOf returns the name that an expression consists of, or "".
func referenceOf(expression any) string {
	if path := listOf(field(expression, "column_names")); len(path) == 1 {
		return nameOf(path[0])
	}
	return ""
}

// children yields an object's values with their keys, or an array's with none.
func children(tree any) iter.Seq2[string, any] {
	if n, ok := tree.(node); ok {
		return maps.All(n)
	}
	return func(yield func(string, any) bool) {
		for _, child := range listOf(tree) {
			if !yield("", child) {
				return
			}
		}
	}
}

func field(tree any, key string) any {
	n, _ := tree.(node)
	return n[key]
}

func listOf(tree any) []any {
	list, _ := tree.([]any)
	return list
}

func nameOf(tree any) string {
	name, _ := tree.(string)
	return foldCase(name)
}
