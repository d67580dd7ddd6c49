package consensus

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/tidemark/tidemark/internal/durable"
)

// This file moves a folder to a later epoch, so that a crash leaves it wholly in one or the other.
// The new files are written under other names. One write of the record then decides, and the rest can be repeated.

// staged is the name of a file that is to replace another, once the folder has entered that epoch.
func staged(name string, epoch uint64) string { return fmt.Sprintf("%s.next-%d", name, epoch) }

// enter gives up the data of an earlier epoch. The content of a seed must be staged already.
func (f *folder) enter(epoch uint64, how founding, seed *seedRecord) error {
	if err := f.decideToEnter(epoch, how, seed); err != nil {
		return err
	}
	return f.finishEntering()
}

func (f *folder) decideToEnter(epoch uint64, how founding, seed *seedRecord) error {
	// A log that cannot be read is no obstacle: it is set aside like any other.
	name, last, _ := f.lastLog()
	if name == asideDir { // A blank log must not take its place.
		if err := os.RemoveAll(f.path(etcdDir)); err != nil {
			return err
		}
	}
	if err := durable.SyncDir(f.dir); err != nil {
		return err
	}
	return f.update(func(r *record) {
		r.Epoch, r.Founder, r.Seed = epoch, false, seed
		r.Founding, r.Aside, r.HeldBackBy = how, last, nil
		// An epoch begins with the members in the flags of the one that holds its seed, if the other founders agree.
		r.Format, r.Seats = enteringFormat, nil
	})
}

// finishEntering makes the files agree with the record, and deletes any staged for an epoch that was not entered.
func (f *folder) finishEntering() error {
	if r := f.read(); r.Format == enteringFormat {
		if err := f.setAside(); err != nil {
			return err
		}
		if err := os.Rename(f.path(staged(seedFile, r.Epoch)), f.path(seedFile)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		if err := durable.SyncDir(f.dir); err != nil {
			return err
		}
		if err := f.update(func(r *record) { r.Format = folderFormat }); err != nil {
			return err
		}
	}
	left, err := fs.Glob(os.DirFS(f.dir), "*.next-*")
	for _, name := range left {
		err = errors.Join(err, os.Remove(filepath.Join(f.dir, name)))
	}
	return err
}
