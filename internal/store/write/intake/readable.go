package intake

import (
	"slices"

	"github.com/tidemark/tidemark/internal/hybrid"
	"github.com/tidemark/tidemark/internal/protocol/edition"
	"github.com/tidemark/tidemark/internal/store/refusal"
	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
)

// CheckReadable refuses a delta that a connected router or member is too old to read rightly.
func (in *Intake) CheckReadable(head *placement.Snapshot, d *placement.Delta) error {
	rear := in.rears.all()
	oldest := rear.Oldest
	if oldest.Edition == 0 {
		return nil
	}
	need := edition.OfDelta(d)
	if need.Edition <= oldest.Edition && oldest.Edition < edition.Current {
		need = boundaryNeed(head, d, oldest.Edition)
	}
	if need.Edition > oldest.Edition {
		return refusal.New(refusal.Invalid, "%s is of an earlier release, and would misread %s; upgrade or stop it first", oldest.Node, need.What)
	}
	return nil
}

// boundaryNeed returns what it takes to find the boundary of a hybrid table that an edition reads rightly before a delta, and not after.
func boundaryNeed(head *placement.Snapshot, d *placement.Delta, has edition.Edition) (none edition.Need) {
	var hybrids []string
	for i := range d.Tables {
		td := &d.Tables[i]
		hybrids = slices.Concat(hybrids, head.TablesSetTo(plan.SettingHistoryTable, td.Name), head.TablesSetTo(plan.SettingLiveTable, td.Name))
		if _, _, isHybrid := plan.HalvesOf(td.Settings); isHybrid {
			hybrids = append(hybrids, td.Name)
		}
	}
	hybrids = slices.DeleteFunc(hybrids, func(name string) bool { return edition.OfSnapshot(head, []string{name}).Edition > has })
	if len(hybrids) == 0 {
		return none
	}
	trial := *hybrid.NoteWhole(head, d)
	trial.Tables = slices.Clone(trial.Tables)
	after, err := head.Seal(&trial)
	if err != nil { // The sequencer will say why.
		return none
	}
	return edition.OfSnapshot(after, hybrids)
}
