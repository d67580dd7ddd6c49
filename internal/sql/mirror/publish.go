package mirror

import (
	"context"
	"errors"
	"fmt"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/backoff"
	"github.com/tidemark/tidemark/internal/sql/source"
	"github.com/tidemark/tidemark/internal/store/refusal"
)

// publish sends a change once a later listing has borne out the one that it was made from.
func (p *pass) publish(ctx context.Context, change client.Change) (version uint64, err error) {
	if err := p.confirm(ctx); err != nil {
		return 0, err
	}
	for try := 1; ; try++ {
		version, err = p.apply(ctx, change)
		switch no := refusalIn(err); {
		case no.Problem != "" && no.Op != nil && *no.Op < len(change.Ops):
			return 0, p.blame(ctx, change.Ops[*no.Op].Name, no.Problem)
		case no.Code == refusal.Unconfirmed && no.Problem == "":
			p.waiting.Do(func() { p.cfg.Logger.Info("waiting for servers", "reply", no.Message) })
		case no.Code == refusal.NeedsForce && !change.Shrink:
			// A history may have lost its last covered file. The last release refuses the field, so it is sent only when needed.
			change.Shrink = true
		case errors.Is(err, client.ErrOutcomeUnknown): // If it was made, if_version refuses the repeat.
		default:
			return version, err
		}
		if !backoff.Sleep(ctx, retryBackoff.Pause(try)) {
			return 0, errors.Join(err, ctx.Err())
		}
		if p.list.word == byLog {
			continue
		}
		// Loads may take any time. But a dead server never says that a file is no longer the one named, so the folder must.
		if err := p.look(ctx); err != nil {
			return 0, err
		}
		if err := p.checkIntact(ctx); err != nil {
			return 0, err
		}
	}
}

// confirm lists the folder again, since one walk may have met files as they moved.
func (p *pass) confirm(ctx context.Context) error {
	if p.list.word == byLog { // A commit does not change.
		return nil
	}
	first := p.listing
	if err := p.look(ctx); err != nil {
		return err
	}
	if name, found := p.listing.swappedSince(first); found {
		return p.changing(name)
	}
	// Files may come at any time to an append-only folder. Any other has a job under way.
	if name, found := p.listing.gainedSince(first); found && p.list.word == byRun && !p.onlyGains() {
		return p.changing(name)
	}
	return p.checkIntact(ctx)
}

// checkIntact finds each of a pass's files unchanged in the last listing. It reads again those that were too new for a stamp to show that.
func (p *pass) checkIntact(ctx context.Context) error {
	var unchanged []source.Entry
	for _, e := range p.listing.entries {
		if known := p.files[e.Name]; known != nil && known.Stamp == e.Stamp {
			unchanged = append(unchanged, e)
		}
	}
	w := &workshop{turns: p.reading}
	defer w.close()
	if _, failures := p.read(ctx, w, unchanged); failures != nil {
		return failures.join()
	}
	for _, was := range p.data {
		if now := p.files[was.Name]; now == nil || !now.has(was.bytes(false)) {
			return p.changing(was.Name)
		}
	}
	return nil
}

// blame explains a file that no server could load. That is no fault of one that has changed since it was read.
func (p *pass) blame(ctx context.Context, name, problem string) error {
	err := fmt.Errorf("no server could load a file: %s", problem)
	w := &workshop{turns: p.reading}
	defer w.close()
	if was := p.files[name]; was != nil {
		if now, failure := p.readFile(ctx, w, was.Entry); failure != nil || !now.has(was.bytes(false)) {
			was.Fresh = true // So it is read again.
			return fmt.Errorf("%w: %w", errChanging, err)
		}
	}
	return err
}
