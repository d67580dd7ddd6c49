package gateway

import (
	"context"
	"errors"
	"hash/maphash"
	"slices"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/sql/catalog"
	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/narrow"
	"github.com/tidemark/tidemark/internal/sql/scan"
	"github.com/tidemark/tidemark/internal/sql/split"
	"github.com/tidemark/tidemark/internal/sql/syntax"
)

// lesson is what DuckDB showed of an outline, while its tables had some descriptions. It has no rows, and nothing of a grant.
type lesson struct {
	shape *narrow.Shape // nil if it is not narrow
	// names are the tables' in the SQL. There are none if it is not narrow with any table.
	names  []string
	tables []*split.Table
}

type lessonKey struct {
	outline, variant, zone string
	postgres               bool // Some of its literals mean other values.
	dialect                client.Dialect
}

type lessons struct {
	known    *lru.Cache[lessonKey, lesson]
	learning sync.Map // From a key to a channel that is closed when that ends.
	// met has the hashes of variants that have come once.
	met   *lru.Cache[uint64, struct{}]
	zones narrow.Zones
}

// mostLessons bounds their memory, with [narrow.MostBytes].
const mostLessons = 1024

var variantSeed = maphash.MakeSeed()

func newLessons() *lessons {
	known, _ := lru.New[lessonKey, lesson](mostLessons) // That is above zero.
	met, _ := lru.New[uint64, struct{}](mostLessons)
	return &lessons{known: known, met: met}
}

// lessonOf returns one whose tables are as this attempt finds them, with its version and its client's grant.
// It leaves any error for DuckDB's way to meet and explain.
func (a *attempt) lessonOf(ctx context.Context, outline *narrow.Outline, dialect client.Dialect) lesson {
	key := lessonKey{outline: outline.Text, zone: a.Zone, postgres: a.Settings != nil, dialect: dialect}
	l := a.recallOrLearn(ctx, key, outline)
	if l.shape != nil {
		key.variant = l.shape.Variant(outline, a.Parameters)
	}
	if key.variant == "" {
		return l
	}
	// A variant is learned when it comes again. One for each statement would cost more than DuckDB's way, and push out the rest.
	if again, _ := a.lessons.met.ContainsOrAdd(maphash.Comparable(variantSeed, key), struct{}{}); !again && !a.lessons.known.Contains(key) {
		return lesson{}
	}
	return a.recallOrLearn(ctx, key, outline)
}

func (a *attempt) recallOrLearn(ctx context.Context, key lessonKey, outline *narrow.Outline) lesson {
	if l, ok := a.recall(key); ok {
		return l
	}
	// Many statements of a new outline can come at once, and each that learned it would start a worker.
	done := make(chan struct{})
	if other, busy := a.lessons.learning.LoadOrStore(key, done); busy {
		select {
		case <-other.(chan struct{}):
		case <-ctx.Done():
		}
	} else {
		defer close(done)
		defer a.lessons.learning.Delete(key)
	}
	if l, ok := a.recall(key); ok {
		return l
	}
	return a.learn(ctx, key, outline)
}

func (a *attempt) recall(key lessonKey) (lesson, bool) {
	l, ok := a.lessons.known.Get(key)
	then := l.tables
	l.tables = make([]*split.Table, len(then))
	for i, name := range l.names {
		var err error
		if l.tables[i], err = a.findAlone(name); err != nil {
			return lesson{}, true
		}
		ok = ok && l.tables[i].Equal(&then[i].Table)
	}
	return l, ok
}

func (a *attempt) learn(ctx context.Context, key lessonKey, outline *narrow.Outline) (l lesson) {
	if a.checkZone() != nil {
		return l
	}
	zone, err := a.lessons.zones.Of(ctx, a.db, a.Zone)
	if err != nil {
		return l
	}
	err = a.run(ctx, func(a *attempt, ctx context.Context, conn *duck.Conn, s split.Statement) (err error) {
		if s.Dialect == "" != (key.dialect == client.DuckDB) {
			return scan.ErrDeclined // The cluster's has just changed.
		}
		s.Find = func(name string) (*split.Table, error) {
			table, err := a.find(name)
			if err == nil && !slices.Contains(l.names, name) {
				l.names, l.tables = append(l.names, name), append(l.tables, new(*table))
			}
			return table, err
		}
		adapt := s.Adapt
		s.Adapt = func(query syntax.Node) (syntax.Node, error) {
			if a.readsSession(query) {
				return nil, errOfSession
			}
			return adapt(query)
		}
		if l.shape, err = narrow.Learn(ctx, conn, a.functions, s, outline, zone); errors.Is(err, errOfSession) {
			return nil
		}
		return err
	})
	if err != nil {
		return lesson{}
	}
	a.lessons.known.Add(key, l)
	return l
}

var errOfSession = errors.New("the statement reads its session")

// readsSession reports whether a query would be another for a stranger, as one with current_user is. Every client shares a shape, so it can have none.
func (a *attempt) readsSession(query syntax.Node) bool {
	own, err := a.catalog.Adapt(query, a.session())
	stranger := catalog.Session{User: a.Grant.Client + "?", Tables: func(func(string, []duck.Column) bool) {}}
	other, otherErr := a.catalog.Adapt(query, stranger)
	return err != nil || otherErr != nil || own.Key() != other.Key()
}
