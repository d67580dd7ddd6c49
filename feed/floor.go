package feed

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"

	"github.com/tidemark/tidemark/internal/protocol/feedwire"
)

// The floor is the newest position served. The proof at start-up is what keeps
// versions moving forward; the floor catches a store that has itself gone back.
// So it may trail a little, and no query waits for the disk.
const (
	floorFile      = "floor"
	writeFloorEach = 250 * time.Millisecond // survives the death of the process
	syncFloorEach  = 10 * time.Second       // survives the loss of power
)

// readFloor does without a floor that is missing or damaged. One that cannot be read
// may be sound, and a start without it would overwrite it.
func (d *disk) readFloor() (feedwire.Floor, error) {
	if d.cfg.Dir == "" {
		return feedwire.Floor{}, nil
	}
	data, err := os.ReadFile(d.path(floorFile))
	if errors.Is(err, fs.ErrNotExist) {
		return feedwire.Floor{}, nil
	}
	if err != nil {
		return feedwire.Floor{}, fmt.Errorf("cannot read the floor (to start without it, use another folder): %w", err)
	}
	floor, err := feedwire.DecodeFloor(data, d.cfg.Identity)
	if err != nil {
		d.cfg.Logger.Warn("feed: ignoring the floor", "file", d.path(floorFile), "error", err)
	}
	return floor, nil
}

// keepFloor records f's floor, from the one that was read, until stopped is closed.
func (d *disk) keepFloor(stopped <-chan struct{}, f *Feed, read feedwire.Floor) {
	if d.cfg.Dir == "" {
		return
	}
	tick := time.NewTicker(writeFloorEach)
	defer tick.Stop()
	written, synced := read, read
	syncedAt, failing := time.Now(), false
	for last := false; !last; {
		select {
		case <-tick.C:
		case <-stopped:
			last = true
		}
		floor := f.published().status.Load().Floor
		sync := floor != synced && (last || floor.Lost || time.Since(syncedAt) >= syncFloorEach)
		if floor == written && !sync {
			continue
		}
		err := d.writeFloor(floor, sync)
		if err != nil && !failing {
			d.failures.Add(1)
			d.cfg.Logger.Warn("feed: cannot write the floor", "error", err)
		}
		failing = err != nil
		if failing {
			continue
		}
		written = floor
		if sync {
			synced, syncedAt = floor, time.Now()
		}
	}
}

// writeFloor overwrites in place, which needs no free space. The record fits one
// sector, and has a checksum for a disk that tears even that.
func (d *disk) writeFloor(floor feedwire.Floor, sync bool) error {
	file, err := os.OpenFile(d.path(floorFile), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(feedwire.EncodeFloor(d.cfg.Identity, floor))
	if err == nil && sync {
		err = file.Sync()
	}
	return errors.Join(err, file.Close())
}
