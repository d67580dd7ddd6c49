package gateway

// This file answers narrow statements, with no DuckDB here or on servers.

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/sql/narrow"
	"github.com/tidemark/tidemark/internal/sql/order"
	"github.com/tidemark/tidemark/internal/sql/scan"
	"github.com/tidemark/tidemark/internal/sql/split"
)

// groupMemory bounds the groups of all narrow statements together.
func (cfg *Config) groupMemory() int64 { return min(cfg.Memory/4, scan.MostBytes) }

// ask fills in the answer by the scan if it can, and otherwise by DuckDB.
func (a *attempt) ask(ctx context.Context) error {
	if err := a.scan(ctx); !errors.Is(err, scan.ErrDeclined) {
		return err
	}
	return a.askDuckDB(ctx)
}

// scan declines only before it has added anything to the answer that DuckDB's way would not.
func (a *attempt) scan(ctx context.Context) error {
	outline, ok := narrow.OutlineOf(a.SQL)
	if !ok || a.cfg.NoScan {
		return scan.ErrDeclined
	}
	// PostgreSQL's dialect rewrites a statement by its values too, so what one statement shows does not hold for its outline.
	if dialect, err := a.dialectOf(ctx, a.Statement); err != nil || dialect != client.DuckDB {
		return cmp.Or(err, scan.ErrDeclined)
	}
	l := a.lessonOf(ctx, &outline)
	if l.shape == nil {
		return scan.ErrDeclined
	}
	query := l.shape.Bind(&outline, a.Parameters, a.now())
	if query == nil {
		return scan.ErrDeclined
	}
	answer, err := a.sendOrder(ctx, a.partOf(query, l.table), &query.Plan)
	if refusal, ok := errors.AsType[*Refusal](err); ok && (refusal.Reason == TooLarge || refusal.Reason == Rejected) {
		return scan.ErrDeclined // DuckDB's rows may take less room, and a server of an earlier release has no scan.
	} else if err != nil {
		return err
	}
	results := make([][]byte, len(answer.Results))
	var warnings []string
	for i, body := range answer.Results {
		result, err := order.ParseResult(body)
		if err != nil || len(result.Rows) == 0 {
			return scan.ErrDeclined
		}
		results[i], warnings = result.Rows, append(warnings, result.Warnings...)
	}
	bytes := query.Plan.BytesToMerge(results)
	if bytes > a.cfg.groupMemory() {
		return scan.ErrDeclined
	}
	if err := a.groups.Acquire(ctx, bytes); err != nil {
		return err
	}
	defer a.groups.Release(bytes)
	a.answer.Columns, a.answer.Parts, a.answer.Scanned = query.Columns(), 1, true
	a.answer.count(answer)
	a.answer.warn(warnings)
	return query.Rows(ctx, results, &a.answer.Rows)
}

func (a *attempt) partOf(query *narrow.Query, table *split.Table) *split.Part {
	part := &split.Part{Table: &split.Table{Name: table.Name, Table: query.Read}, Keys: query.Keys(), Where: query.Where(table.Bounded)}
	part.Start, part.End = query.Range()
	// Servers apply the grant's filter, as they do to any part, and so must be told of its columns.
	filter, _ := a.filterOf(table.Name)
	for _, name := range slices.Sorted(maps.Keys(filter)) {
		if column, _ := table.Column(name); part.Table.Place(name) < 0 {
			part.Table.Columns = append(part.Table.Columns, column)
		}
	}
	return part
}
