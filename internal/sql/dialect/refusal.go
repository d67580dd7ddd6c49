package dialect

import (
	"strings"

	"github.com/tidemark/tidemark/internal/sql/division"
	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/syntax"
)

const (
	inDialect = " in PostgreSQL's dialect: "
	orChoose  = ", or SET tidemark.dialect = duckdb"
	// refusalMark stands on both sides of a refusal in the text of DuckDB's error.
	refusalMark = "<tidemark refuses>"
)

// Refusal is for valid PostgreSQL whose meaning cannot be given.
type Refusal struct{ what, advice string }

func (r *Refusal) Error() string {
	return r.what + " is not supported" + inDialect + r.advice + orChoose
}

// RefusalIn returns the one that a running statement raised, if DuckDB's message is of that.
func RefusalIn(message string) (string, bool) {
	unread := strings.Contains(message, "Could not convert string") && strings.Contains(message, " to "+decimalKind(mostDigits, places).duck)
	if unread || strings.Contains(message, division.ErrLarge.Error()) {
		return (&Refusal{"a quotient or a cast to numeric whose value is not a number below 1e20", "work in float8"}).Error(), true
	}
	if strings.Contains(message, division.ErrPlaces.Error()) {
		return (&Refusal{"sorting or testing a quotient or a root of a numeric whose places are not known", roundOrFloat}).Error(), true
	}
	if strings.Contains(message, "Function with name "+duck.FunctionPrefix) {
		return (&Refusal{"a quotient of each row, on a server of an earlier release,", "upgrade the servers first"}).Error(), true
	}
	_, rest, _ := strings.Cut(message, refusalMark)
	refusal, _, found := strings.Cut(rest, refusalMark)
	return refusal, found
}

// refuse fails the statement for what it says, whatever its parameters are.
func (r *rewriter) refuse(what, advice string) value {
	r.fail(&Refusal{what, advice})
	return typed(syntax.Null(), nullKind)
}

// unless returns v, but fails the statement at a row where a condition holds.
// It does so by a cast, since DuckDB takes no call of error inside TRY, or in an alias that is used again.
func (r *rewriter) unless(condition value, what, advice string, v value) value {
	message := quoted(refusalMark + (&Refusal{what, advice}).Error() + refusalMark)
	guarded := r.sql("CASE WHEN CASE WHEN $1 THEN CAST($2 AS BOOLEAN) ELSE true END THEN $3 END", condition, message, v)
	guarded.kind = v.kind
	return guarded
}

// refuseLater is for a statement that must still bind: it may have a made-up value for a parameter, or an error that DuckDB explains better.
func (r *rewriter) refuseLater(what, advice string, v value) value {
	return r.unless(r.sql("true"), what, advice, v)
}
