package pick

import (
	"slices"

	"github.com/tidemark/tidemark/internal/retention"
	"github.com/tidemark/tidemark/placement"
)

// Under age_tiers each stage has a picker of its own, which learns only from that stage's segments.

// otherStage is the shard of a segment that another picker would place.
const otherStage = -2

func (p *Picker) stageOf(s *placement.Segment) int { return retention.StageOf(p.stages, s.End, p.Now) }

// ofStage returns the picker for a later stage.
func (p *Picker) ofStage(stage int) *Picker {
	if p.later == nil {
		p.later = make([]*Picker, len(p.stages))
	}
	if p.later[stage] == nil {
		p.later[stage] = newOfStage(p.Table, stage)
	}
	return p.later[stage]
}

// latestStart is at least that of every segment in the picker's stage.
func (p *Picker) latestStart() int64 {
	if p.stage == 0 {
		return placement.NoEnd
	}
	return retention.StageCutoff(p.stages[p.stage-1], p.Now)
}

// keepToTier leaves out the other tiers if the stage's own can take every replica. Otherwise they
// make up the count, since a write must not fail or be short for want of a tier.
func (p *Picker) keepToTier() {
	fit := 0
	for _, c := range p.open {
		fit += oneIf(!c.offTier && !c.away && !c.lowDisk && !c.failing)
	}
	if fit >= p.targets.Replicas {
		p.open = slices.DeleteFunc(p.open, func(c *candidate) bool { return c.offTier })
	}
}

// tierAllows reports whether [Picker.keepToTier] has left a server in.
func (p *Picker) tierAllows(id placement.ServerID) bool {
	c := p.byID[id]
	return !c.offTier || slices.Contains(p.open, c)
}
