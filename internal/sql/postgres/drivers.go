package postgres

// This file has the queries of drivers and tools that the gateway could not run as they are written.

import (
	"context"
	"fmt"
	"regexp"
	"strings"

	"github.com/tidemark/tidemark/internal/sql/duck"
)

// sessionCalls matches the words of a SELECT that only asks about the connection, or changes a setting.
var sessionCalls = regexp.MustCompile(`^select (?:pg_catalog ?\. ?)?(?:(pg_backend_pid) \( \)|(set_config) \( ('[\w.]+') , ('(?:[^']|'')*') , (true|false) \))$`)

// sessionCall returns the function of such a SELECT and then its arguments, or nil.
func (c command) sessionCall() []string {
	if c.verb() != "select" || len(c.words) > 13 {
		return nil
	}
	words := strings.Join(c.words, " ")
	match := sessionCalls.FindStringSubmatch(words)
	if match == nil {
		return signalCall(words)
	}
	return append([]string{match[1] + match[2]}, match[3:]...)
}

// shown returns the one column of a local command that gives a value, and nil for another.
func (c command) shown() []duck.Column {
	switch call := c.sessionCall(); {
	case c.verb() == "show":
		return []duck.Column{{Name: settingIn(c.words[1:]), Type: "VARCHAR"}}
	case call == nil:
		return nil
	case call[0] == "pg_backend_pid":
		return []duck.Column{{Name: call[0], Type: "INTEGER"}}
	case isSignal(call[0]):
		return []duck.Column{{Name: call[0], Type: "BOOLEAN"}}
	default:
		return []duck.Column{{Name: call[0], Type: "VARCHAR"}}
	}
}

// value runs such a command.
func (s *session) value(ctx context.Context, c command) (value, tag string, err error) {
	call := c.sessionCall()
	switch {
	case call == nil:
		value, err = s.show(ctx, c.shown()[0].Name)
		return value, "SHOW", err
	case call[0] == "pg_backend_pid":
		return fmt.Sprint(int32(s.id)), "SELECT 1", nil
	case isSignal(call[0]):
		return fmt.Sprint(s.signal(call[0], call[1])), "SELECT 1", nil
	}
	name := strings.ToLower(unquote(call[1]))
	err = s.set(ctx, name, unquote(call[2]), call[3] == "true")
	return s.settings.now[name], "SELECT 1", err
}

// asyncpgTypes begins the recursive query by which asyncpg learns of an array's type. Its parameter is an array of OIDs.
const asyncpgTypes = "WITH RECURSIVE typeinfo_tree(\n    oid, ns, name, kind, basetype, elemtype, elemdelim,\n    range_subtype, attrtypoids, attrnames, depth)"

// typesAndItems gives the same columns. There are no domains, ranges or composites, so it need only go from an array to its item.
const typesAndItems = `SELECT t.oid, 'pg_catalog' AS ns, t.typname AS name, t.typtype AS kind, NULL::BIGINT AS basetype, t.typelem AS elemtype,
	item.typdelim AS elemdelim, NULL::BIGINT AS range_subtype, NULL::TEXT[] AS attrtypoids, NULL::TEXT[] AS attrnames, (t.typelem = 0)::INTEGER AS depth,
	NULL::TEXT AS basetype_name, coalesce(item.typspelling, '-') AS elemtype_name, NULL::TEXT AS range_subtype_name
	FROM pg_type t LEFT JOIN pg_type item ON item.oid = t.typelem WHERE t.oid = ANY($1) OR t.typarray = ANY($1) ORDER BY depth DESC`
