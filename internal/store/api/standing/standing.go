// Package standing says how many usable replicas a segment has, and how many it should have.
package standing

import (
	"strconv"

	"github.com/tidemark/tidemark/internal/store/servers/copies"
	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
)

// Table judges the segments of one table. It is not safe for concurrent use.
type Table struct {
	head     *placement.Snapshot
	replicas int // The setting, or zero.
	required plan.Requirement
	askable  copies.Askable
	disabled []placement.ServerID // Scratch.
}

// Of prepares to judge a table of head that has these settings.
func Of(head *placement.Snapshot, settings placement.Attrs) Table {
	replicas, _ := strconv.Atoi(settings[plan.SettingReplicas])
	required := plan.RequirementOf(settings)
	if settings[plan.SettingReplicas] == plan.AllReplicas {
		for s := range head.Servers() {
			if plan.Hosts(s, required) {
				replicas++
			}
		}
	}
	return Table{
		head: head, replicas: replicas, required: required,
		askable: copies.FleetOf(head).Askable(settings, head.NextServerID()),
	}
}

// Usable counts the replicas of each of a group's segments that some router may ask.
func (t *Table) Usable(b *placement.Batch, g placement.Group) int {
	return t.askable.Count(b.Online(g))
}

// Wanted is the table's setting. Without one, it is every listed replica that no writer has set offline.
func (t *Table) Wanted(b *placement.Batch, g placement.Group) int {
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
