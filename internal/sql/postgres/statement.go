package postgres

import (
	"context"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/jackc/pgx/v5/pgtype"

	"github.com/tidemark/tidemark/internal/sql/catalog"
	"github.com/tidemark/tidemark/internal/sql/duck"
)

// The most that a connection may keep prepared.
const mostStatements, mostStatementBytes = 4096, 32 << 20

// sampleBytes is about the size of a value that is made up for a parameter.
const sampleBytes = 400

// statement is a prepared one. Its values become literals each time that it runs, so they prune as literals do.
type statement struct {
	command
	// parameters has nil for one of no known type. Its value is then read as a quoted literal would be.
	parameters []*catalog.Type
	// stated are the types that the client gave.
	stated []uint32
	// implied are those that the parameters' places give, as [sureTypes] leaves them.
	implied []*catalog.Type
	// told are the columns that the client was last told, and may rely on.
	told []duck.Column
	// described says that it asked for those of the statement itself, which hold for all of its runs.
	described bool
	named     bool
	size      int
}

// isStated reports whether the client gave a parameter's type.
func (st *statement) isStated(i int) bool {
	return i < len(st.stated) && st.stated[i] != 0 && st.stated[i] != pgtype.UnknownOID
}

func (s *session) parse(ctx context.Context, message *pgproto3.Parse) error {
	if message.Name == "" {
		delete(s.statements, "")
	}
	st := &statement{stated: slices.Clone(message.ParameterOIDs), named: message.Name != "", size: len(message.Name) + len(message.Query)}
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
	if strings.HasPrefix(st.sql, asyncpgTypes) {
		st.sql, st.stated = typesAndItems, []uint32{pgtype.OIDArrayOID}
	}
	// One with no name is about to run, which shows any error in it. If it has its values written in, it is new each time.
	if message.Name != "" || len(message.ParameterOIDs) > 0 || strings.ContainsAny(st.sql, "$?") {
		if err := s.findParameters(ctx, st); err != nil {
			return err
		}
	}
	st.size += sampleBytes * len(st.parameters)
	if err := s.checkRoom(st.size); err != nil {
		return err
	}
	s.statements[message.Name] = st
	s.Send(&pgproto3.ParseComplete{})
	return nil
}

// checkRoom refuses to keep one more statement, if that is past the limits.
func (s *session) checkRoom(size int) error {
	for _, other := range s.statements {
		size += other.size
	}
	if len(s.statements) >= mostStatements || size > mostStatementBytes {
		return fail(limitExceeded, "a connection may keep %d prepared statements, of %d MiB in all", mostStatements, mostStatementBytes>>20)
	}
	return nil
}

// findParameters prefers the types that the client gives to those that the statement implies.
func (s *session) findParameters(ctx context.Context, st *statement) error {
	if st.isLocal() {
		return nil
	}
	answer, err := s.ask(ctx, s.server.gateway.Infer, st.sql, nil)
	if err != nil {
		return err
	}
	st.parameters = make([]*catalog.Type, max(len(st.stated), len(answer.Parameters)))
	for i, kind := range answer.Parameters {
		if kind != "" {
			st.parameters[i] = parameterType(kind)
		}
	}
	st.implied = sureTypes(st.sql, st.parameters)
	for i, oid := range st.stated {
		if !st.isStated(i) {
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
		p, err := s.portal(message.Name)
		if err == nil {
			p.asked = true
			err = s.run(ctx, p)
		}
		if err == nil {
			s.Send(description(p.columns, p.formats))
		}
		return err
	}
	st, err := s.statement(message.Name)
	if err == nil && st.told == nil {
		err = s.findColumns(ctx, st)
	}
	if err != nil {
		return err
	}
	st.described = true
	oids := make([]uint32, len(st.parameters))
	for i, t := range st.parameters {
		if t != nil {
			oids[i] = t.OID
		}
	}
	s.Send(&pgproto3.ParameterDescription{ParameterOIDs: oids})
	s.Send(description(st.told, nil))
	return nil
}

func (s *session) forget(message *pgproto3.Close) {
	if message.ObjectType == 'P' {
		s.closePortal(message.Name)
	} else {
		delete(s.statements, message.Name)
	}
	s.Send(&pgproto3.CloseComplete{})
}
