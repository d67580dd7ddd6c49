package split_test

import (
	"context"
	"errors"
	"testing"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/split"
)

// fuse closes a connection once it has been looked at so many times, as it is around each call to DuckDB.
type fuse struct {
	context.Context
	conn *duck.Conn
	left int
}

func (f *fuse) Err() error {
	if f.left--; f.left == 0 {
		f.conn.Close()
	}
	return nil
}

func TestAStatementIsNotBlamedForADatabaseThatHasGone(t *testing.T) {
	r, failures := newRig(t, nil), 0
	for looks := 1; ; looks++ {
		ctx := &fuse{t.Context(), r.connect(r.last, ""), looks}
		_, err := split.Columns(ctx, ctx.conn, r.functions, split.Statement{SQL: "SELECT 1"})
		if ctx.conn.Close(); err == nil {
			break
		}
		failures++
		if fault, ok := errors.AsType[*duck.Error](err); !ok || fault.BlamesStatement() {
			t.Errorf("after %d looks: %v", looks, err)
		}
	}
	if failures == 0 {
		t.Error("no call failed")
	}
}
