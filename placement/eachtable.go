package placement

import (
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"
)

// MapTables returns what read makes of each of a delta's tables, in order. For a switch of several it uses half of the
// cores, since that reads every segment of each while all other changes wait. So read must write nothing that they share.
//
// Internal use only.
func MapTables[T any](d *Delta, read func(*TableDelta) T) []T {
	results := make([]T, len(d.Tables))
	takes := slices.ContainsFunc(d.Tables, func(td TableDelta) bool { return td.Take })
	// A Prior is its writer's, and need not be safe for concurrent use.
	asksPrior := func(td TableDelta) bool { return td.Prior != nil && len(td.Put)+len(td.Remove) > 0 }
	if len(d.Tables) < 2 || !takes || slices.ContainsFunc(d.Tables, asksPrior) {
		for i := range d.Tables {
			results[i] = read(&d.Tables[i])
		}
		return results
	}
	var reading errgroup.Group
	reading.SetLimit(max(1, runtime.GOMAXPROCS(0)/2))
	for i := range d.Tables {
		reading.Go(func() error {
			results[i] = read(&d.Tables[i])
			return nil
		})
	}
	_ = reading.Wait() // Nothing fails.
	return results
}
