package schema

import "slices"

// CheckHalves finds what would keep two tables from being read as one hybrid table.
func CheckHalves(history, live *Table) error {
	whole := *live
	whole.Columns = slices.Clone(live.Columns)
	return whole.add(history)
}
