package backup

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tidemark/tidemark/internal/protocol/feedwire"
	"github.com/tidemark/tidemark/placement"
)

// trailed is the steps that set origins, from any routers' trails. Some may be of
// another history, or undone by an earlier restore, and any may be missing.
type trailed map[stepKey]feedwire.Step

type stepKey struct{ version, digest uint64 }

// add takes one trail, in which a large step has several frames. It reports whether that told anything new.
func (t trailed) add(frames []feedwire.Step) (grew bool) {
	whole := trailed{}
	for _, frame := range frames {
		key := stepKey{frame.Version, frame.Digest}
		frame.Origins = append(whole[key].Origins, frame.Origins...)
		frame.Sums = append(whole[key].Sums, frame.Sums...)
		whole[key] = frame
	}
	for key, step := range whole {
		// These are of a version that the router came to by a checkpoint.
		step.Sums = slices.DeleteFunc(step.Sums, func(sum feedwire.Sum) bool { return sum.Was == sum.Is })
		if known := t[key]; len(step.Origins)+len(step.Sums) > len(known.Origins)+len(known.Sums) {
			t[key], grew = step, true
		}
	}
	return grew
}

// through returns the steps up to a version, newest first.
func (t trailed) through(version uint64) []feedwire.Step {
	steps := slices.SortedFunc(maps.Values(t), func(a, b feedwire.Step) int {
		return cmp.Or(cmp.Compare(b.Version, a.Version), cmp.Compare(b.Digest, a.Digest))
	})
	return slices.DeleteFunc(steps, func(step feedwire.Step) bool { return step.Version > version })
}

// tableStep is what one step did to one table.
type tableStep struct {
	stepKey
	sum     feedwire.Sum      // Zero if it only staged segments.
	staged  feedwire.Sum      // Zero unless it changed the table's next generation. An earlier release noted none.
	origins []feedwire.Origin // Of those segments that the table still has.
}

// byTable splits steps among some tables, given the table of each id.
func byTable(steps []feedwire.Step, tableOf map[uint64]string) map[string][]tableStep {
	split := map[string][]tableStep{}
	for _, step := range steps {
		key := stepKey{step.Version, step.Digest}
		partIn := func(table string) *tableStep {
			if parts := split[table]; len(parts) == 0 || parts[len(parts)-1].stepKey != key {
				split[table] = append(parts, tableStep{stepKey: key})
			}
			return &split[table][len(split[table])-1]
		}
		for _, sum := range step.Sums {
			if part := partIn(placement.TableOf(sum.Table)); placement.IsStaged(sum.Table) {
				part.staged = sum
			} else {
				part.sum = sum
			}
		}
		for _, o := range step.Origins {
			if table, listed := tableOf[o.ID]; listed {
				part := partIn(table)
				part.origins = append(part.origins, o)
			}
		}
	}
	return split
}

func (s tableStep) frame() feedwire.Step {
	return feedwire.Step{Version: s.version, Digest: s.digest, Origins: s.origins, Sums: []feedwire.Sum{s.sum, s.staged}}
}

// chain follows a table's digest of origins back from one value toward another, by steps that come
// newest first. So it leaves out those that a restore undid, and all before a gap.
//
// From a switch it also follows the generation that was switched in, and so leaves out those that were abandoned.
func chain(steps []tableStep, from, to uint64) (linked []tableStep) {
	var generation uint64 // Its digest, or zero outside one.
	for _, step := range steps {
		ofTable := step.sum.Table != "" && from != to && step.sum.Is == from
		switches := ofTable && step.staged.Is == 0 && step.staged.Was != 0
		fills := generation != 0 && step.staged.Is == generation
		// An earlier release's trail shows only that a later step may have switched it in.
		mayFill := step.sum.Table == "" && step.staged.Table == "" && step.origins[0].Staged && len(linked) > 0
		if ofTable {
			from = step.sum.Was
		}
		if switches || fills {
			generation = step.staged.Was
		}
		if ofTable || fills || mayFill {
			linked = append(linked, step)
		}
	}
	return linked
}

// after returns the steps that are later than a version.
func after(steps []tableStep, version uint64) []tableStep {
	return slices.DeleteFunc(slices.Clone(steps), func(step tableStep) bool { return step.version <= version })
}
