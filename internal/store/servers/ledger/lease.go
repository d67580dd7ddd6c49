package ledger

import (
	"slices"

	"github.com/tidemark/tidemark/placement"
)

const leasesKey = Prefix + "leases"

// Lease keeps every sealed copy that was unlisted after a version. So it serves the later versions too.
type Lease struct {
	Version placement.Version `json:"version"`
	// Granted is the version that recorded it. The log has no end for it, since each sequencer times it afresh.
	Granted placement.Version `json:"granted"`
}

// Leases rise in both fields, so the first keeps the most and ends soonest.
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
	return append(slices.DeleteFunc(slices.Clone(ls), func(l Lease) bool { return l.Version >= next.Version }), next)
}

// Serving returns the lease that keeps a version for longest, if any keeps it.
func (ls Leases) Serving(version placement.Version) (_ Lease, found bool) {
	for _, l := range slices.Backward(ls) {
		if l.Version <= version {
			return l, true
		}
	}
	return Lease{}, false
}

// keep reports whether a leased version may list an entry's copies. No query on a named version reads a growing one.
func (ls Leases) keep(e *Entry) bool { return len(ls) > 0 && e.Version > ls[0].Version && !e.Growing }

// LeasedUpTo returns the last version that may list a server's copy, or 0 if none of leases keeps it.
func (s *Scales) LeasedUpTo(leases Leases, server placement.ServerID, ref Ref) (last placement.Version) {
	for e := range s.covering(ref, 0) {
		if e.Has(server) && leases.keep(e) {
			last = max(last, e.Version-1)
		}
	}
	return last
}
