package bulk

import (
	"bytes"
	"context"
	"fmt"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/store/refusal"
)

const (
	// importChangeBytes is about 6,000 segments: small enough that other
	// writers wait only tens of milliseconds behind one.
	importChangeBytes = 1 << 20
	progressEvery     = 250 * time.Millisecond
)

// Import is the difference between a file, known to be good, and the store.
type Import struct {
	counts      client.ImportProgress
	servers     []string
	puts, drops *spool
}

// Close frees the disk that im uses.
func (im *Import) Close() {
	for _, s := range [...]*spool{im.puts, im.drops} {
		if s != nil {
			s.close()
		}
	}
}

// Commit makes the difference, as many changes. It calls report at the start,
// from time to time, and last with Done or Error set, which it also returns.
func (im *Import) Commit(ctx context.Context, write Write, report func(client.ImportProgress)) client.ImportProgress {
	now := im.counts
	declarations := &batcher{write: write, maxBytes: importChangeBytes}
	// The check on shrinking has been made, on the file as a whole.
	segments := &batcher{write: write, maxBytes: importChangeBytes, fields: `,"force":true`, skip: alreadyDropped}
	finished := make(chan error, 1)
	go func() { finished <- im.commit(ctx, declarations, segments) }()
	tick := time.NewTicker(progressEvery)
	defer tick.Stop()
	for {
		report(now)
		if now.Done || now.Error != "" {
			return now
		}
		var err error
		select {
		case <-tick.C:
		case err = <-finished:
			now.Done = err == nil
		}
		var version uint64
		now.Committed, version = segments.progress()
		if now.Version = max(now.Version, version); err != nil {
			now.Error = fmt.Sprintf("the import stopped after %d segments, and can be run again: %v", now.Committed, err)
		}
	}
}

// commit drops last, so that a segment is never gone before its successor is in.
func (im *Import) commit(ctx context.Context, declarations, segments *batcher) error {
	if im.counts.DryRun {
		return nil
	}
	err := declarations.run(ctx, func(add func([]byte) error) (err error) {
		for i := 0; i < len(im.servers) && err == nil; i++ {
			err = add(encode(client.Op{Op: client.OpServer, Server: im.servers[i], State: client.Up}))
		}
		return err
	})
	if err == nil {
		err = segments.run(ctx, im.puts.replay)
	}
	if err == nil {
		err = segments.run(ctx, im.drops.replay)
	}
	return err
}

// alreadyDropped lets a prune pass over what another writer has dropped since.
func alreadyDropped(no *refusal.Error, op []byte) bool {
	return no.Code == refusal.Invalid && bytes.HasPrefix(op, []byte(`{"op":"drop"`))
}
