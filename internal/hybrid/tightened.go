package hybrid

import (
	"maps"
	"slices"
	"sync"

	"github.com/tidemark/tidemark/placement"
)

// tightened takes out of an exchange each segment that keeps its name and its count of rows in a narrower
// range, and returns the times that those give up and that no gained segment takes over.
// In a run, its rows would be counted with its neighbours'.
func tightened(gone, came byPartition, after *placement.Table) (losses []loss) {
	gained := sync.OnceValue(func() filled { return filledBy(came) }) // It is first needed before any is taken out.
	for _, partition := range slices.Sorted(maps.Keys(gone)) {
		names := map[string]bool{}
		for _, was := range gone[partition] {
			is, kept := after.Lookup(was.Name)
			narrower := was.Start <= is.Start && is.End <= was.End && (was.Start != is.Start || was.End != is.End)
			if !kept || !narrower || isFilling(&was) || isFilling(&is) || is.Partition != partition || was.Rows == 0 || is.Rows != was.Rows {
				continue
			}
			names[was.Name] = true
			had := Span{was.Start, was.End}
			left, _ := run{Span: had}.less(gained().around(partition, had))
			for _, span := range left {
				losses = append(losses, loss{span, partition, true})
			}
		}
		taken := func(s placement.Segment) bool { return names[s.Name] }
		gone[partition], came[partition] = slices.DeleteFunc(gone[partition], taken), slices.DeleteFunc(came[partition], taken)
	}
	return losses
}
