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
	batches chan batch
	passed  bool // Some rows have gone into batches.
	// numerics are the columns to write as such, and explain puts a failure in the terms of the statement's dialect.
	numerics []int
	explain  func(error) error
	// These are set before batches is closed.
	verdict client.Answer
	err     error
}

// batch has either some of a result's rows, or the warnings that come before them.
type batch struct {
	rows     duck.Rows
	warnings []string
}

// beginStream asks again for a plan whose servers write the answer, and waits for its first rows.
func (a *attempt) beginStream(ctx context.Context, plan *split.Plan) error {
	a.answer.Columns, a.answer.Parts = plan.Columns, 1
	s := &stream{grant: a.Grant, batches: make(chan batch, batchesAhead), numerics: a.answer.findNumerics(a.described), explain: a.explain}
	var streaming context.Context
	streaming, s.cancel = context.WithCancel(context.WithoutCancel(ctx))
	a.answer.stream = s
	end := a.watches.stream(watchIn(ctx))
	go func() {
		defer close(s.batches)
		defer end()
		s.verdict, s.err = a.sendBy(streaming, plan.Parts[0], nil, s.once(func(ctx context.Context, q client.RouteQuery) (client.Answer, error) {
			q.TimeoutMS = routerTimeout(a.cfg.Timeout)
			return a.toRouter.StreamVersion(ctx, q, func(result io.Reader) error { return s.pass(ctx, result, len(plan.Columns)) })
		}))
	}()
	return a.answer.next(ctx)
}

// once keeps [attempt.sendBy] from asking again once rows have left, since they would come twice.
func (s *stream) once(ask asker) asker {
	return func(ctx context.Context, q client.RouteQuery) (client.Answer, error) {
		if s.passed {
			return client.Answer{}, &Refusal{Reason: Rejected, Message: order.HistoryHasTimeless + ", and other rows have been sent: run `tidemark table convert`, or leave out such rows"}
		}
		return ask(ctx, q)
	}
}

func (s *stream) pass(ctx context.Context, result io.Reader, columns int) error {
	warn := func(warnings []string) error { return s.put(ctx, batch{warnings: warnings}) }
	err := order.ReadStreamed(result, warn, func(exported []byte) (err error) {
		var rows duck.Rows
		if err := rows.Adopt(exported, columns); err != nil || rows.Len() == 0 {
			return err
		}
		if rows, err = asNumerics(rows, s.numerics); err != nil {
			return err
		}
		s.passed = true
		return s.put(ctx, batch{rows: rows})
	})
	if err != nil && !errors.Is(err, client.ErrBrokenOff) {
		return refusalOf(err)
	}
	return err
}

func (s *stream) put(ctx context.Context, next batch) error {
	select {
	case s.batches <- next:
		return nil
	case <-time.After(httpx.StallTimeout):
		return &Refusal{Reason: Timeout, Message: fmt.Sprintf("the client took none of the answer's rows for %v", httpx.StallTimeout)}
	case <-ctx.Done():
		return ctx.Err()
	}
}

// More reports whether the answer is streamed, and has yet to end. Until it has, it may still be refused, it has no counts or progress,
// and its Warnings are those of the streams whose rows it has reached.
func (a *Answer) More() bool { return a.stream != nil }

// Next replaces the Rows by a streamed answer's next, or else ends it, with no rows and perhaps a Refusal.
func (a *Answer) Next(ctx context.Context) { a.Refusal = refusalOf(a.next(ctx)) }

func (a *Answer) next(ctx context.Context) error {
	s, more := a.stream, true
	for a.Rows = (duck.Rows{}); more && a.Rows.Len() == 0; {
		var next batch
		select {
		case next, more = <-s.batches:
		case <-ctx.Done():
			more = false
		}
		a.Rows = next.rows
		a.warn(next.warnings)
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
		err = s.explain(s.err)
		a.count(s.verdict, s.grant)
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
