package postgres

import (
	"context"
	"slices"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/jackc/pgx/v5/pgtype"

	"github.com/tidemark/tidemark/internal/sql/catalog"
	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/syntax"
)

// The most that a connection may keep prepared.
const mostStatements, mostStatementBytes = 4096, 32 << 20

// sampleBytes is about the size of a value that is made up for a parameter.
const sampleBytes = 400

// statement is a prepared one. It is split afresh each time that it runs, with its values as literals, so they prune as literals do.
type statement struct {
	command
	// parameters has nil for one of no known type. Its value is then read as a quoted literal would be.
	parameters []*catalog.Type
	// columns are those that the client has been told, and may rely on from then on.
	columns []duck.Column
	// described are the values with which they were found.
	described []syntax.Node
	size      int
}

func (s *session) parse(ctx context.Context, message *pgproto3.Parse) error {
	delete(s.statements, "")
	st := &statement{size: len(message.Name) + len(message.Query)}
	switch commands := commandsIn(message.Query); {
	case len(commands) > 1:
		return fail(syntaxError, "cannot insert multiple commands into a prepared statement")
	case s.statements[message.Name] != nil:
		return fail(duplicateStatement, "prepared statement %.100q already exists", message.Name)
	case len(commands) == 1:
		st.command = commands[0]
	}
	if err := s.mayRun(st.command); err != nil {
		return err
	}
	if err := s.findParameters(ctx, st, message.ParameterOIDs); err != nil {
		return err
	}
	st.size += sampleBytes * len(st.parameters)
	if err := s.checkRoom(1, st.size); err != nil {
		return err
	}
	s.statements[message.Name] = st
	s.Send(&pgproto3.ParseComplete{})
	return nil
}

// checkRoom refuses to keep so many more statements and bytes, if that is past the limits.
func (s *session) checkRoom(statements, size int) error {
	for _, other := range s.statements {
		size += other.size
	}
	if len(s.statements)+statements > mostStatements || size > mostStatementBytes {
		return fail(limitExceeded, "a connection may keep %d prepared statements, of %d MiB in all", mostStatements, mostStatementBytes>>20)
	}
	return nil
}

// findParameters prefers the types that the client gives to those that the statement implies.
func (s *session) findParameters(ctx context.Context, st *statement, given []uint32) error {
	if st.isLocal() {
		return nil
	}
	answer, err := s.ask(ctx, s.server.gateway.Infer, st.sql, nil)
	if err != nil {
		return err
	}
	st.parameters = make([]*catalog.Type, max(len(given), len(answer.Parameters)))
	for i, kind := range answer.Parameters {
		if kind != "" {
			st.parameters[i] = catalog.TypeOf(kind)
		}
	}
	for i, oid := range given {
		if oid == 0 || oid == pgtype.UnknownOID {
			continue
		}
		if st.parameters[i] = catalog.TypeByOID(oid); st.parameters[i] == nil {
			return fail(notSupported, "the type of parameter $%d, whose OID is %d, is not supported", i+1, oid)
		}
	}
	return nil
}

func (s *session) statement(name string) (*statement, error) {
	if st := s.statements[name]; st != nil {
		return st, s.mayRun(st.command)
	}
	return nil, fail(unknownStatement, "prepared statement %.100q does not exist", name)
}

func (s *session) describe(ctx context.Context, message *pgproto3.Describe) error {
	if message.ObjectType == 'P' {
		p, err := s.portal(ctx, message.Name)
		if err == nil {
			s.Send(description(p.columns, p.formats))
		}
		return err
	}
	st, err := s.statement(message.Name)
	if err == nil && st.columns == nil {
		err = s.findColumns(ctx, st)
	}
	if err != nil {
		return err
	}
	oids := make([]uint32, len(st.parameters))
	for i, t := range st.parameters {
		if t != nil {
			oids[i] = t.OID
		}
	}
	s.Send(&pgproto3.ParameterDescription{ParameterOIDs: oids})
	s.Send(description(st.columns, nil))
	return nil
}

// findColumns makes up values. NULL comes second, since DuckDB forgets the type of some calls on it.
func (s *session) findColumns(ctx context.Context, st *statement) error {
	if st.isLocal() {
		st.columns = st.shown()
		return nil
	}
	var samples, nulls []syntax.Node
	for _, t := range st.parameters {
		samples, nulls = append(samples, sample(t)), append(nulls, null(t))
	}
	st.described = samples
	answer, err := s.ask(ctx, s.server.gateway.Describe, st.sql, samples)
	if err != nil && len(nulls) > 0 {
		st.described = nulls
		answer, err = s.ask(ctx, s.server.gateway.Describe, st.sql, nulls)
	}
	st.columns = answer.Columns
	return err
}

// shown returns the column of a SHOW, and nil for another local command.
func (c command) shown() []duck.Column {
	if c.verb() != "show" {
		return nil
	}
	return []duck.Column{{Name: settingIn(c.words[1:]), Type: "VARCHAR"}}
}

// checkColumns refuses rows that the client would misread, since it has been told of other columns.
func (s *session) checkColumns(ctx context.Context, st *statement, columns []duck.Column) error {
	same := slices.EqualFunc(st.columns, columns, func(told, c duck.Column) bool { return holds(catalog.TypeOf(told.Type), catalog.TypeOf(c.Type)) })
	sameName := func(told, c duck.Column) bool { return told.Name == c.Name }
	// A column with no alias is named for its text, values and all.
	if same && !slices.EqualFunc(st.columns, columns, sameName) {
		answer, err := s.ask(ctx, s.server.gateway.Describe, st.sql, st.described)
		if err != nil {
			return err
		}
		same = slices.EqualFunc(st.columns, answer.Columns, sameName)
	}
	if !same {
		// Drivers know these words, and this routine, and prepare the statement again.
		return &fault{code: notSupported, message: "cached plan must not change result type", routine: "RevalidateCachedQuery"}
	}
	return nil
}

func (s *session) forget(message *pgproto3.Close) {
	if message.ObjectType == 'P' {
		delete(s.portals, message.Name)
	} else {
		delete(s.statements, message.Name)
	}
	s.Send(&pgproto3.CloseComplete{})
}
