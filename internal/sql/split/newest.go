package split

// This file lets a part that ends in ORDER BY time LIMIT n leave segments unread. See plan.Narrowing.

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/syntax"
	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
)

// FillFirst fills the table of a part that has a First, in up to three tries. narrow is [plan.Planner.Narrow]
// for the part's query, and gather is a [Statement.Gather] for one try. It returns how many segments the last left unread.
func (part *Part) FillFirst(ctx context.Context, conn *duck.Conn, narrow func(*plan.Narrowing) (plan.Query, int), gather func(try *Part) error) (unread int, _ error) {
	for n := (plan.Narrowing{First: part.First}); ; {
		q, unread := narrow(&n)
		try := *part
		try.Start, try.End = q.Start, q.End
		if err := gather(&try); err != nil || unread == 0 {
			return 0, err
		}
		rows, last, err := part.firstRows(ctx, conn)
		if err != nil || n.Enough(time.Now(), rows, last) {
			return unread, err
		}
		if err := conn.Exec(ctx, "DELETE FROM "+duck.Name(part.Into)); err != nil {
			return 0, err
		}
	}
}

// spans are those of the tries of [Part.FillFirstByClock].
var spans = []time.Duration{time.Hour, 24 * time.Hour, 32 * 24 * time.Hour}

// FillFirstByClock is [Part.FillFirst] for a client that may learn nothing of segments' ranges. Its tries go by the statement alone:
// the range's last hour up to now, then its last day and month, and then all of it. For the oldest rows they begin at its start.
func (part *Part) FillFirstByClock(ctx context.Context, conn *duck.Conn, now time.Time, gather func(try *Part) error) error {
	for _, span := range spans {
		try := *part
		if !part.First.Oldest {
			try.Start = max(part.Start+span.Milliseconds(), min(part.End, now.UnixMilli())) - span.Milliseconds()
		} else if part.Start != placement.NoStart {
			try.End = min(part.End-span.Milliseconds(), part.Start) + span.Milliseconds()
		}
		if try.Start == part.Start && try.End == part.End {
			break
		}
		if err := gather(&try); err != nil {
			return err
		}
		rows, last, err := part.firstRows(ctx, conn)
		if err != nil || rows >= part.First.Rows && last != placement.NoStart && try.Start <= last && last < try.End {
			return err
		}
		if err := conn.Exec(ctx, "DELETE FROM "+duck.Name(part.Into)); err != nil {
			return err
		}
	}
	return gather(part)
}

// firstRows counts the wanted rows that the part's table has, and returns the millisecond of the last.
func (part *Part) firstRows(ctx context.Context, conn *duck.Conn) (rows, last int64, _ error) {
	extreme, direction := "min", "DESC"
	if part.First.Oldest {
		extreme, direction = "max", "ASC"
	}
	wanted := fmt.Sprintf("SELECT %s AS t FROM %s WHERE t IS NOT NULL ORDER BY t %s LIMIT %d", duck.Name(part.timeAs), duck.Name(part.Into), direction, part.First.Rows)
	found, err := conn.Row(ctx, fmt.Sprintf("SELECT n::VARCHAR, (%s)::VARCHAR FROM (SELECT count(*) AS n, %s(t) AS t FROM (%s))", part.Table.Millis("t"), extreme, wanted))
	if err != nil {
		return 0, 0, err
	}
	if last, err = strconv.ParseInt(found[1], 10, 64); err != nil { // There is none, or it is infinite.
		last = placement.NoStart
	}
	rows, err = strconv.ParseInt(found[0], 10, 64)
	return rows, last, err
}

// noteFirst gives a pushed query's part its First, if servers send only the rows that come first by the driver's time.
func (p *planner) noteFirst(s *pushed, driver syntax.Node, conditions []syntax.Node, into string) {
	table, alias, modifiers := meaningOf(driver).table, driver.Text("alias"), s.server.Children("modifiers")
	isDriver := func(n syntax.Node) bool { return meaningOf(n) == meaningOf(driver) }
	if table.Time == "" || len(modifiers) != 2 || modifiers[0].Type() != "ORDER_MODIFIER" || !slices.ContainsFunc(keptSources(s.server.Child("from_table")), isDriver) {
		return
	}
	order := modifiers[0].Children("orders")[0]
	column, _ := table.Column(table.Time)
	timeAs := s.names[syntax.Column(alias, column.Name).Key()]
	// A row with no time may be in any segment. It comes last, unless it is asked for first; and no comparison lets it pass.
	nullsLead := strings.HasSuffix(order.Text("null_order"), "FIRST") && len(testsOf(conditions, duck.Fold(alias), table.Time)) == 0
	if timeAs == "" || nullsLead || !s.meansTime(order.Child("expression"), driver) {
		return
	}
	digits, _ := modifiers[1].Child("limit").Literal("INTEGER")
	part := p.partInto(into)
	part.First.Rows, _ = strconv.ParseInt(digits, 10, 64) // thin wrote it.
	part.First.Oldest, part.timeAs = !strings.HasPrefix(order.Text("type"), "DESC"), timeAs
}

// meansTime reports whether an expression of ORDER BY is surely the driver's time. There, a number or a bare name may mean a selected item.
func (s *pushed) meansTime(expression, driver syntax.Node) bool {
	items, path := s.last.Children("select_list"), expression.Names("column_names")
	if digits, is := expression.Literal("INTEGER"); is {
		n, _ := strconv.Atoi(digits)
		return n >= 1 && n <= len(items) && len(items) == len(s.columns) && !hasStar(s.last["select_list"]) && s.isTime(items[n-1], driver)
	}
	if len(path) != 1 {
		return s.isTime(expression, driver)
	}
	named := false
	for _, item := range items {
		isPlainStar := item.Class() == "STAR" && !item.Is("columns") && item.Text("alias") == "" && item.Len("replace_list")+item.Len("rename_list") == 0
		if !isPlainStar && hasStar(item) || nameOf(item) == path[0] && !s.isTime(item, driver) {
			return false
		}
		named = named || nameOf(item) == path[0]
	}
	return named || s.isTime(expression, driver)
}

// nameOf returns the folded name of a selected item that has an alias or is a column.
func nameOf(item syntax.Node) string {
	if path := item.Names("column_names"); item.Text("alias") == "" && len(path) > 0 {
		return path[len(path)-1]
	}
	return duck.Fold(item.Text("alias"))
}

// isTime reports whether an expression is the driver's time column, and could be no other source's.
func (s *pushed) isTime(expression, driver syntax.Node) bool {
	path, name := expression.Names("column_names"), duck.Fold(meaningOf(driver).table.Time)
	mayHaveIt := func(source syntax.Node) bool {
		m := meaningOf(source)
		if m.table == nil {
			return true
		}
		_, has := m.table.Column(name)
		return has && m != meaningOf(driver)
	}
	if slices.Equal(path, []string{name}) {
		return !slices.ContainsFunc(visible(s.server.Child("from_table")), mayHaveIt)
	}
	return slices.Equal(path, []string{duck.Fold(driver.Text("alias")), name})
}
