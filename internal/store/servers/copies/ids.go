package copies

import (
	"cmp"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/tidemark/tidemark/placement"
)

// Unlisted names a label that has the [IDs] of some segments of which a server keeps a copy
// that is not listed on it. It speaks for the server when that is silent, or its volume is away.
type Unlisted string

const (
	// UnlistedGrowing is for growing segments, of which this copy may be the furthest.
	UnlistedGrowing Unlisted = "keeps:growing"
	// UnlistedLast is for segments that were left to external servers, whose word did not allow the unload.
	UnlistedLast Unlisted = "keeps:last"
)

// Of returns the ids in a server's record. A label that cannot be read rules out none.
func (u Unlisted) Of(server placement.Server) (ids IDs) {
	for item := range strings.FieldsSeq(server.Attrs[string(u)]) {
		first, last, isRange := strings.Cut(item, "-")
		if !isRange {
			last = first
		}
		from, errFrom := strconv.ParseUint(first, 10, 64)
		to, errTo := strconv.ParseUint(last, 10, 64)
		if errFrom != nil || errTo != nil {
			return IDs{{0, math.MaxUint64}}
		}
		ids = append(ids, span{from, to})
	}
	return ids
}

// Set returns a server's record once it has these ids.
func (u Unlisted) Set(server placement.Server, ids IDs) placement.Server {
	var items []string
	for _, s := range ids {
		item := strconv.FormatUint(s.from, 10)
		if s.to != s.from {
			item += "-" + strconv.FormatUint(s.to, 10)
		}
		items = append(items, item)
	}
	return labelled(server, string(u), strings.Join(items, " "))
}

// maxSpans bounds a label, since a server's whole record is logged whenever it changes.
const maxSpans = 64

// IDs is a set of segment ids, in order. One that grows too long becomes the range from its
// lowest id to its highest, so it may have more than it was given, but never less.
type IDs []span

// span includes both ends.
type span struct{ from, to placement.SegmentID }

// Has reports whether id is in the set.
func (ids IDs) Has(id placement.SegmentID) bool { return ids.covers(span{id, id}) }

func (ids IDs) covers(s span) bool {
	return slices.ContainsFunc(ids, func(own span) bool { return own.from <= s.from && s.to <= own.to })
}

// With returns the set with one more id. Like the other methods, it leaves ids alone.
func (ids IDs) With(id placement.SegmentID) IDs { return ids.Union(IDs{{id, id}}) }

// Union returns the ids that are in either set.
func (ids IDs) Union(more IDs) IDs {
	if more = more.Besides(ids); len(more) == 0 {
		return ids
	}
	all := slices.Concat(ids.Besides(more), more)
	slices.SortFunc(all, func(a, b span) int { return cmp.Compare(a.from, b.from) })
	if len(all) > maxSpans {
		return IDs{{all[0].from, all[len(all)-1].to}} // None lies within another, so the last reaches furthest.
	}
	return all
}

// Besides returns the set without what other has. A range goes only if other has it whole.
func (ids IDs) Besides(other IDs) IDs { return slices.DeleteFunc(slices.Clone(ids), other.covers) }

// Without returns the set without one id, unless that is part of a range.
func (ids IDs) Without(id placement.SegmentID) IDs { return ids.Besides(IDs{{id, id}}) }
