package schema

import (
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/partition"
	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
)

// In describes one of a snapshot's tables. A hybrid table has its live half's columns, and then any others of its history.
// It has no description of its own, which could name another time or key than those by which its halves are pruned.
func In(snapshot *placement.Snapshot, t *placement.Table) (whole Table, _ error) {
	history, live, hybrid := plan.HalvesOf(t.Settings())
	if !hybrid {
		return readAs(t)
	}
	for _, name := range []string{live, history} {
		half := snapshot.Table(name)
		if half == nil {
			return whole, fmt.Errorf("its half %q does not exist, or is not followed", name)
		}
		described, err := readAs(half)
		switch {
		case err != nil && half.Len() == 0:
			continue
		case err == nil && whole.Columns == nil:
			whole = described
		case err == nil:
			err = whole.add(&described)
		}
		if err != nil {
			return whole, fmt.Errorf("its half %q: %w", name, err)
		}
	}
	return whole, whole.Check()
}

// readAs describes a table that is not hybrid.
func readAs(t *placement.Table) (Table, error) {
	described, err := Of(t.Settings())
	// A router would refuse a query by a key that leads to no partition.
	if layout, bad := partition.ParseLayout(t.Settings()); bad != nil || !layout.Places() {
		described.Key = ""
	}
	// Only a folder's table has its types from its files.
	for _, column := range described.Columns {
		if IsZoned(column.Type) && t.Settings()[SettingSource] == "" {
			described.Unlike = append(described.Unlike, duck.Fold(column.Name))
		}
	}
	return described, err
}

func (t *Table) add(history *Table) error {
	if own, other := t.folded(t.Time), history.folded(history.Time); own != other || t.Unit != history.Unit {
		return fmt.Errorf("its time must have the live half's name, type and unit: %q, not %q",
			[]string{own.Name, own.Type, string(t.Unit)}, []string{other.Name, other.Type, string(history.Unit)})
	}
	if t.folded(t.Key) != history.folded(history.Key) {
		t.Key = ""
	}
	for _, column := range history.Columns {
		switch live, found := t.Column(column.Name); {
		case !found:
			t.Columns = append(t.Columns, column)
			if name := duck.Fold(column.Name); slices.Contains(history.Unlike, name) {
				t.Unlike = append(t.Unlike, name)
			}
		case live.Type == "VARCHAR" && (IsFloat(column.Type) || column.Type == "VARCHAR"), IsZoned(live.Type) && IsTemporal(column.Type):
			t.Unlike = append(t.Unlike, duck.Fold(column.Name))
		}
	}
	return nil
}

// IsFloat reports whether a type is one of floating point.
func IsFloat(kind string) bool { return kind == "DOUBLE" || kind == "FLOAT" }

func (t *Table) folded(name string) duck.Column {
	column, _ := t.Column(name)
	return duck.Column{Name: duck.Fold(column.Name), Type: column.Type}
}
