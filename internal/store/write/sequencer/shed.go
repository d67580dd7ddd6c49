package sequencer

import (
	"context"
	"fmt"

	"github.com/tidemark/tidemark/internal/protocol/logentry"
	"github.com/tidemark/tidemark/internal/store/refusal"
	"github.com/tidemark/tidemark/placement"
)

// shed commits what [ops.Change.Sheds] puts before a large retirement, whose job is own. Other changes go between.
// It first judges the whole outside the queue, so a retirement that is refused as things stand changes nothing.
// over says that the attempt has had its outcome.
func (p *pending) shed(ctx context.Context, own job) (version uint64, over bool, err error) {
	_, head := p.term.cfg.History.Head()
	for i, part := range p.change.Sheds(head) {
		tip, version, err := p.look(ctx, own)
		if tip == nil || err != nil {
			return version, true, err
		}
		if i == 0 {
			err = p.change.Rehearse(tip)
		}
		if err == nil {
			_, err = p.term.attempt(ctx, part, Request{Writer: own.meta.Writer, RequestID: own.meta.RequestID})
		}
		if refusal.IsFinal(err) {
			// It goes through the queue, which leaves a fence, or finds that another attempt has committed.
			refused := p.afterShedding(err)
			own.build = func(*placement.Snapshot, []logentry.Entry) (*placement.Delta, error) { return nil, refused }
			version, err = p.term.commit(ctx, &own)
			return version, true, err
		}
		if err != nil {
			return 0, true, err
		}
		p.hasShed = true
	}
	return 0, false, nil
}

// look takes the change's turn in the queue, and commits nothing. It returns no tip if the change has an outcome already.
func (p *pending) look(ctx context.Context, own job) (tip *placement.Snapshot, version uint64, err error) {
	own.build = func(at *placement.Snapshot, recent []logentry.Entry) (*placement.Delta, error) {
		tip = at
		return nil, p.afterShedding(p.premises.CheckOps(at, recent))
	}
	version, err = p.term.commit(ctx, &own)
	return tip, version, err
}

// afterShedding has a refusal say that it does not leave all as it was.
func (p *pending) afterShedding(err error) error {
	if !p.hasShed || !refusal.IsFinal(err) && !refusal.Is(err, refusal.Unconfirmed) {
		return err
	}
	return refusal.From(fmt.Errorf("%w; but some of the server's replicas were unlisted first, and stay so", err), refusal.Invalid)
}
