package balance

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/cli"
	"github.com/tidemark/tidemark/placement"
)

// Status is what a planner has left to do.
type Status struct {
	// Pending counts the segments that will get to their target with time.
	Pending int `json:"pending"`
	// Down names the servers that are being waited for, before their replicas are replaced.
	Down []string `json:"down,omitempty"`
	// Young counts the segments that are past their retention period, but have yet to be listed for as long.
	Young int `json:"young,omitempty"`
	// Problems says what will not be done unless something changes.
	Problems []string `json:"problems,omitempty"`
}

// Busy reports whether more will happen without anyone's help.
func (s Status) Busy() bool { return s.Pending > 0 || len(s.Down) > 0 }

var problems = map[reason]string{
	notWhole:      "old replicas stay, because a new server does not have the whole partition online",
	tooFewServers: "too few servers are up to hold the table's replicas, in the zone or tier that it requires if any",
	tierLacksRoom: "they stay outside the tier that age_tiers gives them, because too few of its servers are up, have free disk and load what they are given",
	lastInZone:    "a server that is leaving keeps them, because routers in its zone may read no other",
	keptOutside:   "a replica stays outside the required zone or tier, because one inside is switched off",
	cannotLoad:    "servers do not load them; see `tidemark where`",
	unconfirmed:   "surplus replicas stay, because the others are external or switched off",
	refused:       "the store refuses the change",
}

// Status sums the worklist up. It is meant for after [Planner.Next].
func (p *Planner) Status() (status Status) {
	f := &p.fleet
	for _, id := range f.absent {
		if f.servers[id].managed > 0 {
			status.Down = append(status.Down, f.servers[id].name)
		}
	}

	status.Pending = p.worklist.waiting + len(p.issued)
	stuck := map[reason]int{}
	for c, refs := range p.worklist.parked {
		if c.reason == awaitsReturn && len(refs) > 0 && !slices.Contains(status.Down, f.servers[c.server].name) {
			status.Down = append(status.Down, f.servers[c.server].name)
		}
		switch {
		case f.outage && (c.reason == awaitsServer || c.reason == awaitsReturn):
		case (c.reason == awaitsRoom || c.reason == awaitsTurn) && f.servers[c.server].suspect:
			stuck[cannotLoad] += len(refs)
		case c.reason == notWhole && p.filling(c.shard), problems[c.reason] == "":
			status.Pending += len(refs)
		default:
			stuck[c.reason] += len(refs)
		}
	}
	if f.outage {
		// No wait of the balancer's ends it.
		status.Down = nil
		status.Problems = append(status.Problems, f.describeOutage())
	}
	for r, n := range stuck {
		text := cli.Count(n, "segment") + ": " + problems[r]
		if r == refused {
			text += ": " + p.worklist.lastRefusal
		}
		status.Problems = append(status.Problems, text)
	}
	for i := range f.servers {
		if f.servers[i].lowDisk && !f.Once { // A single run can meet its targets without it.
			status.Problems = append(status.Problems, fmt.Sprintf("server %q is low on disk, and is passed over; make room, or drain it", f.servers[i].name))
		}
		if f.servers[i].suspect {
			status.Problems = append(status.Problems, fmt.Sprintf("server %q does not load what it is given, and is passed over; see its log", f.servers[i].name))
		}
		// A single run is asked only for targets, and these replicas have none.
		if s := &f.servers[i]; s.role == draining && s.listed.count > s.managed && !f.Once {
			status.Problems = append(status.Problems, fmt.Sprintf("server %q is draining, but keeps its part of tables that have no `replicas` setting; set it, or move those yourself", s.name))
		}
	}
	for name, t := range p.tables {
		status.Young += t.expiry.young
		if t.expiry.held != "" {
			status.Problems = append(status.Problems, fmt.Sprintf("table %q: %s", name, t.expiry.held))
		}
	}
	slices.Sort(status.Problems)
	return status
}

// Copies describes the extra replicas, for operators.
func (p *Planner) Copies() client.BalancerStatus {
	budget := p.budget()
	status := client.BalancerStatus{Extra: p.extra.count, Budget: budget.count, ExtraBytes: p.extra.bytes, BudgetBytes: budget.bytes}
	for i := range p.fleet.servers {
		status.Loading += p.fleet.servers[i].loading
	}
	hottestFirst := func(a, b copying) int { return cmp.Compare(b.partition.heat, a.partition.heat) }
	for _, c := range slices.SortedStableFunc(slices.Values(p.copying), hottestFirst) {
		line := client.Copying{Table: c.partition.table.now.Name(), Segments: c.size.count, From: p.fleet.servers[c.relieves].name, To: p.fleet.servers[c.server].name}
		if c.partition.number != placement.NoPartition {
			line.Partition = &c.partition.number
		}
		status.Copying = append(status.Copying, line)
	}
	status.Relieved = p.relieved()
	return status
}

// relievedBytes keeps a status well within what the store takes.
const relievedBytes = 128 << 10

// relieved names the partitions whose extra replicas writers' segments should inherit, the hottest if there are too many.
func (p *Planner) relieved() map[string][]int32 {
	all := slices.DeleteFunc(slices.Clone(p.warm), func(pt *partition) bool { return !pt.relieved })
	slices.SortStableFunc(all, func(a, b *partition) int { return cmp.Compare(b.heat, a.heat) })
	tables, size := map[string][]int32{}, 0
	for _, pt := range all {
		name := pt.table.now.Name()
		if tables[name] == nil {
			size += len(`"":[],`) + len(name)*len(`\u0000`) // As JSON may have it.
		}
		if size += len("2147483647,"); size > relievedBytes {
			break
		}
		tables[name] = append(tables[name], pt.number)
	}
	return tables
}

// filling reports whether a shard may yet become whole on its target.
func (p *Planner) filling(sh *shard) bool {
	return p.worklist.waiting+len(p.issued) > 0 || slices.ContainsFunc(sh.target, func(id serverID) bool {
		s := &p.fleet.servers[id]
		return s.loading > 0 && !s.suspect && (s.role != absent || !p.fleet.outage)
	})
}
