package feed

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/feed/bootclock"
	"github.com/tidemark/tidemark/internal/protocol/feedwire"
	"github.com/tidemark/tidemark/placement"
)

const (
	// mostMaking bounds the rebuilds of each kind that are under way, and so their memory and their load on the store.
	mostMaking = 8
	// wayBackPatience allows for the replacement of the largest table.
	wayBackPatience = time.Minute
)

// Generous figures for a shelved version's memory. A changed row may copy a leaf.
const segmentBytes, changedRowBytes, serverBytes, tableBytes = 64, 4 << 10, 128, 512

// shelve begins to rebuild a version, unless that is under way or must wait its turn. The caller holds named.mu.
func (f *Feed) shelve(version placement.Version, tables []string) {
	n, s := &f.named, f.named.shelf
	_, _, _, err := f.recent.find(0, version)
	k := &shelved{version: version, tables: tables, remote: errors.Is(err, ErrGone), churn: f.published().state.Churn}
	if !s.admit(k) {
		return
	}
	n.begin(func(ctx context.Context) {
		snapshot, rows, err := f.fromRecent(version, tables)
		if err != nil {
			snapshot, rows, err = f.fromWayBack(ctx, version, tables)
		}
		if k.err = fromStore(err); k.err == nil {
			k.fill(snapshot, rows)
		}
		n.mu.Lock()
		defer n.mu.Unlock()
		k.usedAt = bootclock.Now()
		s.making = slices.DeleteFunc(s.making, func(other *shelved) bool { return other == k })
		s.kept = append(s.kept, k)
		s.trim(k.usedAt, f.published().state.Churn)
	})
}

// admit gives a rebuild its turn. Those that ask the store can take seconds, so they have turns of their own, and hold up no recent version.
func (s *shelf) admit(k *shelved) bool {
	alike := 0
	for _, other := range s.making {
		if other.serves(k.version, k.tables) {
			return false
		}
		if other.remote == k.remote {
			alike++
		}
	}
	if alike == mostMaking {
		return false
	}
	s.making = append(s.making, k)
	return true
}

// fill takes a snapshot that was made by changing so many rows.
func (k *shelved) fill(snapshot *placement.Snapshot, rows int) {
	fixed, segments := serverBytes*int(snapshot.NextServerID()), 0
	for t := range snapshot.Tables() {
		fixed += tableBytes
		segments += t.Len()
	}
	k.snapshot = snapshot
	k.whole = uint64(fixed + segmentBytes*segments)
	k.own = min(k.whole, uint64(fixed+changedRowBytes*rows))
}

func (f *Feed) fromRecent(version placement.Version, tables []string) (_ *placement.Snapshot, rows int, _ error) {
	from, undos, _, err := f.recent.find(math.MaxInt, version)
	if err != nil {
		return nil, 0, err
	}
	snapshot, err := from.Snapshot.Rewind(undos, tables)
	if err != nil {
		return nil, 0, err
	}
	snapshot = snapshot.Narrowed(tables)
	// An older view has fallen behind the current one, and an undo may keep a whole table.
	rows = int(f.published().state.Churn-min(from.state.Churn, f.published().state.Churn)) / changedRowBytes
	kept := 0
	for _, undo := range undos {
		rows += undo.Rows(tables)
		kept += undo.Size()
	}
	return snapshot, rows + kept/changedRowBytes, nil
}

// fromWayBack asks a member for only what has changed since the version, so the result shares the rest with the current view.
func (f *Feed) fromWayBack(ctx context.Context, version placement.Version, tables []string) (_ *placement.Snapshot, rows int, _ error) {
	ctx, cancel := context.WithTimeout(ctx, wayBackPatience)
	defer cancel()
	wanted := tables
	if len(wanted) == 0 {
		wanted = f.cfg.Tables
	}
	head, deltas, err := f.named.store.WayBack(ctx, version, wanted)
	if err != nil {
		return nil, 0, err
	}
	defer deltas.Close()
	if _, err := f.WaitVersion(ctx, head); err != nil {
		return nil, 0, fmt.Errorf("waiting for version %d: %w", head, err)
	}
	snapshot, rows, err := f.fromRecent(head, tables)
	if errors.Is(err, ErrGone) {
		return nil, 0, fmt.Errorf("the member led back from version %d, which this follower has passed", head)
	}
	for err == nil {
		var d *placement.Delta
		if d, err = feedwire.ReadBack(deltas); err != nil {
			break
		} else if d == nil {
			return snapshot.WithVersion(version), rows, nil
		}
		for i := range d.Tables {
			rows += len(d.Tables[i].Put) + len(d.Tables[i].Remove)
		}
		snapshot, err = snapshot.ApplyExcerpt(d)
	}
	return nil, 0, fmt.Errorf("going back to version %d: %w", version, err)
}
