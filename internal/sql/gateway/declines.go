package gateway

// Servers find that a scan has too many groups only by gathering them, which can take as long as DuckDB's answer.
// So this file remembers for a while which large statements they declined. See journal/statements-in-duckdb.md.

import (
	"context"
	"errors"
	"fmt"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/tidemark/tidemark/internal/sql/scan"
	"github.com/tidemark/tidemark/internal/sql/split"
	"github.com/tidemark/tidemark/internal/sql/syntax"
)

// errServersDeclined is for a scan that would fare no better once its columns were decoded.
var errServersDeclined = fmt.Errorf("%w, as a server found", scan.ErrDeclined)

const mostDeclines = 256

type declinedStatement struct{ sql, parameters, zone, table string }

// decline holds while the statement's segments have so many rows.
type decline struct {
	rows int64
	at   time.Time
}

func newDeclines() *lru.Cache[declinedStatement, decline] {
	declines, _ := lru.New[declinedStatement, decline](mostDeclines) // That is above zero.
	return declines
}

// scanUnlessDeclined is scanPart. A client with a filter neither leaves a trace here nor meets one, since rowsIn gives it none.
func (a *attempt) scanUnlessDeclined(ctx context.Context, part *split.Part, plan *scan.Plan) (scanned, error) {
	key := func() declinedStatement {
		return declinedStatement{a.SQL, syntax.Node{"all": syntax.List(a.Parameters...)}.Key(), a.Zone, part.Table.Name}
	}
	if a.declines.Len() > 0 {
		if last, ok := a.declines.Peek(key()); ok && time.Since(last.at) < a.sizes.declineLasts && last.rows == a.rowsIn(part) {
			return scanned{}, scan.ErrDeclined
		}
	}
	s, err := a.scanPart(ctx, part, plan)
	if errors.Is(err, errServersDeclined) {
		if rows := a.rowsIn(part); rows >= a.sizes.manyRows {
			a.declines.Add(key(), decline{rows, time.Now()})
		}
	}
	return s, err
}
