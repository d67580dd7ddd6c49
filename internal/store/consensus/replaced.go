package consensus

import (
	"context"
	"fmt"
	"slices"
)

// This file is for a member that has missed a replacement. It asks for the replaced
// member at the old address, where there is silence, or a machine that must not count.

// judge is [seats.compare] without the machines that the best log shows to have been replaced. It also returns those that count.
//
// Until a new machine's seat is committed, the old one's log is as good as any. After that the seat is on a quorum
// of the other members, so a comparison that would reach a verdict has it in its best logs. Those are the only ones
// that anybody in the comparison hears, so it is enough that they hold back.
func (s *seats) judge(size int, stopped []report) (counted []report, _ *verdict, why string) {
	v, why := s.compare(size, stopped)
	if v == nil || v.found {
		return stopped, v, why
	}
	// Equal logs have the same voters. None are given until one has been removed.
	best := filter(stopped, func(r report) bool { return slices.Contains(v.best, r.Log.ID) && r.Voters != nil })
	if len(best) == 0 {
		return stopped, v, why
	}
	var notes string
	for _, r := range stopped {
		if to, moved := movedTo(best[0].Voters, r); moved {
			notes += fmt.Sprintf("; %s counts only at %s, where `tidemark member` last put it", r.Name, to)
		} else {
			counted = append(counted, r)
		}
	}
	if v, why = s.compare(size, counted); v == nil {
		why += notes
	}
	return counted, v, why
}

// movedTo returns the address of r's seat, if r may be a machine that has lost that seat.
// An empty disk has no id, so then only its address can clear it.
func movedTo(voters []voter, r report) (peerURL string, moved bool) {
	i := slices.IndexFunc(voters, func(v voter) bool { return v.Name == r.Name })
	if i < 0 {
		return "", false
	}
	seat := voters[i]
	return seat.PeerURL, !seat.Original && r.Log.ID != seat.ID && r.At != seat.PeerURL && !r.newcomer
}

// findAtSeats asks for each member that would not count at its seat's address, which may be another
// name for the one at which it was asked. The same stay there shows that it is the same machine. It also finds the newcomers.
func (m *Member) findAtSeats(ctx context.Context, stopped []report) []report {
	known := filter(stopped, func(r report) bool { return r.Voters != nil })
	if len(known) == 0 {
		return stopped
	}
	self, best, stopped := m.report(), bestLog(known), slices.Clone(stopped)
	var former []string
	for _, r := range known {
		if r.Log.compare(best.Log) == 0 && r.Former != nil {
			former = r.Former
		}
	}
	for i, r := range stopped {
		switch to, moved := movedTo(best.Voters, r); {
		case !moved || r.Name == self.Name:
		case hasStay(m.surveyAt(ctx, map[string]string{r.Name: to}), r):
			stopped[i].At = to
		default:
			stopped[i].newcomer = m.isNewcomer(ctx, r, former)
		}
	}
	return stopped
}

// firstHand returns another member's comparison, with this member's own word on each report that it has seen too.
// A replaced machine may have the new address in its flags.
func firstHand(compared, all []report) []report {
	compared = slices.Clone(compared)
	for i, r := range compared {
		if j := slices.IndexFunc(all, func(own report) bool { return own.Stay == r.Stay }); j >= 0 {
			compared[i].At, compared[i].Voters, compared[i].Former = all[j].At, all[j].Voters, all[j].Former
			compared[i].Vouched = all[j].Vouched // The last release does not pass this on.
		}
	}
	return compared
}

// askElsewhere asks again for each member that is missing from a survey, wherever the others of the epoch place it.
// They may be the ones who are out of date, so an answer from there must not go into a comparison.
func (m *Member) askElsewhere(ctx context.Context, all []report, missing func(report) bool) []report {
	self, all := m.report(), slices.Clone(all)
	others := filter(all, func(r report) bool { return r.Epoch == self.Epoch })
	for i := range all {
		asked := []string{all[i].At}
		for _, other := range others {
			name, url := all[i].Name, other.Peers[all[i].Name]
			if name == self.Name || url == "" || slices.Contains(asked, url) || !missing(all[i]) {
				continue
			}
			asked = append(asked, url)
			for _, r := range m.surveyAt(ctx, map[string]string{name: url}) {
				if r.Name == name && !missing(r) {
					all[i] = r
				}
			}
		}
	}
	return all
}

// findLeader returns the report of a member that says that it leads the epoch.
func (m *Member) findLeader(ctx context.Context, epoch uint64, all []report) (_ report, found bool) {
	leads := func(r report) bool { return r.Epoch == epoch && r.leads() }
	if !slices.ContainsFunc(all, leads) {
		following := inState(all, epoch, running)
		all = m.askElsewhere(ctx, all, func(r report) bool {
			return !leads(r) && slices.ContainsFunc(following, func(f report) bool { return f.Leader == r.Name })
		})
	}
	if i := slices.IndexFunc(all, leads); i >= 0 {
		return all[i], true
	}
	return report{}, false
}
