package gateway

// This file answers EXPLAIN, by asking the router for each part's route.

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/dustin/go-humanize/english"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/split"
	"github.com/tidemark/tidemark/internal/sql/syntax"
	"github.com/tidemark/tidemark/plan"
)

const explainWord = "EXPLAIN"

var explainColumns = []duck.Column{{Name: "QUERY PLAN", Type: "VARCHAR"}}

// firstWord returns a statement's first token that is no space or comment, and what follows it.
func firstWord(sql string) (word, rest string) {
	for rest = sql; rest != ""; {
		length := syntax.TokenLength(rest)
		word, rest = rest[:length], rest[length:]
		if strings.TrimSpace(word) != "" && !strings.HasPrefix(word, "--") && !strings.HasPrefix(word, "/*") {
			return word, rest
		}
	}
	return "", ""
}

// cutExplain takes EXPLAIN off a statement, and reports whether it was there.
func (s *Statement) cutExplain() bool {
	word, rest := firstWord(s.SQL)
	if !strings.EqualFold(word, explainWord) {
		return false
	}
	s.SQL = strings.TrimSpace(rest)
	return true
}

// asExplain turns what was learnt of a statement, without running it, into the same of its EXPLAIN.
func (a *Answer) asExplain() {
	if a.Columns != nil {
		a.Columns = explainColumns
	}
	if a.Separated != nil {
		a.Separated.SQL = explainWord + " " + a.Separated.SQL
	}
}

// hasOptions reports whether what follows EXPLAIN begins with options, in brackets or not.
func hasOptions(sql string) bool {
	word, rest := firstWord(sql)
	if word == "(" {
		word, _ = firstWord(rest)
	}
	return slices.Contains([]string{"analyze", "analyse", "verbose", "costs", "format", "buffers", "timing", "summary", "settings"}, strings.ToLower(word))
}

// explainPlan gives a line for each part, and runs none. Planning sees no rows of a subquery, so it counts the segments that those might prune.
func (a *attempt) explainPlan(ctx context.Context) error {
	if hasOptions(a.SQL) {
		return syntax.Refuse("EXPLAIN with ANALYZE or another option")
	}
	var lines []string
	err := a.run(ctx, func(a *attempt, ctx context.Context, conn *duck.Conn, s split.Statement) error {
		s.Plans, s.Whole = nil, true // A plan that was made without its subqueries' rows must not be kept.
		s.GathersNothing = true
		s.Gather = func(parts []*split.Part) error {
			for _, part := range parts {
				line, err := a.explainPart(ctx, part)
				if err != nil {
					return err
				}
				lines = append(lines, fmt.Sprintf("Part %d: %s", len(lines)+1, line))
			}
			return nil
		}
		_, err := split.New(ctx, conn, a.functions, s)
		return err
	})
	if err != nil {
		return err
	}
	if len(lines) == 0 {
		lines = []string{"It reads no table"}
	}
	a.answer.Columns = explainColumns
	for _, line := range lines {
		if err := a.answer.Rows.Add([]byte(line)); err != nil {
			return err
		}
	}
	return nil
}

func (a *attempt) explainPart(ctx context.Context, part *split.Part) (string, error) {
	route, err := a.sendBy(ctx, part, nil, func(ctx context.Context, q client.RouteQuery) (client.Answer, error) {
		q.Payload, q.ByID = nil, true
		return a.toRouter.Route(ctx, q)
	})
	if err != nil {
		return "", err
	}
	line := "reads the token's rows of " + duck.Name(part.Table.Name)
	if !a.hidesRows(part.Table) {
		line = a.explainRoute(part.Table.Name, route)
	}
	if part.MayPruneMore {
		line += "; a subquery's answer may prune more"
	}
	if part.First.Rows > 0 {
		line += fmt.Sprintf("; stops once it has the first %s by time", english.Plural(int(part.First.Rows), "row", ""))
	}
	for _, joined := range part.Joined {
		line += "; servers join all of " + duck.Name(joined.Name)
	}
	return line, nil
}

func (a *attempt) explainRoute(table string, route client.Answer) string {
	read, servers := 0, map[string]bool{}
	for _, half := range append(route.Halves, client.Half{Plan: route.Plan}) {
		for server, segments := range half.Plan {
			read, servers[server] = read+len(segments), true
		}
	}
	byBounds := route.RuledOut.ByBounds
	return fmt.Sprintf("reads %s of %s on %s; pruned %d by time or key and %d by bounds",
		english.Plural(read, "segment", ""), duck.Name(table), english.Plural(len(servers), "server", ""), a.segmentsOf(table)-read-byBounds, byBounds)
}

// segmentsOf counts a table's, or those of its halves.
func (a *attempt) segmentsOf(table string) int {
	t := a.snapshot.Table(table)
	if history, live, hybrid := plan.HalvesOf(t.Settings()); hybrid {
		return a.snapshot.Table(history).Len() + a.snapshot.Table(live).Len()
	}
	return t.Len()
}
