package ops

// A query skips a segment by its bounds, so no server can notice that they are of another column than the
// query took them for. Only the store sees both a table's settings and its segments' contents.

import (
	"fmt"
	"iter"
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
	case !of.Suit(p.Columns, hasRange(s), false):
		return fmt.Errorf("its time and unit are %q and %q, and the content of segment %q has %q and %q", p.Time, p.Unit, s.Name, of.Time, of.Unit)
	case !of.Suit(p.Columns, false, hasPartition):
		return fmt.Errorf("its key is %q, and the content of segment %q has %q", p.Key, s.Name, of.Key)
	case hasPartition && !p.allows(scheme):
		return fmt.Errorf("it is partitioned by %v, and the content of segment %q has the scheme %q", p.schemes, s.Name, scheme)
	}
	return nil
}

// allows reports whether a key finds its rows in a segment of some scheme.
func (p pruning) allows(scheme string) bool {
	if p.schemes == nil {
		return true
	}
	own, err := partition.ParseSchemes(scheme)
	return err == nil && len(own) == 1 && slices.Contains(p.schemes, own[0])
}

// Mistimed finds a segment whose range [Draft.checkBounds] would have refused.
// It passes over one whose content names no column: a restore may have lost that content, and its bounds are then true.
func Mistimed(t *placement.Table) (name string, found bool) {
	columns := bounds.OfTable(t.Settings())
	if columns.Time == "" {
		return "", false
	}
	for s := range t.All() {
		if of, _, _ := bounds.OfContent(s.Content); of.Time != "" && !of.Suit(columns, hasRange(&s), false) {
			return s.Name, true
		}
	}
	return "", false
}

// Unpartitioned is [Mistimed] for partitions. It yields each such segment without its own.
func Unpartitioned(t *placement.Table, segments iter.Seq[placement.Segment]) iter.Seq[placement.Segment] {
	return func(yield func(placement.Segment) bool) {
		p := pruningOf(t.Settings())
		if p.Key == "" {
			return
		}
		for s := range segments {
			of, scheme, _ := bounds.OfContent(s.Content)
			if of.Key == "" || s.Partition == placement.NoPartition || of.Suit(p.Columns, false, true) && p.allows(scheme) {
				continue
			}
			s.Partition = placement.NoPartition
			if !yield(s) {
				return
			}
		}
	}
}

func hasRange(s *placement.Segment) bool {
	return s.Start != placement.NoStart || s.End != placement.NoEnd
}
