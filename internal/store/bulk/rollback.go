package bulk

import (
	"github.com/tidemark/tidemark/internal/protocol/logentry"
	"github.com/tidemark/tidemark/internal/store/log/history"
	"github.com/tidemark/tidemark/internal/store/refusal"
	"github.com/tidemark/tidemark/internal/store/write/premise"
	"github.com/tidemark/tidemark/placement"
)

// An export that is imported with a later base rolls its segments back. Their rows may since have moved to others, which stay.

// bystanders stands for the segments of a table that the file lacks.
type bystanders struct {
	table string
	// onlyNewer leaves out those that the log shows to be as they were at the export.
	onlyNewer bool
}

// readSinceExport reads what has become of the tables that the file rolls back.
func (c *checker) readSinceExport(entries []logentry.Entry) (err error) {
	exported := map[string]uint64{}
	for table, e := range c.effects {
		if c.mayReturn(table) {
			exported[table] = e.exported
		}
	}
	c.sinceExport, err = readSince(entries, c.head, exported)
	return err
}

func (c *checker) mayReturn(table string) bool {
	return c.effects[table].rollsBack && !c.prunes && !c.force
}

// checkReturn refuses to bring back an old export's segment beside one that the export lacks, and that may have its rows.
func (c *checker) checkReturn(line *judged) error {
	if line.loaded || !c.mayReturn(line.Table) {
		return nil
	}
	// A name that has kept its time and its size may still have given rows to a newer segment, and gained as many.
	now, exists := c.head.Table(line.Table).Lookup(line.Name)
	keptTime := exists && now.Start <= line.Start && line.End <= now.End && !line.Growing
	others := bystanders{line.Table, keptTime && 0 < line.Rows && line.Rows <= now.Rows}
	if c.resembles[others] == nil {
		c.resembles[others] = c.resembling(others)
	}
	resembles := func(growing bool) bool {
		return c.resembles[others](&placement.Segment{Start: line.Start, End: line.End, Partition: line.Partition, Growing: growing, Content: line.Content, URI: line.URI})
	}
	if resembles(false) || line.Growing && resembles(true) { // A growing one may have been sealed since.
		return refusal.New(refusal.NeedsForce, "segment %q would come back beside data of its time that the file lacks, such as its compaction, so its rows may count twice: "+
			"leave the line out; or set force if they are other rows", line.Name)
	}
	return nil
}

func (c *checker) resembling(others bystanders) func(*placement.Segment) bool {
	table := c.head.Table(others.table)
	return premise.Resembling(table.Settings(), func(yield func(placement.Segment) bool) {
		for s := range table.All() {
			if c.named.Has(s.ID) || others.onlyNewer && c.sinceExport.showsUnchanged(history.Ref{Table: others.table, Name: s.Name}) {
				continue
			}
			if !yield(s) {
				return
			}
		}
	})
}
