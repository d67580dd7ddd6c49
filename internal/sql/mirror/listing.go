package mirror

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tidemark/tidemark/internal/sql/source"
)

// errUnsettled means that files changed under a pass, so that another may succeed.
var errUnsettled = errors.New("its files kept changing")

// listing is one walk of a folder. That is no snapshot: it can miss a file that moves, or find it twice.
type listing struct {
	began, ended time.Time
	identity     string
	entries      []source.Entry // By name.
	jobs         []job
}

// look adds a listing to the table's activity.
func (t *table) look(ctx context.Context) error {
	defer t.asking.take()()
	next, err := t.list(ctx)
	for try := 1; errors.Is(err, fs.ErrNotExist) && try < mostTries; try++ { // Something may only have gone during the walk.
		next, err = t.list(ctx)
	}
	if err != nil {
		t.activity = activity{} // Time that was not watched is not quiet.
		return fmt.Errorf("nothing is dropped, since the listing failed: %w", err)
	}
	bodies := sync.OnceValue(next.bodies)
	t.activity.observe(next, func(e source.Entry) bool {
		known := t.files[e.Name]
		// A file that no pass has taken may only have had a temporary name.
		return known != nil && len(known.Stored) > 0 && (t.examined[e.Name] != nil || !bodies()[e.Body])
	})
	return nil
}

func (l *listing) bodies() map[string]bool {
	bodies := map[string]bool{}
	for _, e := range l.entries {
		if e.Body != "" && mayBeData(e) {
			bodies[e.Body] = true
		}
	}
	return bodies
}

func (t *table) list(ctx context.Context) (_ *listing, err error) {
	l := &listing{began: time.Now()}
	// This comes first, so that the next listing shows a swap during the walk.
	if l.identity, err = t.folder.Identity(); err != nil {
		return nil, err
	}
	if l.entries, err = t.folder.Walk(ctx); err != nil {
		return nil, err
	}
	slices.SortFunc(l.entries, byName)
	l.jobs, l.ended = jobsIn(l.entries), time.Now()
	return l, nil
}

func byName(a, b source.Entry) int { return strings.Compare(a.Name, b.Name) }

// find looks for the same kind of entry, since a bucket may have an object and a folder of one name.
func (l *listing) find(like source.Entry) (_ source.Entry, found bool) {
	i, _ := slices.BinarySearchFunc(l.entries, like, byName)
	for ; i < len(l.entries) && l.entries[i].Name == like.Name; i++ {
		if l.entries[i].Folder == like.Folder {
			return l.entries[i], true
		}
	}
	return source.Entry{}, false
}

// lostSince names a file that was read and is now gone or overwritten, or a folder whose place another has taken.
func (l *listing) lostSince(before *listing, wasRead func(source.Entry) bool) (name string, found bool) {
	for _, was := range before.entries {
		now, still := l.find(was)
		if now.Stamp != was.Stamp && (wasRead(was) || was.Folder && still) {
			return was.Name, true
		}
	}
	return "", l.identity != before.identity
}

// differenceFrom counts hidden files too, since rsync and others write under such names.
func (l *listing) differenceFrom(before *listing) (name string, found bool) {
	for _, pair := range [][2]*listing{{l, before}, {before, l}} {
		for _, e := range pair[0].entries {
			if other, has := pair[1].find(e); !has || other.Stamp != e.Stamp || other.Size != e.Size {
				return e.Name, true
			}
		}
	}
	return "", false
}
