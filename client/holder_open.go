package client

// The store and a sidecar's folder each have a record of the unloads that its engine may still act
// on, since either may be lost. The holder carries each record to the other.

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"

	"github.com/tidemark/tidemark/internal/backoff"
	"github.com/tidemark/tidemark/internal/protocol/holdings"
)

// mostCopied keeps one message of a storage's own record within a frame.
const mostCopied = 1 << 15

// A remoteUnloader is the sidecar's storage, whose unloads run in another process. Its methods never block.
type remoteUnloader interface {
	// RecordUnloadsWith gives it [Holder.recordUnload].
	RecordUnloadsWith(func(ctx context.Context, unloads holdings.OpenUnloads, send func() (over bool)) (closed bool, err error))
	// OpenUnloads returns its own record, less those under way.
	OpenUnloads() holdings.OpenUnloads
	// LearnUnloads takes the store's record, and returns the replicas that it therefore stops vouching for.
	LearnUnloads(holdings.OpenUnloads) (lost []uint64)
}

// unloadRecord is the store's record as one session knows it.
type unloadRecord struct {
	open holdings.OpenUnloads
	// replies are awaited, by the unload's number. Each is closed if the session ends.
	replies map[uint64]chan string
	// whole says that the storage knows of no others, or that they are on their way.
	whole bool
}

var (
	errNoSession = errors.New("the store is out of reach")
	errNotKept   = errors.New("the store's upgrade has not finished")
)

// hearOpen keeps a part of the record that comes before an offer.
func (h *Holder) hearOpen(l *holderLink, text string) {
	some, err := holdings.ReadOpenUnloads(text)
	if err != nil {
		h.drop(l)
		return
	}
	if l.open == nil {
		l.open = holdings.OpenUnloads{}
	}
	l.open.Add(some)
}

// learnUnloads starts a session's record, under the lock.
func (h *Holder) learnUnloads() {
	h.unloads = &unloadRecord{open: holdings.OpenUnloads{}, replies: map[uint64]chan string{}}
	h.unloads.open.Add(h.session.offeredOpen)
	if storage, ok := h.cfg.Storage.(remoteUnloader); ok {
		h.lose(storage.LearnUnloads(h.unloads.open))
	}
}

func (r *unloadRecord) hear(noted holdings.Message) {
	if reply := r.replies[noted.Version]; reply != nil {
		reply <- noted.Text
		delete(r.replies, noted.Version)
	}
}

func (r *unloadRecord) end() {
	for _, reply := range r.replies {
		close(reply)
	}
}

// recordUnload calls send once the store has recorded the unloads. If send says that the engine is
// done with them, or is never called, it has the record deleted. closed says that this succeeded.
func (h *Holder) recordUnload(ctx context.Context, unloads holdings.OpenUnloads, send func() (over bool)) (closed bool, err error) {
	h.mu.Lock()
	record := h.unloads
	if record != nil {
		maps.DeleteFunc(unloads, record.open.Has) // An unload that keeps failing takes one fact.
	}
	h.mu.Unlock()
	if record == nil {
		return true, errNoSession
	}
	if len(unloads) == 0 {
		return send(), nil
	}

	number := rand.Uint64()
	err = h.note(ctx, record, holdings.Message{Kind: holdings.Opening, Version: number, Text: unloads.Text()})
	kept := err == nil
	if errors.Is(err, errNotKept) {
		closed, err = send(), nil
	} else if !kept || send() {
		closed = h.closeUnload(ctx, number)
	}

	h.mu.Lock()
	defer h.mu.Unlock()
	if closed && h.unloads != nil && h.unloads != record {
		maps.DeleteFunc(h.unloads.open, unloads.Has) // Its offer came while they were on record.
	}
	if !closed && h.unloads != nil {
		h.unloads.whole = false // A restore may have come in between.
	}
	if !closed && kept {
		record.open.Add(unloads)
	}
	return closed, err
}

// closeUnload keeps trying through elections.
func (h *Holder) closeUnload(ctx context.Context, number uint64) bool {
	for {
		h.mu.Lock()
		record := h.unloads
		h.mu.Unlock()
		err := h.note(ctx, record, holdings.Message{Kind: holdings.Closing, Version: number})
		if err == nil || errors.Is(err, errNotKept) {
			return true
		}
		if !backoff.Sleep(ctx, reloadBackoff.First) {
			return false
		}
	}
}

// note sends an Opening or a Closing in record's session, and waits until it is committed.
func (h *Holder) note(ctx context.Context, record *unloadRecord, m holdings.Message) error {
	reply, err := h.sendNote(record, m)
	if err != nil {
		return err
	}
	select {
	case <-ctx.Done():
		return ctx.Err()
	case problem, answered := <-reply:
		switch {
		case !answered:
			return errNoSession
		case problem == holdings.NotKept:
			return errNotKept
		case problem != "":
			return fmt.Errorf("the store cannot record the unload: %s", problem)
		}
		return nil
	}
}

func (h *Holder) sendNote(record *unloadRecord, m holdings.Message) (reply chan string, _ error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	switch {
	case record == nil || record != h.unloads:
		return nil, errNoSession
	case h.session.offer.Version != holdings.KeepsUnloads:
		return nil, errNotKept
	}
	reply = make(chan string, 1)
	record.replies[m.Version] = reply
	h.session.Send(m)
	return reply, nil
}

// copyUnloads gives the store the open unloads that it lacks, as after a restore.
func (h *Holder) copyUnloads(ctx context.Context) {
	h.mu.Lock()
	defer h.mu.Unlock()
	storage, ok := h.cfg.Storage.(remoteUnloader)
	record := h.unloads
	if !ok || record == nil || record.whole {
		return
	}
	record.whole = true
	lacking := holdings.OpenUnloads{}
	for id, nth := range storage.OpenUnloads() {
		if !record.open.Has(id, nth) && len(lacking) < mostCopied {
			lacking[id] = nth
		}
	}
	if len(lacking) == 0 {
		return
	}
	h.tasks.Go(func() {
		err := h.note(ctx, record, holdings.Message{Kind: holdings.Opening, Version: rand.Uint64(), Text: lacking.Text()})
		h.mu.Lock()
		defer h.mu.Unlock()
		record.whole = false // There may be more.
		if err == nil {
			record.open.Add(lacking)
		}
	})
}
