package copies

import (
	"cmp"
	"maps"
	"net/url"
	"reflect"
	"slices"
	"strings"

	"github.com/tidemark/tidemark/placement"
)

// entrustedLabel, before a table's name, has the [Names] of its segments that registered servers once had, and that external
// servers were left. A registered server keeps its copy, unlisted, until [Fleet.AllowsUnload]. It is a fact about the
// table, but must outlast its drop, which can be reverted. So any server carries it, and the table's is that of them all.
const entrustedLabel = "entrusted:"

// maxSpans bounds a label, which every router holds.
const maxSpans = 16

// Names is a set of segments' names that never loses one, and keeps small by gaining others.
// Its spans are in order and apart. Names that begin alike are joined first, so a table
// that drops its oldest segments one by one never covers the rest.
type Names []span

// span is the names from one to another, both included.
type span struct{ from, to string }

// everyName covers all names, since they are UTF-8.
var everyName = span{"", "\xff"}

// NamesOf returns a set with these names.
func NamesOf(names ...string) Names {
	spans := make(Names, len(names))
	for i, name := range names {
		spans[i] = span{name, name}
	}
	return spans.With(nil)
}

// Has reports whether name is in the set.
func (n Names) Has(name string) bool {
	return slices.ContainsFunc(n, func(s span) bool { return s.from <= name && name <= s.to })
}

// Covers reports whether it has all of another's names.
func (n Names) Covers(other Names) bool { return slices.Equal(n.With(other), n) }

// With returns a set with the names of both.
func (n Names) With(other Names) Names {
	all := slices.Concat(n, other)
	slices.SortFunc(all, func(a, b span) int { return cmp.Compare(a.from, b.from) })
	var apart Names
	for _, s := range all {
		if last := len(apart) - 1; last >= 0 && s.from <= apart[last].to {
			apart[last].to = max(apart[last].to, s.to)
		} else {
			apart = append(apart, s)
		}
	}
	return apart.bounded()
}

// bounded keeps only the widest gaps between spans.
func (n Names) bounded() Names {
	if len(n) <= maxSpans {
		return n
	}
	type gap struct{ before, alike int }
	gaps := make([]gap, len(n)-1)
	for i := range gaps {
		gaps[i] = gap{i + 1, commonPrefix(n[i].to, n[i+1].from)}
	}
	slices.SortStableFunc(gaps, func(a, b gap) int { return cmp.Compare(a.alike, b.alike) })
	gaps = gaps[:maxSpans-1]
	slices.SortFunc(gaps, func(a, b gap) int { return cmp.Compare(a.before, b.before) })

	var joined Names
	first := 0
	for _, g := range append(gaps, gap{before: len(n)}) {
		joined = append(joined, span{n[first].from, n[g.before-1].to})
		first = g.before
	}
	return joined
}

func commonPrefix(a, b string) (n int) {
	for n < min(len(a), len(b)) && a[n] == b[n] {
		n++
	}
	return n
}

func (n Names) label() string {
	words := make([]string, len(n))
	for i, s := range n {
		words[i] = url.QueryEscape(s.from) + ":" + url.QueryEscape(s.to)
	}
	return strings.Join(words, " ")
}

// parseNames takes what it cannot read for every name.
func parseNames(label string) (n Names) {
	for word := range strings.FieldsSeq(label) {
		first, last, found := strings.Cut(word, ":")
		from, badFrom := url.QueryUnescape(first)
		to, badTo := url.QueryUnescape(last)
		if !found || badFrom != nil || badTo != nil {
			return Names{everyName}
		}
		n = append(n, span{from, to})
	}
	return n
}

// Entrust returns a server that carries the fact that these segments of a table, too, are entrusted to external servers.
func Entrust(server placement.Server, table string, names Names) placement.Server {
	key := entrustedLabel + table
	return labelled(server, key, parseNames(server.Attrs[key]).With(names).label())
}

// OnlyEntrusted reports whether two records of a server differ in the names that it carries, and in nothing else.
func OnlyEntrusted(was, is placement.Server) bool {
	bare := func(s placement.Server) placement.Server {
		attrs := placement.Attrs{}
		maps.Copy(attrs, s.Attrs)
		maps.DeleteFunc(attrs, func(key, _ string) bool { return strings.HasPrefix(key, entrustedLabel) })
		s.Attrs = attrs
		return s
	}
	return !maps.Equal(was.Attrs, is.Attrs) && reflect.DeepEqual(bare(was), bare(is))
}

// Entrusted is the segments that are entrusted to external servers, by table.
type Entrusted map[string]Names

// Add takes in the labels that a server carries.
func (e Entrusted) Add(server placement.Server) {
	for key, label := range server.Attrs {
		if table, ok := strings.CutPrefix(key, entrustedLabel); ok {
			e[table] = e[table].With(parseNames(label))
		}
	}
}
