package ops

import (
	"slices"

	"github.com/tidemark/tidemark/partition"
)

// allowsFormer reports whether the change may give a table's segments numbers that only its former
// schemes have. It may if it states those schemes, as does one that brings such segments back.
func (c *Change) allowsFormer(table string) bool {
	return c.Force || slices.ContainsFunc(c.ops, func(o op) bool {
		set, ok := o.(*tableOp)
		return ok && set.name == table && set.settings[partition.SettingFormer] != ""
	})
}
