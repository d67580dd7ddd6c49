// Package dialect gives a statement PostgreSQL's meaning, by rewriting it as one that means the same to DuckDB.
//
//	text ─Spell─▶ text ─parse─▶ tree ─Rewrite─▶ tree ─▶ planning
//
// Each expression is judged alone, by the types of its operands. If PostgreSQL has such a call, it gets PostgreSQL's
// value and type, or a refusal. If not, it is left to DuckDB. Servers run the result as they do any SQL.
package dialect

import (
	"context"
	"crypto/sha256"
	"errors"
	"slices"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/syntax"
)

// PostgreSQL rewrites statements. It remembers only what depends on none of them, and is safe for concurrent use.
type PostgreSQL struct {
	functions *syntax.Functions
	templates *lru.Cache[string, syntax.Node] // of the expressions in this package, by their text
	types     *lru.Cache[[sha256.Size]byte, string]
	midnights *lru.Cache[string, bool] // whether a zone has a day with two
}

// New returns one for the functions of this build's DuckDB.
func New(functions *syntax.Functions) *PostgreSQL {
	types, _ := lru.New[[sha256.Size]byte, string](8192) // Only a size below one is an error.
	templates, _ := lru.New[string, syntax.Node](1024)
	midnights, _ := lru.New[string, bool](1024)
	return &PostgreSQL{functions: functions, templates: templates, types: types, midnights: midnights}
}

// Names says what the names in a statement mean.
type Names struct {
	// Columns returns a table's, or nil if there is no such table.
	Columns func(table string) []duck.Column
	// Adapt puts definitions in place of the catalog's tables and functions. It is used only to find their types.
	Adapt func(query syntax.Node) (syntax.Node, error)
}

// rewriter has one statement. It notes its first error, after which what it returns means nothing.
type rewriter struct {
	*PostgreSQL
	Names
	ctx  context.Context
	conn *duck.Conn
	err  error

	// hasParameters says that some have no values yet.
	hasParameters bool
	// hasObjects says that some value so far is a [kind.object].
	hasObjects bool
	// renames says that each source is sent under a made-up name, since DuckDB would mistake some of their own.
	renames bool
	// columns counts those of the sources and results so far.
	columns int

	numerics Numerics
	// grouped has the [sortOf] each group, in the queries around an expression. DuckDB finds a group only if it is written alike, so these may have no other form.
	grouped []string
	// groupsByAll is set in a query that leaves it to DuckDB to find its groups, and groupsByColumns where each of its groups is a bare column.
	groupsByAll, groupsByColumns bool
	// carries says that subqueries may have hidden columns, and hidden counts those.
	carries bool
	hidden  int

	// widens says that a * is written out, and a set operation given more columns, to carry those further.
	widens bool
	// lacksForm says that some decision lacked a value's full form, and doubt is the refusal if nothing else could make it.
	lacksForm bool
	doubt     error

	// approximates says that some numeric so far is a double, and cuts that one is rounded in a DECIMAL.
	approximates, cuts bool
	// roots says that some such double is a root, a power or a logarithm, and rounds that one of any sort is rounded.
	// A statement that rounds one is rewritten twice, so that all of its expressions know.
	roots, rounds bool
	// powers says that one is a power, which multiplies its base's error by its exponent.
	powers bool
	// seemsWhole says that another may seem to be a whole number and not be, as a root or a logarithm to a whole base cannot until it is scaled.
	seemsWhole bool
	// reaches are those of the values so far. goesByReach says that a decision rests on those, and lostReach that an earlier pass lost one.
	// lostTwice says that it may have lost one within another.
	reaches                           []*reach
	goesByReach, lostReach, lostTwice bool
	// decides says that the statement tests such a double by its own digits. It is then rewritten again, with careful set.
	decides, careful bool
}

// Rewrite takes a query whose text went through [Spell]. One with parameters that have no values is fit only for finding their types.
// Its error is the context's, or a *syntax.Unsupported or *duck.Error.
func (p *PostgreSQL) Rewrite(ctx context.Context, conn *duck.Conn, query syntax.Node, names Names, numerics Numerics) (syntax.Node, error) {
	r := &rewriter{PostgreSQL: p, Names: names, ctx: ctx, conn: conn, numerics: numerics, carries: !goesByPlaces(query) && !hasStar(query)}
	r.hasParameters = awaitsValue(value{node: query})
	rewritten := r.pass(query)
	if r.lacksForm {
		r.widens, r.carries, r.decides = true, !goesByPlaces(query), false
		rewritten = r.pass(query)
	}
	if r.findLostReaches(); r.lostReach {
		rewritten = r.pass(query)
	}
	if r.careful = r.decides; r.decides || r.rounds {
		rewritten = r.pass(query)
	}
	if r.doubt != nil && !r.hasParameters {
		r.fail(r.doubt)
	}
	if r.hidden > 0 {
		rewritten = withoutUnread(rewritten)
	}
	if syntax.Size(rewritten) > syntax.MaxSize {
		r.fail(syntax.ErrSize)
	}
	return rewritten, r.err
}

// pass rewrites the whole statement, and begins again if that finds something that would show a hidden column, or a source to rename.
func (r *rewriter) pass(query syntax.Node) syntax.Node {
	r.hidden, r.doubt, r.reaches, r.columns = 0, nil, nil, 0
	renamed := r.renames
	rewritten, rel := r.query(query, nil)
	if r.hasObjects && slices.ContainsFunc(rel.columns, func(c column) bool { return c.kind().object != "" }) {
		r.refuse("a regclass or a regtype in this part of an answer", "add ::text or ::oid")
	}
	if r.err == nil && (!r.carries && r.hidden > 0 || r.renames != renamed) {
		return r.pass(query)
	}
	return rewritten
}

func (r *rewriter) fail(err error) {
	if r.err == nil {
		r.err = err
	}
}

func (r *rewriter) stopped() bool {
	r.fail(r.ctx.Err())
	return r.err != nil
}

// worked is for a statement that was only tried. If that is at fault, the user's own is too, and will say why.
func (r *rewriter) worked(err error) bool {
	_, unsupported := errors.AsType[*syntax.Unsupported](err)
	_, invalid := errors.AsType[*syntax.Invalid](err)
	if fault, ok := errors.AsType[*duck.Error](err); !unsupported && !invalid && (!ok || !fault.BlamesStatement()) {
		r.fail(err)
	}
	return err == nil
}
