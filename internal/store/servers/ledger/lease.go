package ledger

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/placement"
)

const leasesKey = Prefix + "leases"

// Lease keeps the sealed copies that were unlisted after a version. So it serves the later versions too.
type Lease struct {
	client.LeaseScope
	// Granted is the version that recorded it. The log has no end for it, since each sequencer times it afresh.
	Granted placement.Version `json:"granted"`
}

// Leases are in the order in which they were granted, and so end.
type Leases []Lease

// LeasesOf returns those that a snapshot records.
func LeasesOf(s *placement.Snapshot) Leases { return decode[Leases](s.Fact(leasesKey)) }

// Fact returns what records them.
func (ls Leases) Fact() placement.Fact {
	if len(ls) == 0 {
		return placement.Fact{Key: leasesKey}
	}
	return placement.Fact{Key: leasesKey, Value: encode(ls)}
}

// With adds a new lease, in place of those that it serves as well.
func (ls Leases) With(next Lease) Leases {
	return append(slices.DeleteFunc(slices.Clone(ls), next.includes), next)
}

// includes reports whether l keeps all that another does. It may err toward false.
func (l Lease) includes(other Lease) bool {
	if !other.All {
		return l.Serves(max(other.Version, other.Floors[other.Table]), other.Table) && l.Version <= other.Version
	}
	for table, floor := range l.Floors {
		if floor > max(other.Version, other.Floors[table]) {
			return false
		}
	}
	return l.All && l.Version <= other.Version
}

// Include reports whether they keep all that others do. It may err toward false.
func (ls Leases) Include(others Leases) bool {
	return !slices.ContainsFunc(others, func(other Lease) bool {
		return !slices.ContainsFunc(ls, func(l Lease) bool { return l.includes(other) })
	})
}

// Serve reports whether a table is kept as a version has it.
func (ls Leases) Serve(version placement.Version, table string) bool {
	return slices.ContainsFunc(ls, func(l Lease) bool { return l.Serves(version, table) })
}

// Oldest returns the first version of which anything is kept. There must be a lease.
func (ls Leases) Oldest() placement.Version {
	return slices.MinFunc(ls, func(a, b Lease) int { return cmp.Compare(a.Version, b.Version) }).Version
}

// Floored returns them without what they keep of a table's versions before one.
func (ls Leases) Floored(table string, floor placement.Version) Leases {
	ls = slices.Clone(ls)
	for i, l := range ls {
		if l.Serves(floor-1, table) {
			ls[i].Floors = map[string]placement.Version{}
			maps.Copy(ls[i].Floors, l.Floors)
			ls[i].Floors[table] = floor
		}
	}
	return ls
}

// keep reports whether a leased version may list an entry's copies. No query on a named version reads a growing one.
func (ls Leases) keep(e *Entry) bool { return !e.Growing && ls.Serve(e.Version-1, e.Table) }

// LeasedUpTo returns the last version that may list a server's copy, or 0 if none of leases keeps it.
func (s *Scales) LeasedUpTo(leases Leases, server placement.ServerID, ref Ref) (last placement.Version) {
	for e := range s.covering(ref, 0) {
		if e.Has(server) && leases.keep(e) {
			last = max(last, e.Version-1)
		}
	}
	return last
}
