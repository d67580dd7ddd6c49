package pinot

import (
	"fmt"

	"github.com/tidemark/tidemark/client"
)

// SettingLineage is on a table for which Pinot has had a lineage, which it keeps as long as the table.
const SettingLineage = "x_pinot_has_lineage"

// CheckEvidence refuses a table whose files cannot show which segments brokers query. Its
// answers could lack rows or count them twice, and be complete. stored is as for [Join].
func CheckEvidence(imported []Table, stored map[string]client.Table) error {
	for _, t := range imported {
		switch {
		case !t.hasIdeal:
			return fmt.Errorf("the view of table %q lacks any segment whose servers are all down, and may have a replacement that is newer than the lineage: fetch %s", t.Name, idealStateRequest(t.Name))
		case t.hasLineage:
		case stored[t.Name].Settings[SettingLineage] != "":
			// An empty reply names no table, so even its headers cannot show whose it is.
			return fmt.Errorf("table %q had a lineage, and no file has it; an empty one is another table's, or left by a failed request: fetch %s", t.Name, lineageRequest(t.Name))
		case t.noLineage:
		case !t.BlankLineage:
			return fmt.Errorf("a view may have both sides of a replacement, and no file says which segments of table %q are replaced: fetch %s", t.Name, lineageRequest(t.Name))
		default:
			return fmt.Errorf("an empty lineage may be left by a failed request, and only its headers can show that table %q has none: fetch %s", t.Name, lineageRequest(t.Name))
		}
	}
	return nil
}
