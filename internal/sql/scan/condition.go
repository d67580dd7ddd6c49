package scan

import (
	"cmp"
	"slices"
)

// Op is a kind of [Test].
type Op string

// A row whose value is NULL passes no test of its column but IsNull.
const (
	All    Op = ""     // of Tests, which every row passes if there are none
	Any    Op = "any"  // of Tests
	IsNull Op = "null" // or with Not, has a value
	In     Op = "in"   // one of Ranges, or for text one of Texts
	Before Op = "before"
	Like   Op = "like" // a pattern whose only special characters are % and _
	ILike  Op = "ilike"
)

// Test is a condition on a row. Only a test of one column can be negated, so none is ever "unknown".
type Test struct {
	Op     Op      `json:"op,omitempty"`
	Tests  []Test  `json:"tests,omitempty"`
	Column int     `json:"column,omitempty"`
	Not    bool    `json:"not,omitempty"`
	Ranges []Range `json:"ranges,omitempty"`
	// Texts has just one for Before, Like and ILike.
	Texts []string `json:"texts,omitempty"`
}

// Range is the ordinals from its first to its last. It is empty if they are the wrong way round.
type Range [2]uint64

// And returns a test that both pass.
func (t Test) And(other Test) Test { return Test{Op: All, Tests: []Test{other, t}} }

func (t *Test) columns(read []int) []int {
	if t.Op != All && t.Op != Any {
		return append(read, t.Column)
	}
	for i := range t.Tests {
		read = t.Tests[i].columns(read)
	}
	return read
}

func (t *Test) suits(types []Type, depth int) bool {
	switch class := classAt(types, t.Column); t.Op {
	case All, Any:
		return !t.Not && depth < mostDepth && !slices.ContainsFunc(t.Tests, func(t Test) bool { return !t.suits(types, depth+1) })
	case IsNull:
		return class != Unknown
	case In:
		return class == Text && t.Ranges == nil || class != Unknown && class != Text && t.Texts == nil
	case Before, Like, ILike:
		return class == Text && len(t.Texts) == 1
	}
	return false
}

// passing returns the codes of those values of a column that pass a test of it, in order, and with no two ranges touching.
func (t *Test) passing(c *Column) (codes []Range) {
	switch t.Op {
	case IsNull:
	case Before:
		at, _ := slices.BinarySearch(c.texts, t.Texts[0])
		codes = []Range{{1, uint64(at)}}
	default:
		for _, text := range t.Texts {
			if at, found := slices.BinarySearch(c.texts, text); found {
				codes = append(codes, Range{uint64(at) + 1, uint64(at) + 1})
			}
		}
		for _, r := range t.Ranges {
			if first, last := max(r[0], c.ordinal(1)), min(r[1], c.ordinal(c.most)); first <= last && c.most > 0 {
				codes = append(codes, Range{(first-c.base-1)/c.step + 1, (last - c.base) / c.step})
			}
		}
	}
	return t.orOthers(codes, c)
}

// orOthers takes the codes that would pass but for Not.
func (t *Test) orOthers(codes []Range, c *Column) []Range {
	if codes = joined(codes); t.Not {
		return others(codes, c.most)
	}
	return codes
}

// joined sorts ranges, drops the empty ones, and joins those that touch.
func joined(ranges []Range) []Range {
	slices.SortFunc(ranges, func(a, b Range) int { return cmp.Compare(a[0], b[0]) })
	kept := ranges[:0]
	for _, r := range ranges {
		switch last := len(kept) - 1; {
		case r[0] > r[1]:
		case last >= 0 && r[0]-1 <= kept[last][1]:
			kept[last][1] = max(kept[last][1], r[1])
		default:
			kept = append(kept, r)
		}
	}
	return kept
}

// others returns the codes from 1 to most that are in none of some joined ranges.
func others(ranges []Range, most uint64) (rest []Range) {
	next := uint64(1)
	for _, r := range ranges {
		rest = append(rest, Range{next, r[0] - 1})
		next = r[1] + 1
	}
	return joined(append(rest, Range{next, most}))
}
