// Package standing says how many usable replicas a segment has, and how many it should have.
package standing

import (
	"iter"
	"slices"
	"strconv"
	"time"

	"github.com/tidemark/tidemark/internal/retention"
	"github.com/tidemark/tidemark/internal/store/servers/copies"
	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
)

// Table judges the segments of one table. It is not safe for concurrent use.
type Table struct {
	head     *placement.Snapshot
	replicas int // The setting, or zero.
	stages   plan.Stages
	date     time.Time
	required plan.Requirement
	askable  copies.Askable
	// zones has what each zone's routers may ask, if the table requires the local zone.
	zones    []copies.Askable
	disabled []placement.ServerID // Scratch.
}

// Of prepares to judge a table of head.
func Of(head *placement.Snapshot, table *placement.Table, routed Routed) Table {
	settings := table.Settings()
	replicas, _ := strconv.Atoi(settings[plan.SettingReplicas])
	required := plan.RequirementOf(settings)
	if settings[plan.SettingReplicas] == plan.AllReplicas {
		for s := range head.Servers() {
			if plan.Hosts(s, required) {
				replicas++
			}
		}
	}
	stages, _ := plan.ReadStages(settings) // With an error there are none.
	return Table{
		stages: stages, date: retention.Now(head, time.Now()),
		head: head, replicas: replicas, required: required,
		askable: copies.FleetOf(head).Askable(settings, head.NextServerID()),
		zones:   zonesOf(head, table, routed),
	}
}

// zonesOf judges each zone that has a router for the table, or that has a replica of it and may have a router.
// It leaves out one that was given up: a writer has set its replicas offline, or an operator has declared its servers down.
func zonesOf(head *placement.Snapshot, table *placement.Table, routed Routed) []copies.Askable {
	required := plan.RequirementOf(table.Settings())
	if required.Zone != plan.LocalZone {
		return nil
	}
	holds, off := make([]bool, head.NextServerID()), make([]bool, head.NextServerID())
	var disabled []placement.ServerID
	table.Scan(placement.Filter{}, new(placement.Batch), func(b *placement.Batch) bool {
		for _, g := range b.Groups {
			for _, id := range b.Online(g) {
				holds[id] = true
			}
			disabled = b.Disabled(disabled[:0], g)
			for _, id := range b.Offline(g) {
				if slices.Contains(disabled, id) {
					off[id] = true
				} else {
					holds[id] = true
				}
			}
		}
		return true
	})
	judged := map[string]bool{}
	givenUp := map[string]bool{}
	allDown := map[string]bool{}
	for s := range head.Servers() {
		zone, down := s.Attrs["zone"], s.Declared == placement.Down
		if holds[s.ID] && routed.mayHave(zone) && !down && required.AllowsSome(s.Attrs) {
			judged[zone] = true
		}
		givenUp[zone] = givenUp[zone] || off[s.ID] || holds[s.ID] && down
		if _, seen := allDown[zone]; !seen || !down {
			allDown[zone] = down
		}
	}
	for zone := range routed.reading(head, table.Name()) {
		if !givenUp[zone] && !allDown[zone] {
			judged[zone] = true
		}
	}
	var zones []copies.Askable
	for zone := range judged {
		zones = append(zones, copies.FleetOf(head).AskableFrom(zone, table.Settings(), head.NextServerID()))
	}
	return zones
}

// Groups yields a batch's groups, cut wherever the stage changes. The other methods take only these.
func (t *Table) Groups(b *placement.Batch) iter.Seq[placement.Group] {
	return func(yield func(placement.Group) bool) {
		for _, g := range b.Groups {
			for i := g.From + 1; t.stages != nil && i < g.To; i++ {
				if t.stageOf(b, int(i)) != t.stageOf(b, int(g.From)) {
					part := g
					part.To, g.From = i, i
					if !yield(part) {
						return
					}
				}
			}
			if !yield(g) {
				return
			}
		}
	}
}

func (t *Table) stageOf(b *placement.Batch, i int) int {
	_, end := b.Span(i)
	return retention.StageOf(t.stages, end, t.date)
}

// Unavailable reports whether some routers may ask no replica of a group's segments.
func (t *Table) Unavailable(b *placement.Batch, g placement.Group) bool {
	return t.Usable(b, g) == 0 || t.zoneLacks(b, g)
}

// Short reports whether a group's segments need another usable replica, as all that are unavailable do.
func (t *Table) Short(b *placement.Batch, g placement.Group) bool {
	return t.Usable(b, g) < t.wanted(b, g) || t.zoneLacks(b, g)
}

func (t *Table) zoneLacks(b *placement.Batch, g placement.Group) bool {
	return slices.ContainsFunc(t.zones, func(zone copies.Askable) bool { return zone.Count(b.Online(g)) == 0 })
}

// Usable counts the replicas of each of a group's segments that some router may ask.
func (t *Table) Usable(b *placement.Batch, g placement.Group) int {
	return t.askable.Count(b.Online(g))
}

// wanted is the table's setting. Without one, it is every listed replica that no writer has set offline.
func (t *Table) wanted(b *placement.Batch, g placement.Group) int {
	if t.stages != nil {
		return t.stages[t.stageOf(b, int(g.From))].Replicas
	}
	if t.replicas > 0 {
		return t.replicas
	}
	t.disabled = b.Disabled(t.disabled[:0], g)
	return max(1, t.allowed(b.Online(g))+t.allowed(b.Offline(g))-t.allowed(t.disabled))
}

// allowed counts the servers that the table's requirement lets routers ask, up or not.
func (t *Table) allowed(ids []placement.ServerID) (n int) {
	if t.required == (plan.Requirement{}) {
		return len(ids)
	}
	for _, id := range ids {
		if server, _ := t.head.Server(id); t.required.AllowsSome(server.Attrs) {
			n++
		}
	}
	return n
}
