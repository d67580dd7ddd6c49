package check

import (
	"slices"

	"github.com/tidemark/tidemark/test/sim/model"
)

// leases finds the replicas that were unloaded between a version and the end of its lease, even before that was granted.
func (j *judge) leases() {
	for _, l := range j.Leases {
		for _, u := range j.Unloads {
			if u.Epoch <= l.Version && l.Version <= u.Head && u.At.Before(l.Until) && slices.Contains(l.Online[u.ID], u.Server) {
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
