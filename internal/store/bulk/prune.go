package bulk

import (
	"maps"
	"slices"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/store/log/history"
	"github.com/tidemark/tidemark/internal/store/ops"
)

func (c *checker) prune() error {
	for _, name := range slices.Sorted(maps.Keys(c.sizes)) {
		if err := c.checkWhole(name); err != nil {
			return err
		}
		table := c.head.Table(name)
		before := c.counts.Newer
		for s := range table.All() {
			if c.named.Has(s.ID) {
				continue
			}
			ref := history.Ref{Table: name, Name: s.Name}
			if c.spares(ref) {
				c.counts.Newer++
				continue
			}
			if err := c.checkSegment(ref); err != nil {
				return err
			}
			c.noteWork(client.OpDrop, &ops.Line{Table: name, Name: s.Name})
			c.counts.Removed++
			c.effects[name].take(&s)
			c.tables[name] = true
			if err := c.data.add(encode(client.Op{Op: client.OpDrop, Segment: client.Segment{Table: name, Name: s.Name}})); err != nil {
				return err
			}
		}
		// Those that are spared do not make a short file any likelier to be whole.
		spared := c.counts.Newer - before
		if err := ops.CheckShrink(name, table.Len()-spared, c.sizes[name]); err != nil && !c.options.Force {
			return err
		}
	}
	return c.checkPruned()
}

// spares reports whether a prune leaves a segment that the file lacks. One that another import brought is not spared beside
// new data: two files with one base are two accounts of the table, and may have the same rows under other names.
func (c *checker) spares(ref history.Ref) bool {
	fate := c.since.fates[ref]
	return fate.added && (!fate.imported || !c.gives)
}

// checkPruned refuses new data in place of segments that the file prunes, if those have gone since
// the base. Their rows may live on in another table, or have been dropped on purpose.
func (c *checker) checkPruned() error {
	if !c.gives {
		return nil
	}
	for _, table := range sortedKeys(c.bases) {
		if err := c.checkTable(table, false); err != nil {
			return err
		}
	}
	for ref, fate := range c.since.fates {
		if _, exists := c.head.Table(ref.Table).Lookup(ref.Name); fate.existed && !exists {
			return c.checkSegment(ref)
		}
	}
	return nil
}
