package gateway

import (
	"context"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/narrow"
	"github.com/tidemark/tidemark/internal/sql/split"
)

// lesson is what DuckDB showed of an outline, while its table had some description. It has no rows, and nothing of a grant.
type lesson struct {
	shape *narrow.Shape // nil if it is not narrow
	from  string        // the table's name in the SQL
	table *split.Table  // nil if it is not narrow with any table
}

type lessonKey struct {
	outline, zone string
	postgres      bool // Some of its literals mean other values.
}

type lessons struct {
	known    *lru.Cache[lessonKey, lesson]
	learning sync.Map // From a key to a channel that is closed when that ends.
}

// mostLessons bounds their memory, with [narrow.MostBytes].
const mostLessons = 1024

func newLessons() *lessons {
	known, _ := lru.New[lessonKey, lesson](mostLessons) // That is above zero.
	return &lessons{known: known}
}

// lessonOf returns one whose table is as this attempt finds it, with its version and its client's grant.
// It leaves any error for DuckDB's way to meet and explain.
func (a *attempt) lessonOf(ctx context.Context, outline *narrow.Outline) lesson {
	key := lessonKey{outline.Text, a.Zone, a.Settings != nil}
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

func (a *attempt) recall(key lessonKey) (l lesson, ok bool) {
	if l, ok = a.lessons.known.Get(key); l.table == nil {
		return l, ok
	}
	table, err := a.findAlone(l.from)
	if err != nil {
		return lesson{}, true
	}
	return lesson{l.shape, l.from, table}, table.Equal(&l.table.Table)
}

func (a *attempt) learn(ctx context.Context, key lessonKey, outline *narrow.Outline) (l lesson) {
	err := a.run(ctx, func(a *attempt, ctx context.Context, conn *duck.Conn, s split.Statement) (err error) {
		s.Find = func(name string) (_ *split.Table, err error) {
			l.from = name
			l.table, err = a.find(name)
			return l.table, err
		}
		l.shape, err = narrow.Learn(ctx, conn, a.functions, s, outline, a.Zone)
		return err
	})
	if err != nil {
		return lesson{}
	}
	a.lessons.known.Add(key, l)
	return l
}
