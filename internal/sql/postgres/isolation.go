package postgres

// Under REPEATABLE READ, every statement of a transaction names the version of its first.
// Nothing writes, so that is SERIALIZABLE too.

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/tidemark/tidemark/client"
)

var (
	repeatable = []string{"repeatable read", "serializable"}
	levels     = append([]string{"read committed", "read uncommitted"}, repeatable...)
)

// transaction is what lasts until one ends.
type transaction struct {
	isolation string
	// version is that of its first statement, once that has been answered.
	version uint64
	began   time.Time

	savepoints []savepoint
}

// named returns the [gateway.Statement.Version] of the next statement.
func (t *transaction) named() uint64 {
	if !slices.Contains(repeatable, t.isolation) {
		return 0
	}
	return cmp.Or(t.version, client.CurrentVersion)
}

// now returns the [gateway.Statement.Now] of the next statement. As in PostgreSQL, it stands still at every level.
func (t *transaction) now(sent time.Time) time.Time {
	if t.began.IsZero() {
		t.began = sent
	}
	return t.began
}

// setModes takes those of BEGIN or SET TRANSACTION. An isolation level goes to the given setting.
func (s *session) setModes(ctx context.Context, words []string, setting string) error {
	others := []string{"read only", "read write", "not deferrable", "deferrable", ","}
	for len(words) > 0 {
		if slices.ContainsFunc(others, func(mode string) bool { return cut(&words, mode) }) {
			continue
		}
		i := slices.IndexFunc(levels, func(level string) bool { return cut(&words, "isolation level "+level) })
		if i < 0 {
			return fail(syntaxError, "syntax error at or near %.100q", words[0])
		}
		if err := s.set(ctx, setting, levels[i], false); err != nil {
			return err
		}
	}
	return nil
}

// isolate sets the level of the transaction under way.
func (s *settings) isolate(level string) error {
	if s.transaction.version != 0 && level != s.transaction.isolation {
		return fail(activeTransaction, "SET TRANSACTION ISOLATION LEVEL must be called before any query")
	}
	s.transaction.isolation, s.now[isolation] = level, level
	return nil
}
