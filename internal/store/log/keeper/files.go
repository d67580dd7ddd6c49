package keeper

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/tidemark/tidemark/internal/protocol/logentry"
	"github.com/tidemark/tidemark/internal/store/log/changelog"
	"github.com/tidemark/tidemark/internal/store/log/checkpointfile"
)

// This file keeps checkpoints outside etcd, whose database is resident.
//
//  1. Each member writes its own head to its own file, from time to time.
//  2. The leader asks every member how far its file goes, and trims the log no
//     further than the earliest.
//  3. A member whose file is lost, old or damaged fetches another's before it is ready.
//
// Step 2 needs all members, not a quorum, so any one disk can still rebuild the
// placement by itself. While one does not answer, the leader falls back on a
// checkpoint in etcd. See journal/checkpoints-in-files.md.

const (
	// A file is due once the log has grown by this part of its size.
	logPerFile = 8
	// It then waits until the member has rested this many times as long as the last took. Otherwise a burst
	// has a large store write one after another, which takes a core and the log's disk.
	restPerFile = 2
	// DefaultFilesPatience is longer than a member takes to restart.
	DefaultFilesPatience = time.Minute
	askTimeout           = 2 * time.Second
	// auditEvery is how often a member checks that it has the file that the log counts on.
	auditEvery = 5 * time.Second
)

// Peers reaches the other members.
type Peers interface {
	Others() []string
	Call(ctx context.Context, name, method, path string, body io.Reader, out any) error
	Stream(ctx context.Context, name, path string, read func(io.Reader) error) error
}

// keepFile writes this member's file whenever it is due, until ctx ends.
func (k *Keeper) keepFile(ctx context.Context) {
	f := filer{Keeper: k, idle: time.Now(), spread: rand.Float64()}
	k.repeat(ctx, "could not write the checkpoint file", f.tend)
}

type filer struct {
	*Keeper
	idle    time.Time // When a file was last written, or not due.
	rested  time.Time // When it will have, after the last file.
	audited time.Time
	spread  float64 // From 0 to 1. It keeps the members from all writing at once.
}

func (f *filer) tend(ctx context.Context) error {
	grown := f.growth.since.Load()
	due := f.growth.due(f.cfg, float64(f.growth.checkpoint.Load())/logPerFile*(1+f.spread/4))
	if !due {
		f.idle = time.Now()
	}
	// Nothing is waited for once the log is full, or etcd would hold all of an import.
	busy := f.growth.importing() || time.Now().Before(f.rested)
	if due && grown < f.cfg.KeepBytes && busy && time.Since(f.idle) < maxBulkDelay {
		due = false
	}
	if !due && !f.missing(ctx) {
		return nil
	}
	began := time.Now()
	head, size, err := f.checkpoint(ctx, f.cfg.File.Save)
	if err != nil {
		return err
	}
	f.growth.saved(head.Version, size, grown)
	f.idle = time.Now()
	f.rested = f.idle.Add(restPerFile * time.Since(began))
	f.spread = rand.Float64()
	return nil
}

// missing reports whether the log counts on a file that this member lacks. It may
// have joined, or lost its disk, just after the leader asked.
func (f *filer) missing(ctx context.Context) bool {
	if time.Since(f.audited) < auditEvery {
		return false
	}
	f.audited = time.Now()
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	needed, err := f.cfg.Log.Filed(ctx)
	if err != nil || needed == 0 {
		return false // Without a quorum it is asked again later.
	}
	at, err := f.cfg.File.Position()
	return err != nil || at.Version < needed
}

// tendFiles moves the log's checkpoint up to the members' files, or writes one
// to etcd if they have let the log grow for too long.
func (t *tender) tendFiles(ctx context.Context) error {
	files, lagging := t.askFiles(ctx)
	if lagging == nil && earliest(files) > t.filed {
		lagging = t.cfg.Log.NoteFiled(ctx, files)
		if lagging == nil {
			t.filed = earliest(files)
			t.trimmed = time.Time{}
		}
	}
	// Members write at about the same pace. So the log is overgrown if this one has
	// written two files since the checkpoint.
	previous := t.growth.previous.Load()
	if previous > t.filed {
		at, err := t.cfg.Log.Checkpoint(ctx)
		if err != nil && !errors.Is(err, changelog.ErrNoCheckpoint) {
			return err
		}
		t.filed = max(t.filed, at.Version)
	}
	if previous <= t.filed {
		t.saved = time.Now()
	}
	if time.Since(t.saved) < t.cfg.FilesPatience {
		return nil
	}
	t.cfg.Logger.Warn("a member's checkpoint file is behind, so a checkpoint goes to etcd", "cause", lagging)
	if _, _, err := t.checkpoint(ctx, t.cfg.Log.SaveCheckpoint); err != nil {
		return err
	}
	t.saved = time.Now()
	t.trimmed = time.Time{}
	return nil
}

// askFiles returns the position of every member's file.
func (t *tender) askFiles(ctx context.Context) ([]logentry.Position, error) {
	own, err := t.cfg.File.Position()
	if err != nil || own.Version <= t.filed {
		return []logentry.Position{own}, err // The others cannot help.
	}
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	files := []logentry.Position{own}
	for _, name := range t.cfg.Peers.Others() {
		var at logentry.Position
		if err := t.cfg.Peers.Call(ctx, name, http.MethodGet, checkpointfile.PositionPath, nil, &at); err != nil {
			return nil, err
		}
		files = append(files, at)
	}
	return files, nil
}

func earliest(files []logentry.Position) uint64 {
	version := files[0].Version
	for _, at := range files {
		version = min(version, at.Version)
	}
	return version
}
