package check

import (
	"slices"

	"github.com/tidemark/tidemark/test/sim/model"
)

// leases finds the replicas that were unloaded between a version and the end of its lease, even before that was granted.
func (j *judge) leases() {
	for _, l := range j.Leases {
		for _, u := range j.Unloads {
			if u.Epoch <= l.Version && l.Version <= u.Head && u.At.Before(l.Until) && j.keeps(l, u) {
				j.report(LeasedCopy, u.Data.Table, "%s unloaded %v at %s, and version %d was leased until %s", u.Server, u.Data, model.Clock(u.At), l.Version, model.Clock(l.Until))
			}
		}
	}
	for _, a := range j.Answers {
		if a.Named != 0 && (a.Version != a.Named || a.Progress.UnixMilli() > 0) {
			j.report(Unfixed, a.Table, "%s was asked for version %d at %s, and read version %d or a growing segment", a.Router, a.Named, model.Clock(a.Asked), a.Version)
		}
	}
}

// keeps reports whether a lease's version lists a copy. A retired server's copies are of no use to that
// version: if it returns, it is another server, which no query on the version is sent to.
func (j *judge) keeps(l model.Lease, u model.Unloaded) bool {
	return slices.ContainsFunc(l.Online[u.ID], func(server model.Registration) bool {
		lastSeen, retired := j.Retired[server]
		return server.Name == u.Server && (!retired || !lastSeen.Before(u.At))
	})
}
