// Package bulk does the jobs that may be too big for one change: importing a
// placement, and reverting a run of versions. Both come down to ordinary
// changes, so they meet the same checks and run on any member.
package bulk

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/internal/store/refusal"
)

const (
	// inFlight changes overlap one's loading with another's commit.
	inFlight = 6
	// outagePatience is how long one change is sent again while the store says 503.
	outagePatience = time.Minute
	maxUnconfirmed = 3
	maxSkips       = 200 // In one change.
)

// Write commits the change in body, and returns its version or a refusal.
type Write func(ctx context.Context, body []byte) (uint64, error)

// batcher packs ops into changes and commits them, in no particular order.
type batcher struct {
	write    Write
	maxBytes int
	fields   string // More fields of each change, each after a comma.
	// skip, if set, may have the op that a refusal blames left out.
	skip func(no *refusal.Error, op []byte) bool

	ctx   context.Context
	group *errgroup.Group
	ops   [][]byte
	bytes int

	mu        sync.Mutex
	committed int
	version   uint64
}

// run commits the ops that feed adds, and waits for them all. add keeps its op.
func (b *batcher) run(ctx context.Context, feed func(add func(op []byte) error) error) error {
	b.group, b.ctx = errgroup.WithContext(ctx)
	b.group.SetLimit(inFlight)
	err := feed(b.add)
	if err == nil {
		b.flush()
	}
	if failed := b.group.Wait(); failed != nil {
		return failed
	}
	return err
}

func (b *batcher) add(op []byte) error {
	if b.bytes+len(op) > b.maxBytes {
		b.flush()
	}
	b.ops, b.bytes = append(b.ops, op), b.bytes+len(op)+1
	return b.ctx.Err()
}

func (b *batcher) flush() {
	if ops := b.ops; len(ops) > 0 {
		b.group.Go(func() error { return b.commit(ops) })
	}
	b.ops, b.bytes = nil, 0
}

func (b *batcher) commit(ops [][]byte) error {
	opening := fmt.Appendf(nil, `{"id":"bulk-%s"%s,"ops":[`, rand.Text(), b.fields)
	giveUp := time.Now().Add(outagePatience)
	for skips, unconfirmed := 0, 0; len(ops) > 0; {
		version, err := b.write(b.ctx, bodyOf(opening, ops))
		no, refused := errors.AsType[*refusal.Error](err)
		switch {
		case err == nil:
			b.mu.Lock()
			defer b.mu.Unlock()
			b.committed, b.version = b.committed+len(ops), max(b.version, version)
			return nil
		case !refused || b.ctx.Err() != nil:
			return err
		case no.Code == refusal.Unconfirmed && unconfirmed < maxUnconfirmed:
			unconfirmed++
		case (no.Code == refusal.Unavailable || no.Code == refusal.Busy) && time.Now().Before(giveUp):
			time.Sleep(100 * time.Millisecond)
		case no.Op != nil && skips < maxSkips && b.skipped(no, ops[*no.Op]):
			ops, skips = slices.Delete(ops, *no.Op, *no.Op+1), skips+1
		default:
			no.Op = nil // It counts within a change that the caller never saw.
			return no
		}
	}
	return nil
}

func bodyOf(opening []byte, ops [][]byte) []byte {
	size := len(opening) + 1
	for _, op := range ops {
		size += len(op) + 1
	}
	body := append(make([]byte, 0, size), opening...)
	for _, op := range ops {
		body = append(append(body, op...), ',')
	}
	return append(body[:len(body)-1], "]}"...)
}

func (b *batcher) skipped(no *refusal.Error, op []byte) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.skip != nil && b.skip(no, op)
}

func (b *batcher) progress() (committed int, version uint64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.committed, b.version
}
