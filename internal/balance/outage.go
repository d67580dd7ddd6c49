package balance

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tidemark/tidemark/internal/store/servers/copies"
)

// This file has the rules for an *outage*: more than MaxDown servers are down together. That is
// more likely a fault of the network or of a zone, and copying all they had would only add to it.
//
// So the planner places replicas as if those servers were up, and a step that needs one of them
// waits. The others are then at their busiest, so it goes on following the load.

const (
	// outageBudget multiplies the budget for extra replicas.
	outageBudget = 3
	// outageRoom is how much fuller a server may get for them, as a multiple of [Limits.Extra].
	outageRoom = 3
	// outageLingers is how long both last afterwards, while the copies are wound down.
	// A budget that shrank at once would be overfull, and have no room for new heat.
	outageLingers = time.Minute
	// leastRunning is how many running servers a removal must leave a segment, if its target is as many.
	leastRunning = 2
)

// extraShare is the most that extra replicas may add now.
func (f *fleet) extraShare() float64 {
	if f.strainedFor > 0 {
		return outageBudget * f.Extra
	}
	return f.Extra
}

// windingDown reports whether an outage has ended, and its larger budget has yet to.
func (f *fleet) windingDown() bool { return !f.outage && f.strainedFor > 0 }

// windDownPrice is the price of space meanwhile: what it is when the usual budget is short of room.
func (p *Planner) windDownPrice() float64 {
	return outageBudget * p.leastPrice() / ((1 - shortOfRoom) * (1 - shortOfRoom))
}

// windDown gives back copies that are worth far less than that, until the rest fit the usual budget.
func (p *Planner) windDown(settled []*partition, busy func() bool) {
	enough := func() bool { return busy() || outageBudget*p.shareOf(p.extra) <= shortOfRoom }
	for _, share := range []float64{keepShare / 100, keepShare / 10, keepShare} {
		p.releaseBelow(settled, share*p.windDownPrice(), enough)
	}
}

// mostFullness is the fullness at which a server gets no more extra replicas.
func (f *fleet) mostFullness() float64 {
	return 1.1 + f.Extra*float64(mostOwnShares+outageRoom*ifSo(f.strainedFor > 0))
}

// countsAsOpen reports whether replicas may belong on a server that does not have them yet.
func (f *fleet) countsAsOpen(s *server) bool {
	return s.role == open || f.outage && s.role == absent && !s.outsider
}

// judgeInOutage amends a verdict, which would make optional moves, and would keep every
// surplus replica of a segment that has one on a server that is down.
func (p *Planner) judgeInOutage(v verdict, t *table, sh *shard, l listing, surplus []serverID) verdict {
	leaving := func(id serverID) bool { return p.fleet.servers[id].role.leaving() }
	switch {
	case len(v.add) > 0 && p.urgencyOf(t, l) > short && !slices.ContainsFunc(l.all(), leaving):
		v = waitFor(awaitsServer)
	case v.wait.reason != awaitsServer && v.wait.reason != awaitsReturn:
		return v
	}
	if gone := p.dispensable(t, sh, l, surplus); len(gone) > 0 {
		return verdict{projection: projection{remove: gone}}
	}
	if sh != nil && t.strict && len(surplus) > 0 && !sh.whole() {
		return verdict{wait: cause{reason: notWhole, shard: sh}} // The loads of other segments may end this wait.
	}
	return v
}

// dispensable returns the surplus replicas that can go in an outage. The segment keeps its target
// of loaded replicas, with those that are down, and [leastRunning] that are not. What a server
// that is down has stays, since it may be the last in its zone. As for any removal, a copy that stays must be confirmed.
func (p *Planner) dispensable(t *table, sh *shard, l listing, surplus []serverID) (gone []serverID) {
	f, store := &p.fleet, copies.FleetOf(p.snapshot)
	if f.isLoading(l) {
		return nil
	}
	stays := func(id serverID) bool {
		s := &f.servers[id]
		return !s.role.leaving() && t.locality.allows(s.site) && t.inStageTier(s.site) && (sh == nil || !t.strict || sh.online[id] == sh.count)
	}
	runs := func(id serverID) bool { return stays(id) && f.servers[id].role == open }
	target := t.Replicas
	if t.Everywhere {
		target = leastRunning
	}
	trade := copies.Trade{Before: store, After: store, Settings: t.now.Settings()}
	was := copies.Replicas{Online: l.online, Offline: l.offline, Disabled: l.disabled}
	for _, id := range surplus {
		tried := append(slices.Clip(gone), id)
		left := copies.Replicas{Online: without(l.online, tried), Offline: without(l.offline, tried), Disabled: l.disabled}
		enough := count(left.Online, stays) >= target && count(left.Online, runs) >= min(target, leastRunning)
		safe := store.Confirms(copies.Replicas{Online: slices.DeleteFunc(slices.Clone(left.Online), func(id serverID) bool { return !runs(id) })}) && trade.Loss(was, left) == 0
		if enough && safe && f.servers[id].role != absent && !f.keeps(l, id) {
			gone = tried
		}
	}
	return gone
}

func (f *fleet) describeOutage() string {
	names := f.names(f.absent)
	return fmt.Sprintf("%d servers are down together (%s), so their replicas are not replaced; start or retire them, or raise --max-down",
		len(names), strings.Join(names[:min(10, len(names))], ", "))
}
