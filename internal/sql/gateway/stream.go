package gateway

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/netx/httpx"
	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/order"
	"github.com/tidemark/tidemark/internal/sql/split"
	"github.com/tidemark/tidemark/internal/sql/tenant"
)

// batchesAhead lets the next rows be decoded while the last are written out.
const batchesAhead = 4

// stream is the rest of an answer that is too long to hold. Servers write all of its
// rows, so it takes none of the gateway's workers, however slow its client is.
type stream struct {
	grant   *tenant.Grant
	cancel  context.CancelFunc
	batches chan duck.Rows
	// These are set before batches is closed.
	verdict  client.Answer
	warnings []string
	err      error
}

// beginStream asks again for a plan whose servers write the answer, and waits for its first rows.
func (a *attempt) beginStream(ctx context.Context, plan *split.Plan) error {
	s := &stream{grant: a.Grant, batches: make(chan duck.Rows, batchesAhead)}
	var streaming context.Context
	streaming, s.cancel = context.WithCancel(context.WithoutCancel(ctx))
	go func() {
		defer close(s.batches)
		s.verdict, s.err = a.sendBy(streaming, plan.Parts[0], nil, func(ctx context.Context, q client.RouteQuery) (client.Answer, error) {
			q.TimeoutMS = routerTimeout(a.cfg.Timeout)
			return a.toRouter.StreamVersion(ctx, q, func(result io.Reader) error { return s.pass(ctx, result, len(plan.Columns)) })
		})
	}()
	a.answer.Columns, a.answer.Parts, a.answer.stream = plan.Columns, 1, s
	return a.answer.next(ctx)
}

func (s *stream) pass(ctx context.Context, result io.Reader, columns int) error {
	warnings, err := order.ReadStreamed(result, func(exported []byte) error {
		var rows duck.Rows
		if err := rows.Adopt(exported, columns); err != nil || rows.Len() == 0 {
			return err
		}
		select {
		case s.batches <- rows:
			return nil
		case <-time.After(httpx.StallTimeout):
			return &Refusal{Reason: Timeout, Message: fmt.Sprintf("the client took none of the answer's rows for %v", httpx.StallTimeout)}
		case <-ctx.Done():
			return ctx.Err()
		}
	})
	s.warnings = order.FewWarnings(append(s.warnings, warnings...))
	if err != nil && !errors.Is(err, client.ErrBrokenOff) {
		return refusalOf(err)
	}
	return err
}

// More reports whether the answer is streamed, and has yet to end. Until it has, it may still be refused, and has no counts, progress or Warnings.
func (a *Answer) More() bool { return a.stream != nil }

// Next replaces the Rows by a streamed answer's next, or else ends it, with no rows and perhaps a Refusal.
func (a *Answer) Next(ctx context.Context) { a.Refusal = refusalOf(a.next(ctx)) }

func (a *Answer) next(ctx context.Context) error {
	s, more := a.stream, false
	select {
	case a.Rows, more = <-s.batches:
	case <-ctx.Done():
	}
	var err error
	switch {
	case ctx.Err() != nil:
		err = ctx.Err()
	case s.grant.Ended():
		err = &Refusal{Reason: Unauthorized, Message: "the token has expired, or the gateway no longer has its key"}
	case more:
		return nil
	default:
		err = s.err
		a.count(s.verdict)
		a.warn(s.warnings)
	}
	a.Close()
	return err
}

// Close stops the work on an answer that is no longer wanted.
func (a *Answer) Close() {
	if a.stream != nil {
		a.stream.cancel()
		a.stream, a.Rows = nil, duck.Rows{}
	}
}
