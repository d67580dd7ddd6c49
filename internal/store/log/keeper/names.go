package keeper

import (
	"context"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/internal/backoff"
)

const (
	// indexEvery bounds the backlog that a change may find in a name index.
	indexEvery = 100 * time.Millisecond
	// A table that is being imported is left until it has been quiet this long.
	// Building its index once costs a fifth of keeping it up with each change.
	indexQuiet = time.Second
)

// unindexed is the tables whose name indexes may be behind the head, each with
// the earliest time to catch up.
type unindexed map[string]time.Time

func (u unindexed) note(v Version, now time.Time) {
	bulk := v.isBulk()
	for i := range v.Delta.Tables {
		name := v.Delta.Tables[i].Name
		if _, noted := u[name]; bulk {
			u[name] = now.Add(indexQuiet)
		} else if !noted {
			u[name] = now
		}
	}
}

func (u unindexed) takeDue(now time.Time) (names []string) {
	for name, at := range u {
		if !at.After(now) {
			names = append(names, name)
			delete(u, name)
		}
	}
	return names
}

// keepNamesIndexed builds every table's name index and keeps it close behind
// the head, so that a new leader has none to build but that of a table being
// imported. Applying a version reads no index, so a follower's may lag freely.
func (k *Keeper) keepNamesIndexed(ctx context.Context) {
	var due []string
	_, loaded := k.cfg.History.Head()
	for t := range loaded.Tables() {
		due = append(due, t.Name())
	}
	for {
		var building errgroup.Group
		building.SetLimit(max(1, runtime.GOMAXPROCS(0)/4))
		for _, name := range due {
			building.Go(func() error {
				if _, head := k.cfg.History.Head(); ctx.Err() == nil {
					head.Stored(name).Lookup("")
				}
				return nil
			})
		}
		_ = building.Wait()
		if !backoff.Sleep(ctx, indexEvery) {
			return
		}
		k.mu.Lock()
		due = k.unindexed.takeDue(time.Now())
		k.mu.Unlock()
	}
}
