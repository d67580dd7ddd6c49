package ingest

import (
	"context"
	"crypto/rand"
	"errors"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/sql/mirror"
)

// storePatience outlasts the store's wait for loads.
const storePatience = 20 * time.Second

// send makes one more attempt at a change. Servers may need many to read a backlog, and only a change with the same id
// finds their loads. So the change keeps its id, unless it is refused for good.
func send(ctx context.Context, store *client.Store, change *client.Change) (uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, storePatience)
	defer cancel()
	if change.ID == "" {
		base, err := store.Base(ctx)
		if err != nil {
			return 0, err
		}
		change.ID, change.Base = rand.Text(), &base
	}
	// Apply would hide the store's reply, since an earlier attempt may yet commit. If one does, the next listing shows it.
	version, err := store.ApplyNew(ctx, *change)
	if !worthRepeating(err) {
		change.ID = ""
	}
	return version, err
}

// worthRepeating reports whether the same id may yet pass. A new id is always safe, since a change drops its growing segments by name.
func worthRepeating(err error) bool {
	return mirror.MayPassLater(err) && !errors.Is(err, client.ErrUnknownBase)
}
