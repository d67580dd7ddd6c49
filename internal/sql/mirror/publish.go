package mirror

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/backoff"
	"github.com/tidemark/tidemark/internal/sql/source"
	"github.com/tidemark/tidemark/internal/store/refusal"
)

// looksPerSettle is how often a pass that waits lists its folder.
const looksPerSettle = 3

// publish sends a change once later listings have borne out the one that it was made from.
func (p *pass) publish(ctx context.Context, change client.Change) (version uint64, err error) {
	c := candidate{p.activity, p.effect()}
	if err := p.await(ctx, &c); err != nil {
		return 0, err
	}
	// Loads may take any time. But a dead server never says that a file is no longer the one named, so the folder must.
	for try := 1; ; try++ {
		if err := p.checkIntact(ctx, &c); err != nil {
			return 0, err
		}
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
		if err := p.look(ctx); err != nil {
			return 0, err
		}
	}
}

func (p *pass) await(ctx context.Context, c *candidate) error {
	for !p.rolled && backoff.Sleep(ctx, p.cfg.Settle/looksPerSettle) {
		if err := p.look(ctx); err != nil {
			return err
		}
		switch c.judge(&p.activity, p.cfg.Settle) {
		case publish:
			return nil
		case beginAgain:
			return p.unsettledBy(p.activity.example)
		case wait:
			if p.activity.changed == p.activity.last {
				_ = p.readLast(ctx) // So that it counts if a new file goes again. The next pass reports those that cannot be read.
			}
			if time.Since(p.began) > 2*p.cfg.Settle {
				p.notices.held(p.name, c.doubt(&p.activity), longWait*p.cfg.Settle)
			}
		}
	}
	return ctx.Err()
}

func (p *pass) readLast(ctx context.Context) error {
	w := &workshop{turns: p.reading}
	defer w.close()
	_, err := p.read(ctx, w, p.activity.last.entries)
	return err
}

func (c *candidate) doubt(now *activity) string {
	switch {
	case c.losesRows:
		return "rows have gone, and a job may yet write them again"
	case len(now.last.jobs) > 0:
		return fmt.Sprintf("%q shows that a job has not finished", now.last.jobs[0].marker)
	}
	return "its files keep changing"
}

// checkIntact finds each of a pass's files unchanged in the last listing. It reads again those that were too new for a stamp to show that.
func (p *pass) checkIntact(ctx context.Context, c *candidate) error {
	if p.activity.lost != c.lost && !p.rolled {
		return p.unsettledBy(p.activity.example)
	}
	w := &workshop{turns: p.reading}
	defer w.close()
	own := slices.DeleteFunc(slices.Clone(p.activity.last.entries), func(e source.Entry) bool {
		known := p.files[e.Name]
		return known == nil || known.Stamp != e.Stamp
	})
	if _, err := p.read(ctx, w, own); err != nil {
		return err
	}
	for _, was := range p.data {
		now := p.files[was.Name]
		if now == nil && p.rolled && p.isPublished(was) {
			continue
		}
		if now == nil || now.bytes != was.bytes {
			p.activity = activity{} // It has missed a change.
			return p.unsettledBy(was.Name)
		}
	}
	return nil
}

func (p *pass) unsettledBy(name string) error {
	return fmt.Errorf("%w, such as %q", errUnsettled, p.folder.URI(name))
}

// blame explains a file that no server could load. That is no fault of one that has changed since it was read.
func (p *pass) blame(ctx context.Context, name, problem string) error {
	err := fmt.Errorf("no server could load a file: %s", problem)
	w := &workshop{turns: p.reading}
	defer w.close()
	if was := p.files[name]; was != nil {
		if now, failure := p.readFile(ctx, w, was.Entry); failure != nil || now.bytes != was.bytes {
			was.Fresh = true // So it is read again.
			return fmt.Errorf("%w: %w", errUnsettled, err)
		}
	}
	return err
}
