package postgres

// A cursor is a portal that SQL names. It goes only forward, and its query runs when it is declared.

import (
	"context"
	"fmt"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"
)

// declare takes the words after DECLARE.
func (s *session) declare(ctx context.Context, c command, words []string) error {
	name, err := nameIn(words[:min(1, len(words))])
	if err != nil {
		return err
	}
	words = words[1:]
	cut(&words, "no scroll")
	hold := cut(&words, "cursor with hold for")
	if !hold && !cut(&words, "cursor without hold for") && !cut(&words, "cursor for") || len(words) == 0 {
		return fail(notSupported, "this form of DECLARE is not supported: write DECLARE name CURSOR FOR SELECT ...")
	}
	query := c.after(len(c.words) - len(words))
	switch {
	case !hold && s.status == idle:
		return fail(noTransaction, "DECLARE CURSOR can only be used in transaction blocks")
	case query.isLocal() || name == "":
		return fail(syntaxError, "a cursor needs a name and a query")
	case s.portals[name] != nil:
		return fail(duplicatePortal, "cursor %q already exists", name)
	case len(s.portals) >= mostPortals:
		return errPortals
	}
	p := &portal{statement: &statement{command: query}, sql: query.sql, bound: true, hold: hold, bytes: len(c.sql)}
	if err := s.run(ctx, p); err != nil {
		return err
	}
	s.keepPortal(name, p)
	return nil
}

func (s *session) cursor(words []string) (name string, _ *portal, err error) {
	if name, err = nameIn(words); err != nil {
		return "", nil, err
	}
	p, err := s.portal(name)
	return name, p, err
}

// fetch serves a FETCH in a simple query.
func (s *session) fetch(ctx context.Context, c command) error {
	if err := s.mayRun(c); err != nil {
		return err
	}
	words, most := c.words[1:], 1
	_ = cut(&words, "forward") || cut(&words, "next")
	if count, err := strconv.Atoi(strings.Join(words[:min(1, len(words))], "")); err == nil && count > 0 {
		words, most = words[1:], count
	} else if cut(&words, "all") {
		most = 0
	}
	if _ = cut(&words, "from") || cut(&words, "in"); len(words) != 1 {
		return fail(notSupported, "a cursor goes only forward: write FETCH count FROM name")
	}
	_, p, err := s.cursor(words)
	if err == nil {
		err = s.run(ctx, p)
	}
	if err != nil {
		return err
	}
	p.formats = nil
	s.Send(description(p.columns, nil))
	count, err := s.sendStamped(ctx, p, most)
	if err == nil {
		s.Send(&pgproto3.CommandComplete{CommandTag: fmt.Append(nil, "FETCH ", count)})
	}
	return err
}

// closeCursor takes the words after CLOSE.
func (s *session) closeCursor(words []string) (tag string, _ error) {
	if cut(&words, "all") {
		s.closeWhere(func(p *portal) bool { return p.ran })
		return "CLOSE CURSOR ALL", nil
	}
	name, _, err := s.cursor(words)
	if err == nil {
		s.closePortal(name)
	}
	return "CLOSE CURSOR", err
}
