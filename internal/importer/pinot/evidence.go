package pinot

import "fmt"

// CheckEvidence refuses a table whose files cannot show which segments brokers query. Its
// answers could lack rows or count them twice, and be complete.
func CheckEvidence(imported []Table) error {
	for _, t := range imported {
		switch {
		case !t.exhaustive:
			return fmt.Errorf("a view lacks any segment whose servers are all down, and no file lists every segment of table %q: fetch %s", t.Name, idealStateRequest(t.Name))
		case t.hasLineage, t.noLineage:
		case !t.BlankLineage:
			return fmt.Errorf("a view may have both sides of a replacement, and no file says which segments of table %q are replaced: fetch %s", t.Name, lineageRequest(t.Name))
		default:
			return fmt.Errorf("an empty lineage may be left by a failed request, and only its headers can show that table %q has none: fetch %s", t.Name, lineageRequest(t.Name))
		}
	}
	return nil
}
