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

// FollowsIn returns the tables in which an op puts a segment and names no servers, so that it keeps those that it has.
func (c *Change) FollowsIn() (tables []string) {
	for _, o := range c.ops {
		if put, ok := o.(*putOp); ok && put.LeavesServers() && !slices.Contains(tables, put.Table) {
			tables = append(tables, put.Table)
		}
	}
	return tables
}
