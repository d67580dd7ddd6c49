package main

import (
	"cmp"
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
	for _, clause := range listOf(field(n["cte_map"], "map")) {
		if err := checkScope(clause, columns, with); err != nil {
			return err
		}
		with = define(with, clause)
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

// define returns the WITH clauses that are in scope after one more.
func define(with map[string][]string, clause any) map[string][]string {
	value := field(clause, "value")
	names := namesOf(field(value, "aliases"))
	if len(names) == 0 {
		names = namesSelected(field(value, "query_node"), with)
	}
	with = maps.Clone(with)
	with[nameOf(field(clause, "key"))] = names
	return with
}

// namesGiven returns names that a FROM clause surely has columns for, whatever the segments have.
// To leave one out can only get a statement refused.
func namesGiven(from any, with map[string][]string) []string {
	if names := namesOf(field(from, "column_name_alias")); len(names) > 0 {
		return names
	}
	switch field(from, "type") {
	case "BASE_TABLE":
		return with[nameOf(field(from, "table_name"))]
	case "SUBQUERY":
		return namesSelected(field(field(from, "subquery"), "node"), with)
	case "JOIN":
		left := namesGiven(field(from, "left"), with)
		if kind := field(from, "join_type"); kind == "SEMI" || kind == "ANTI" {
			return left
		}
		return unique(slices.Concat(left, namesGiven(field(from, "right"), with)))
	}
	return nil
}

// namesSelected is [namesGiven] for a query's result.
func namesSelected(query any, with map[string][]string) (names []string) {
	for _, clause := range listOf(field(field(query, "cte_map"), "map")) {
		with = define(with, clause)
	}
	switch field(query, "type") { // The first query of a UNION names its columns.
	case "SET_OPERATION_NODE":
		return namesSelected(listOf(field(query, "children"))[0], with)
	case "RECURSIVE_CTE_NODE":
		return namesSelected(field(query, "left"), with)
	}
	for _, item := range listOf(field(query, "select_list")) {
		switch function := nameOf(field(item, "function_name")); {
		case isPlainStar(item):
			names = append(names, namesGiven(field(query, "from_table"), with)...)
		case function == "unnest" || function == "unlist": // A struct's fields keep their own names.
		default:
			names = append(names, cmp.Or(nameOf(field(item, "alias")), referenceOf(item)))
		}
	}
	return unique(names)
}

// isPlainStar reports whether an expression is a * that passes on every column under its own name.
func isPlainStar(item any) bool {
	narrows := func(key string) bool { return len(listOf(field(item, key))) > 0 }
	return field(item, "class") == "STAR" && field(item, "columns") == false && nameOf(field(item, "relation_name")) == "" &&
		!slices.ContainsFunc([]string{"exclude_list", "qualified_exclude_list", "rename_list"}, narrows)
}

func unique(names []string) []string {
	slices.Sort(names)
	return slices.Compact(names)
}

// references returns each name in a tree that may be a column's: the first part of a, a.field or a.f().
func references(tree any) (names []string) {
	if path := namesOf(field(tree, "column_names")); len(path) > 0 {
		return path[:1]
	}
	// The parser takes what comes before a chained call for the function's schema.
	if receiver := cmp.Or(nameOf(field(tree, "catalog")), nameOf(field(tree, "schema"))); receiver != "" {
		names = append(names, receiver)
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

func namesOf(tree any) (names []string) {
	for _, name := range listOf(tree) {
		names = append(names, nameOf(name))
	}
	return names
}
