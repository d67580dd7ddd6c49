package sidecar

// An engine that was written for the last release gives no name, and may refuse requests that lack that
// release's header. It serves until the store's upgrade has finished, which then turns its sidecar away.
// This file goes with the next release, as does whatever sets or reads [holdings.Peer.Nameless].

import (
	"context"
	"errors"
	"sync/atomic"

	"github.com/tidemark/tidemark/internal/protocol/holdings"
)

// previous is what an [engine] needs in order to be the last release's.
type previous struct {
	// nameless is as the store is told. Only the watcher changes it, with the holder suspended.
	nameless atomic.Bool
	// gaveName says that the last listing had one, which may yet depend on the header.
	gaveName atomic.Bool
	tag      string
}

// header is sent only to a nameless engine, so a name that is an echo of it never counts.
func (p *previous) header(nameless bool) header {
	if !nameless {
		return header{}
	}
	return header{holdings.ServerHeader, p.tag}
}

// EngineIsNameless is asked by the holder, as it dials the store.
func (s *storage) EngineIsNameless() bool { return s.engine.nameless.Load() }

// checkNamed keeps a nameless engine's copies, which may be another sidecar's too. It has no fence either.
func (e *engine) checkNamed() error {
	if e.nameless.Load() {
		return errors.New("nothing is unloaded for now: " + holdings.WhyNameless(e.server))
	}
	return nil
}

// isNameless asks the engine afresh.
func (e *engine) isNameless(ctx context.Context) (bool, error) {
	_, _, err := e.list(ctx, false)
	if !suggestsNameless(err) {
		return false, err
	}
	_, _, err = e.list(ctx, true)
	if err != nil {
		return false, err
	}
	// The first refusal may have come from an engine that was still starting.
	_, _, err = e.list(ctx, false)
	if suggestsNameless(err) {
		return true, nil
	}
	return false, err
}

func suggestsNameless(err error) bool {
	_, refused := errors.AsType[*statusError](err)
	return refused || errors.Is(err, errNoName)
}

// compareAnyEngine is [watcher.compare], and has the store told whenever the engine gains or loses its name.
func (w *watcher) compareAnyEngine(ctx context.Context) (difference, error) {
	e := w.storage.engine
	if e.nameless.Load() {
		if e.gaveName.Load() {
			w.reintroduce(ctx)
		}
		return w.compare(ctx)
	}
	d, err := w.compare(ctx)
	if suggestsNameless(err) && w.reintroduce(ctx) {
		return w.compare(ctx)
	}
	return d, err
}

// reintroduce ends the links to the store if they say the wrong thing of the engine.
func (w *watcher) reintroduce(ctx context.Context) (changed bool) {
	ctx, cancel := context.WithTimeout(ctx, listTimeout)
	defer cancel()
	e := w.storage.engine
	var nameless bool
	var err error
	w.suspendIfSilent(func() { nameless, err = e.isNameless(ctx) })
	if err != nil || nameless == e.nameless.Load() {
		return false
	}
	w.up = false
	w.holder.Suspend(errors.New("the engine has gained or lost its name"))
	e.nameless.Store(nameless)
	return true
}
