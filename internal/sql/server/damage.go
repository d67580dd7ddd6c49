package server

// DuckDB checks nothing that it reads from Parquet, and most damage decodes. So a file is compared with its
// checksum at a start, after a statement has failed on it, after anything has written to it, and by turns in the background.
// blocks.go checks what each statement has read, and look.go that the files are there.

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/internal/backoff"
	"github.com/tidemark/tidemark/internal/sql/source"
)

var errChanged = errors.New("the copy has changed since it was loaded")

// stamp changes with any write to a file. No program can set it back.
type stamp struct {
	inode   uint64
	size    int64
	changed unix.Timespec
}

func stampOf(path string) (stamp, error) {
	var stat unix.Stat_t
	err := unix.Stat(path, &stat)
	return stamp{stat.Ino, stat.Size, stat.Ctim}, err
}

// checksumOf also returns the stamp from before it read the file.
func checksumOf(path string, blocks *blockSums) (sum string, _ stamp, _ error) {
	before, err := stampOf(path)
	if err != nil {
		return "", before, err
	}
	file, err := os.Open(path)
	if err != nil {
		return "", before, err
	}
	defer file.Close()
	sum, err = source.SHA256(io.TeeReader(file, blocks))
	return sum, before, err
}

// checkBytes reads a replica's files whole.
func (r *replica) checkBytes() error {
	for _, p := range r.pieces {
		blocks := new(blockSums)
		sum, at, err := checksumOf(p.path, blocks)
		if err != nil {
			return err
		}
		if sum != p.sha256 {
			p.checked.Store(nil) // For the queries that are reading it.
			return errChanged
		}
		p.blocks.Store(blocks)
		p.checked.Store(&at)
	}
	return nil
}

// checkIfTouched is checkBytes, unless each file has the stamp that it had at its last check.
func (r *replica) checkIfTouched() error {
	for _, p := range r.pieces {
		now, err := stampOf(p.path)
		if then := p.checked.Load(); err != nil || then == nil || now != *then {
			return r.checkBytes()
		}
	}
	return nil
}

// verify returns an error unless all the replicas pass a check. It gives up those that are damaged.
func (e *engine) verify(ctx context.Context, check func(*replica) error, replicas ...*replica) (failure error) {
	for _, r := range replicas {
		if ctx.Err() != nil {
			return ctx.Err()
		}
		err := check(r)
		if err == nil {
			continue
		}
		failure = fmt.Errorf("the segment with id %d: %w", r.ID, err)
		// Other errors, such as a lack of descriptors, say nothing of the file. Even these may pass, but
		// a sealed replica's file stays, for its next load to find. A growing one's would not.
		if errors.Is(err, errChanged) || errors.Is(err, fs.ErrNotExist) || errors.Is(err, unix.EIO) && !r.Growing {
			e.giveUp(r, err)
		}
	}
	return failure
}

// giveUp stops holding a damaged replica, and tells the store.
func (e *engine) giveUp(r *replica, why error) {
	for {
		// A later poll's replica may have taken its place. One from a later load has other files.
		held := e.replica(r.ID)
		if held == nil || held != r && (!r.Growing || !held.isOfLoad(r)) {
			return
		}
		if e.held.CompareAndDelete(r.ID, held) {
			break
		}
	}
	e.logger.Error("a copy is damaged, and must be loaded again", "table", r.Table, "segment", r.Name, "error", why)
	for _, p := range r.pieces {
		e.forgetColumns(p.path) // They may be of the damaged bytes.
	}
	e.lost(r.ID)
}

// A scrub rests for scrubRest times as long as it has read, and for scrubPause between rounds.
const scrubRest, scrubPause = 50, 10 * time.Second

// scrub looks for the damage that leaves no stamp, as when a disk returns other bytes than it was given.
func (e *engine) scrub(ctx context.Context) {
	for id := range e.held.Range {
		began, leave := time.Now(), e.sweeper.enter()
		if r := e.replica(id.(uint64)); r != nil {
			_ = e.verify(ctx, (*replica).checkBytes, r) // The next round tries again.
		}
		leave()
		if !backoff.Sleep(ctx, scrubRest*time.Since(began)) {
			return
		}
	}
}
