package sequencer

import (
	"github.com/tidemark/tidemark/internal/protocol/logentry"
	"github.com/tidemark/tidemark/internal/store/refusal"
	"github.com/tidemark/tidemark/internal/store/write/premise"
	"github.com/tidemark/tidemark/placement"
)

// checkPremises refuses the change unless its if_version, and each op's unchanged_since, hold at tip.
func (p *pending) checkPremises(tip *placement.Snapshot, recent []logentry.Entry) error {
	h := p.term.cfg.History
	if err := p.guard.Check(h, recent); err != nil {
		return err
	}
	for op, span := range p.change.Spans(tip) {
		if p.spans == nil {
			p.spans = map[int]premise.SpanGuard{}
		}
		guard := p.spans[op]
		err := guard.Check(span, h, recent, tip)
		p.spans[op] = guard
		if err != nil {
			return p.change.Blame(op, refusal.Changed, err)
		}
	}
	return nil
}
