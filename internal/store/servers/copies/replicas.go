package copies

import (
	"slices"

	"github.com/tidemark/tidemark/placement"
)

// Replicas are the servers that list a segment, as in a [placement.Segment].
type Replicas struct {
	Online, Offline, Disabled []placement.ServerID
}

// Of returns a segment's replicas.
func Of(s *placement.Segment) Replicas { return Replicas{s.Online, s.Offline, s.Disabled} }

// OfGroup returns the replicas of a group's segments. They last as long as the batch does.
func OfGroup(b *placement.Batch, g placement.Group) Replicas {
	return Replicas{b.Online(g), b.Offline(g), b.Disabled(nil, g)}
}

// Lists reports whether a server is among them, in any state.
func (r Replicas) Lists(id placement.ServerID) bool {
	return slices.Contains(r.Online, id) || slices.Contains(r.Offline, id)
}

// Loaded returns, ascending, those that will be online once every server has loaded what it awaits.
func (r Replicas) Loaded() []placement.ServerID {
	if len(r.Offline) == len(r.Disabled) {
		return r.Online
	}
	listed := slices.Sorted(slices.Values(slices.Concat(r.Online, r.Offline)))
	return slices.DeleteFunc(listed, func(id placement.ServerID) bool { return slices.Contains(r.Disabled, id) })
}

// On returns the one server's part of them.
func (r Replicas) On(id placement.ServerID) Replicas {
	only := func(ids []placement.ServerID) []placement.ServerID {
		if i := slices.Index(ids, id); i >= 0 {
			return ids[i : i+1]
		}
		return nil
	}
	return Replicas{only(r.Online), only(r.Offline), only(r.Disabled)}
}

// With returns the replicas of several segments as one. What stands in for that stands in for each.
// It changes neither.
func (r Replicas) With(other Replicas) Replicas {
	union := func(ids, more []placement.ServerID) []placement.ServerID {
		for _, id := range more {
			if at, found := slices.BinarySearch(ids, id); !found {
				ids = slices.Insert(slices.Clip(ids), at, id)
			}
		}
		return ids
	}
	return Replicas{union(r.Online, other.Online), union(r.Offline, other.Offline), union(r.Disabled, other.Disabled)}
}
