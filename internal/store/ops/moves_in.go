package ops

import (
	"slices"

	"github.com/tidemark/tidemark/placement"
)

// MovesIn reports whether an op would set the replicas of data that one of the tables already has.
func (c *Change) MovesIn(head *placement.Snapshot, tables []string) bool {
	return slices.ContainsFunc(c.ops, func(o op) bool {
		switch o := o.(type) {
		case *moveOp:
			return slices.Contains(tables, o.Table)
		case *replicasOp:
			return slices.Contains(tables, o.Table)
		case *replicaOp:
			return slices.Contains(tables, o.Table)
		case *putOp:
			old, exists := head.Table(o.Table).Lookup(o.Name)
			return exists && slices.Contains(tables, o.Table) && o.SameData(&old) && !o.LeavesServers()
		}
		return false
	})
}
