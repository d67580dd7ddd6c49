package gateway

// This file answers narrow statements, whose rows servers read with no DuckDB.

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/sql/dialect"
	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/narrow"
	"github.com/tidemark/tidemark/internal/sql/order"
	"github.com/tidemark/tidemark/internal/sql/scan"
	"github.com/tidemark/tidemark/internal/sql/split"
	"github.com/tidemark/tidemark/plan"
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
	query, tables, err := a.bind(ctx)
	if query == nil {
		a.maySelect = !a.cfg.NoScan && len(a.SQL) <= narrow.MostBytes
		return cmp.Or(err, scan.ErrDeclined)
	}
	for i, table := range tables {
		// A stream gets no rounds, and a token with a filter only after a plain part has been too large.
		if a.hidesRows(table) || len(a.streamsOf(a.snapshot.Table(table.Name))) > 0 {
			query.Parts[i].Plan.WantsFew = false
		}
	}
	answers, err := a.scanParts(ctx, query, tables)
	if err != nil {
		return err
	}
	results := make([][][]byte, len(answers))
	for i, answer := range answers {
		results[i] = answer.groups
	}
	rows, err := a.mergeGroups(ctx, query, results)
	if err == nil && query.NeedsFinish() {
		rows, err = a.finishScan(ctx, query, rows)
	}
	if err != nil {
		return err
	}
	a.answer.Columns, a.answer.Rows, a.answer.Parts, a.answer.Scanned = query.Columns(), rows, len(answers), true
	for _, answer := range answers {
		a.answer.count(answer.Answer, a.Grant)
		a.answer.warn(answer.warnings)
	}
	return nil
}

// bind returns no query for a statement that is not narrow. Otherwise it returns the table of each part too.
func (a *attempt) bind(ctx context.Context) (*narrow.Query, []*split.Table, error) {
	if a.cfg.NoScan || a.numerics != dialect.InDecimals || len(a.SQL) > narrow.MostBytes {
		return nil, nil, nil
	}
	chosen, err := a.dialectOf(ctx, a.Statement)
	if err != nil {
		return nil, nil, err
	}
	sql, spelt := a.SQL, true
	if chosen == client.PostgreSQL {
		sql, err = dialect.Spell(sql)
		spelt = err == nil
	}
	outline, ok := narrow.OutlineOf(sql)
	if !ok || !spelt {
		return nil, nil, nil
	}
	l := a.lessonOf(ctx, &outline, chosen)
	if l.shape == nil {
		return nil, nil, nil
	}
	query := l.shape.Bind(&outline, a.Parameters, a.now())
	if query == nil {
		return nil, nil, nil
	}
	tables := make([]*split.Table, len(query.Parts))
	for i, part := range query.Parts {
		tables[i] = l.tables[slices.Index(l.names, part.Table)]
		if part.ReadsTooMuch(tables[i].Bounded) || i > 0 && !a.isSmall(tables[i]) {
			return nil, nil, nil
		}
		// Servers would decline a formula beside a filter.
		if filter, _ := a.filterOf(tables[i].Name); len(filter) > 0 && len(part.Plan.Formulas) > 0 {
			return nil, nil, nil
		}
	}
	return query, tables, nil
}

// mostLookedUp bounds the rows of a joined table, all of which may come to the gateway for each statement.
const mostLookedUp = 1 << 16

// isSmall is false for a table whose size the snapshot does not give.
func (a *attempt) isSmall(table *split.Table) bool {
	t, rows := a.snapshot.Table(table.Name), int64(0)
	if _, _, hybrid := plan.HalvesOf(t.Settings()); hybrid || t.HasGrowing() || t.Len() > mostJoinedSegments {
		return false
	}
	for segment := range t.All() {
		rows += segment.Rows
	}
	return rows <= mostLookedUp
}

// scanParts sends them at once.
func (a *attempt) scanParts(ctx context.Context, query *narrow.Query, tables []*split.Table) ([]scanned, error) {
	answers, errs := make([]scanned, len(tables)), make([]error, len(tables))
	send := func(i int) {
		answers[i], errs[i] = a.scanUnlessDeclined(ctx, a.partOf(&query.Parts[i], tables[i]), &query.Parts[i].Plan)
	}
	var others sync.WaitGroup
	for i := 1; i < len(tables); i++ {
		others.Go(func() { send(i) })
	}
	send(0)
	others.Wait()
	if refusal, ok := errors.AsType[*Refusal](errs[len(errs)-1]); ok && len(errs) > 1 && refusal.Reason == Overloaded {
		return nil, scan.ErrDeclined // One part may have been refused for the other's sake.
	}
	return answers, cmp.Or(errs...)
}

// scanned is a part's answer, with each server's groups.
type scanned struct {
	client.Answer
	groups   [][]byte
	warnings []string
}

func (a *attempt) scanPart(ctx context.Context, part *split.Part, plan *scan.Plan) (s scanned, err error) {
	s.Answer, err = a.sendBy(ctx, part, plan, a.queryPastFallen)
	if refusal, ok := errors.AsType[*Refusal](err); ok && (refusal.Reason == TooLarge || refusal.Reason == Rejected) {
		return s, errServersDeclined // DuckDB's rows may take less room, and a server of an earlier release has no scan.
	} else if mayBeCold(s.Answer) {
		return s, scan.ErrDeclined
	} else if err != nil {
		return s, err
	}
	for _, body := range s.Results {
		result, err := order.ParseResult(body)
		if err != nil || len(result.Rows) == 0 {
			return s, errServersDeclined
		}
		s.groups, s.warnings = append(s.groups, result.Rows), append(s.warnings, result.Warnings...)
	}
	return s, nil
}

// mayBeCold reports whether servers could answer in SQL what they did not scan. One that has yet to decode a column says
// that it lacks the segments, and a refusal tells only of the last server that was asked for each.
func mayBeCold(answer client.Answer) bool {
	return answer.Reason == Incomplete && answer.Missing != nil &&
		!slices.ContainsFunc(answer.Missing.Segments, func(s client.MissingSegment) bool { return s.Reason == string(plan.NoReplica) })
}

func (a *attempt) mergeGroups(ctx context.Context, query *narrow.Query, results [][][]byte) (duck.Rows, error) {
	merger, err := query.Take(results)
	bytes := merger.Bytes()
	if err != nil || bytes > a.cfg.groupMemory() {
		return duck.Rows{}, cmp.Or(err, scan.ErrDeclined)
	}
	if err := a.groups.Acquire(ctx, bytes); err != nil {
		return duck.Rows{}, err
	}
	defer a.groups.Release(bytes)
	rows, err := merger.Rows(ctx)
	if errors.Is(err, duck.ErrTooLarge) && query.NeedsFinish() { // The answer may be far smaller than its groups.
		err = scan.ErrDeclined
	}
	return rows, err
}

// finishScan declines after any error, so that DuckDB's way gives it in the dialect's words, or tries again in doubles.
func (a *attempt) finishScan(ctx context.Context, query *narrow.Query, groups duck.Rows) (rows duck.Rows, _ error) {
	conn, err := a.db.Connect()
	if err != nil {
		return rows, err
	}
	defer conn.Close()
	if err = conn.SetZone(ctx, a.Zone); err == nil {
		rows, err = query.Finish(ctx, conn, groups)
	}
	if err != nil {
		return rows, cmp.Or(ctx.Err(), scan.ErrDeclined)
	}
	return rows, nil
}

func (a *attempt) partOf(query *narrow.Part, table *split.Table) *split.Part {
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
