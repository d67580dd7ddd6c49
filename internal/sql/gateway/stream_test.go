package gateway

import (
	"bytes"
	"context"
	"io"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/order"
	"github.com/tidemark/tidemark/internal/sql/tenant"
	"github.com/tidemark/tidemark/internal/testkit"
)

// streamedResult is a server's, of one row.
func streamedResult(t *testing.T, warnings ...string) *bytes.Buffer {
	db := testkit.Must(duck.Open(duck.Config{Memory: 1 << 28}))
	defer db.Close()
	conn := testkit.Must(db.Connect())
	defer conn.Close()
	before, after := order.Frame(warnings)
	result := bytes.NewBuffer(before)
	testkit.Check(order.WriteStreamed(result, func(w io.Writer) error { return conn.Export(t.Context(), "SELECT 1", w) }))
	result.Write(after)
	return result
}

func TestAStreamsWarningComesNoLaterThanItsRows(t *testing.T) {
	s := &stream{grant: tenant.Everything(), cancel: func() {}, batches: make(chan batch, 2)}
	testkit.Check(s.pass(t.Context(), streamedResult(t, "it has stalled"), 1))
	a := Answer{stream: s}
	if a.Next(t.Context()); a.Rows.Len() != 1 || len(a.Warnings) != 1 {
		t.Errorf("%d rows came with %q", a.Rows.Len(), a.Warnings)
	}
}

func TestAStreamThatHasPassedOnRowsIsNotAskedForAgain(t *testing.T) {
	s := &stream{batches: make(chan batch, 2)}
	ask := s.once(func(ctx context.Context, _ client.RouteQuery) (client.Answer, error) {
		testkit.Check(s.pass(ctx, streamedResult(t), 1))
		return client.Answer{Status: client.Refused, Reason: Rejected, Error: order.HistoryHasTimeless}, client.ErrBrokenOff
	})
	_, _ = ask(t.Context(), client.RouteQuery{})
	if _, err := ask(t.Context(), client.RouteQuery{}); len(s.batches) != 1 || !strings.Contains(refusalOf(err).Message, "table convert") {
		t.Errorf("the row came %d times, and then %v", len(s.batches), err)
	}
}
