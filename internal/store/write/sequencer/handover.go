package sequencer

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/backoff"
	"github.com/tidemark/tidemark/internal/store/log/history"
)

// The reservations of slow changes are written to etcd, off every change's path,
// so that a retry finds its loads done under the next leader too.
//
// The record is only a hint, but must never give out ids that a version has. So
// it names a version by which none of them was spent, and whoever takes it over
// drops each change whose ops are in the log after that.

const (
	// slowAfter is the age from which a load is worth a write.
	slowAfter = 500 * time.Millisecond
	saveEvery = 500 * time.Millisecond
	// maxHandedOver bounds the record, at 32 bytes a change.
	maxHandedOver = 2048
	recordFormat  = 1
)

// A record is a recordHeader and then any number of handedOver, little-endian.
type recordHeader struct {
	Format    uint8
	UnspentAt uint64
}

type handedOver struct {
	Name  changeName
	First uint64
}

// savedRecord is what etcd has.
type savedRecord struct {
	turn   chan struct{} // A lock that a context can give up on.
	list   []handedOver
	unsure bool // The last write failed, and so may have been made or not.
}

func (r *reservation) isSlow(now time.Time) bool {
	return !r.ordered.IsZero() && now.Sub(r.ordered) >= slowAfter
}

// slow returns the reservations that are worth handing over.
func (rs *reservations) slow() (list []handedOver) {
	type candidate struct {
		handedOver
		ordered time.Time
	}
	var candidates []candidate
	now := time.Now()
	rs.mu.Lock()
	for _, generation := range [...]map[changeName]*reservation{rs.newer, rs.older} {
		for _, r := range generation {
			if r.isSlow(now) && r.recent(now) && !r.spent.Load() {
				candidates = append(candidates, candidate{handedOver{r.name, r.first}, r.ordered})
			}
		}
	}
	rs.mu.Unlock()
	// Those that began first have most to lose. In a flood they also stay the
	// same, so the record is not written again.
	slices.SortFunc(candidates, func(a, b candidate) int { return cmp.Or(a.ordered.Compare(b.ordered), cmp.Compare(a.First, b.First)) })
	for _, c := range candidates[:min(len(candidates), maxHandedOver)] {
		list = append(list, c.handedOver)
	}
	return list
}

// keepRecord keeps the record up to date until the term ends.
func (t *term) keepRecord() {
	for backoff.Sleep(t.ctx, saveEvery) {
		_ = t.saveRecord() // The next turn tries again.
	}
}

func (t *term) saveRecord() error {
	ctx, cancel := context.WithTimeout(t.ctx, etcdTimeout)
	defer cancel()
	select {
	case t.saved.turn <- struct{}{}:
		defer func() { <-t.saved.turn }()
	case <-ctx.Done():
		return ctx.Err()
	}
	// The version is read first, so all that it has spent is left out. It is not
	// the history's head, which may be a successor's.
	header := recordHeader{Format: recordFormat, UnspentAt: t.written.Load()}
	list := t.reservations.slow()
	if slices.Equal(list, t.saved.list) && !t.saved.unsure {
		return nil
	}
	// Neither can fail: the types have a fixed size.
	record, _ := binary.Append(nil, binary.LittleEndian, header)
	record, _ = binary.Append(record, binary.LittleEndian, list)
	err := t.cfg.Log.SaveReserved(ctx, record)
	t.saved.list = list
	t.saved.unsure = err != nil
	return err
}

// takeOver adopts the reservations in the record that are still unspent, and
// returns all that it lists. Without them, slow loads merely start again.
func (t *term) takeOver() (listed []handedOver) {
	ctx, cancel := context.WithTimeout(t.ctx, etcdTimeout)
	defer cancel()
	record, err := t.cfg.Log.Reserved(ctx)
	if err != nil {
		return nil
	}
	var header recordHeader
	in := bytes.NewReader(record)
	if binary.Read(in, binary.LittleEndian, &header) != nil || header.Format != recordFormat {
		return nil
	}
	listed = make([]handedOver, in.Len()/binary.Size(handedOver{}))
	if len(listed) == 0 || binary.Read(in, binary.LittleEndian, listed) != nil {
		return nil
	}
	entries, _, err := t.cfg.History.Since(header.UnspentAt)
	if err != nil {
		return listed // The log was trimmed or restored, so any of them may be spent.
	}
	committed := map[uint64]bool{}
	for _, e := range entries {
		meta, err := history.DecodeMeta(e.Meta)
		if err != nil {
			return listed
		}
		committed[meta.OpsHash] = true
	}
	t.reservations.mu.Lock()
	defer t.reservations.mu.Unlock()
	now := time.Now()
	for _, h := range listed {
		if !committed[h.Name.Ops] {
			t.reservations.keep(&reservation{name: h.Name, first: h.First, ordered: now.Add(-slowAfter), lastSeen: now})
		}
	}
	return listed
}
