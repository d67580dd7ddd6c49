package ops

// A query skips a segment by its bounds, so no server can notice that they are of another column than the
// query took them for. Only the store sees both a table's settings and its segments' contents.

import (
	"fmt"
	"maps"
	"slices"

	"github.com/tidemark/tidemark/internal/bounds"
	"github.com/tidemark/tidemark/internal/store/refusal"
	"github.com/tidemark/tidemark/partition"
	"github.com/tidemark/tidemark/placement"
)

// pruning is what a table's queries take its segments' bounds for.
type pruning struct {
	bounds.Columns
	schemes partition.Schemes // None, if keys lead to no partition.
}

func pruningOf(settings placement.Attrs) pruning {
	p := pruning{Columns: bounds.OfTable(settings)}
	if p.Key == "" {
		return p
	}
	if layout, err := partition.ParseLayout(settings); err == nil && layout.Places() {
		p.schemes = append(partition.Schemes{layout.Scheme}, layout.Former...)
	}
	return p
}

// checkBounds judges the segments whose bounds a change sets, and all those of a table that it has pruned in another way.
func (d *Draft) checkBounds(head *placement.Snapshot) error {
	for _, t := range d.tables {
		if err := t.checkBounds(head); err != nil {
			return d.blame(t.op, refusal.Invalid, fmt.Errorf("queries of table %q would skip rows: %w", t.name, err))
		}
	}
	return nil
}

func (t *table) checkBounds(head *placement.Snapshot) error {
	now := pruningOf(t.settings)
	if now.Time == "" && now.Key == "" {
		return nil
	}
	rest, all := head.Table(t.name), t.switches
	if t.switches {
		rest = head.Switched(t.name)
	} else if !maps.Equal(t.settings, rest.Settings()) {
		before := pruningOf(rest.Settings())
		all = now.Columns != before.Columns || !slices.Equal(now.schemes, before.schemes)
	}
	for _, s := range t.slots {
		if s.exists && (all || s.put) {
			if err := now.check(&s.now); err != nil {
				return err
			}
		}
	}
	if !all || t.dropped {
		return nil
	}
	for s := range rest.All() {
		if t.slots[s.Name] == nil {
			if err := now.check(&s); err != nil {
				return err
			}
		}
	}
	return nil
}

func (p pruning) check(s *placement.Segment) error {
	of, scheme, _ := bounds.OfContent(s.Content) // With an error it names no column.
	hasPartition := s.Partition != placement.NoPartition
	switch {
	case !of.Suit(p.Columns, s.Start != placement.NoStart || s.End != placement.NoEnd, false):
		return fmt.Errorf("its time and unit are %q and %q, and the content of segment %q has %q and %q", p.Time, p.Unit, s.Name, of.Time, of.Unit)
	case !of.Suit(p.Columns, false, hasPartition):
		return fmt.Errorf("its key is %q, and the content of segment %q has %q", p.Key, s.Name, of.Key)
	case !hasPartition || p.schemes == nil:
		return nil
	}
	if own, err := partition.ParseSchemes(scheme); err != nil || len(own) != 1 || !slices.Contains(p.schemes, own[0]) {
		return fmt.Errorf("it is partitioned by %v, and the content of segment %q has the scheme %q", p.schemes, s.Name, scheme)
	}
	return nil
}
