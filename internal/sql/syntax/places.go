package syntax

// This file gives the uses of a parameter numbers of their own, so that one can be a time while another stays text.

import (
	"slices"
	"strconv"
	"sync"
)

// Place is where a statement uses a parameter.
type Place struct {
	// Written is the parameter's number, and Number the one that it has here after [Separate].
	Written, Number int
}

// Separate renumbers the uses of some parameters. Each first use keeps its number, and the others get copies at the end of values.
// Uses in equal expressions share one, since GROUP BY must still match them.
// It returns those with no cast to a time, in groups that can have only one type: a column of VALUES, the items of a list, or else one place.
func Separate(query Node, values []Node, chosen map[int]bool) (Node, []Node, [][]Place) {
	s := separator{values: slices.Clone(values), chosen: chosen, numbers: map[int]map[string]int{}}
	query = s.visit(query, nil)
	return query, s.values, s.groups
}

type separator struct {
	values  []Node
	chosen  map[int]bool
	numbers map[int]map[string]int // by the written number, and the key of the expression around it
	groups  [][]Place
}

// visit is given the key of the expression around n, or nil if there is none.
func (s *separator) visit(n Node, around func() string) Node {
	switch {
	case s.chosen[n.Parameter()]:
		return s.renumber(n, around)
	case n.Type() == "EXPRESSION_LIST":
		return s.visitValues(n)
	case n.IsQuery():
		around = nil
	case n.Class() != "":
		around = sync.OnceValue(func() string { return n.As("").Key() })
	}
	before := len(s.groups)
	separated := n.Map(func(child Node) Node { return s.visit(child, around) })
	switch {
	case len(s.groups) == before:
	case n.TimeCast() != "" && n.Child("child").Parameter() > 0:
		s.groups = s.groups[:before] // The cast gives this one its type.
	case isPlainList(n):
		s.groups = append(s.groups[:before], slices.Concat(s.groups[before:]...))
	}
	return separated
}

// isPlainList reports whether n is an array or an IN whose parameters are all whole items of it.
func isPlainList(n Node) bool {
	hidesParameter := func(item Node) bool {
		return item.Parameter() == 0 && Has(item, func(part Node) bool { return part.Parameter() > 0 })
	}
	isList := n.Function() == "list_value" || slices.Contains([]string{"COMPARE_IN", "COMPARE_NOT_IN", "ARRAY_CONSTRUCTOR"}, n.Type())
	return isList && !slices.ContainsFunc(append(n.Arguments(), n.Children("children")...), hidesParameter)
}

func (s *separator) renumber(n Node, around func() string) Node {
	place := Place{n.Parameter(), n.Parameter()}
	known := s.numbers[place.Written]
	key := strconv.Itoa(len(known))
	if around != nil {
		key = around()
	}
	if known[key] == 0 {
		if known == nil {
			known = map[string]int{}
			s.numbers[place.Written] = known
		} else {
			s.values = append(s.values, s.values[place.Written-1])
			place.Number = len(s.values)
		}
		known[key] = place.Number
		s.groups = append(s.groups, []Place{place})
	}
	return n.With(Node{"identifier": strconv.Itoa(known[key])})
}

func (s *separator) visitValues(list Node) Node {
	rows, _ := list["values"].([]any)
	columns := make([][]Place, len(items[Node](rows[0])))
	seen := 0
	values := Node{"values": rows}.Map(func(item Node) Node {
		column := &columns[seen%len(columns)]
		seen++
		separated := s.visit(item, nil)
		if last := len(s.groups) - 1; s.chosen[item.Parameter()] {
			*column = append(*column, s.groups[last]...)
			s.groups = s.groups[:last]
		}
		return separated
	})
	s.groups = append(s.groups, slices.DeleteFunc(columns, func(column []Place) bool { return column == nil })...)
	return list.With(values)
}
