package intake

import (
	"github.com/tidemark/tidemark/internal/protocol/edition"
	"github.com/tidemark/tidemark/internal/store/refusal"
	"github.com/tidemark/tidemark/placement"
)

// CheckReadable refuses a delta that a connected router or member is too old to read rightly.
func (in *Intake) CheckReadable(d *placement.Delta) error {
	rear := in.rears.all()
	oldest := rear.Oldest
	if oldest.Edition == 0 {
		return nil
	}
	if need := edition.OfDelta(d); need.Edition > oldest.Edition {
		return refusal.New(refusal.Invalid, "%s is of an earlier release, and would misread %s; upgrade or stop it first", oldest.Node, need.What)
	}
	return nil
}
