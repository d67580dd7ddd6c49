package split

// DuckDB 2.0.1 ignores the time zone in most casts between an instant in nanoseconds and a type with no zone,
// as in `ts >= DATE '2024-03-02'`. With microseconds it does not.

import (
	"encoding/json"
	"regexp"
	"slices"
	"strings"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/schema"
	"github.com/tidemark/tidemark/internal/sql/syntax"
)

// keepToZone has a query that makes such a cast read its tables' instants in microseconds.
// As with any narrower type, servers fail it on a value that this would change.
func (p *planner) keepToZone(query syntax.Node) {
	if !slices.ContainsFunc(p.tables, (*Table).HasNanoInstants) || !p.mayIgnoreZone(query) {
		return
	}
	for _, t := range p.tables {
		t.Columns = slices.Clone(t.Columns)
		for i, column := range t.Columns {
			t.Columns[i].Type = strings.ReplaceAll(column.Type, schema.NanoInstant, schema.Instant)
		}
		p.standIn(t)
	}
}

// mayIgnoreZone asks for the bound plan, since only that has the casts which the query implies.
func (p *planner) mayIgnoreZone(query syntax.Node) bool {
	sql := p.print(query)
	if p.err != nil || p.isInUTC() {
		return false
	}
	text, err := p.conn.Row(p.ctx, "SELECT json_serialize_plan("+duck.Text(sql)+", optimize := false)::VARCHAR")
	var plan map[string]any
	return !p.worked(err) || json.Unmarshal([]byte(text[0]), &plan) != nil || plan["error"] != false || hasZonelessCast(plan)
}

func (p *planner) isInUTC() bool {
	zone, err := p.conn.Row(p.ctx, "SELECT current_setting('TimeZone')")
	p.fail(err)
	return err == nil && (zone[0] == "UTC" || zone[0] == "Etc/UTC")
}

var (
	// These match the types from which, and to which, DuckDB's cast is wrong.
	wrongFrom = regexp.MustCompile(`"id":"(DATE|TIMESTAMP(_S|_SEC|_MS)?)"`)
	wrongTo   = regexp.MustCompile(`"id":"(TIME|TIME_NS|TIME WITH TIME ZONE|TIMESTAMP_(S|SEC|MS))"`)
)

func hasZonelessCast(node any) bool {
	switch node := node.(type) {
	case []any:
		return slices.ContainsFunc(node, hasZonelessCast)
	case map[string]any:
		if node["type"] == "OPERATOR_CAST" {
			from, _ := json.Marshal(node["arguments"]) // They came from JSON.
			to, _ := json.Marshal(node["return_type"])
			if strings.Contains(string(to), schema.NanoInstant) && wrongFrom.Match(from) || strings.Contains(string(from), schema.NanoInstant) && wrongTo.Match(to) {
				return true
			}
		}
		for _, child := range node {
			if hasZonelessCast(child) {
				return true
			}
		}
	}
	return false
}
