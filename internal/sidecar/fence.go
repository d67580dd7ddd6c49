package sidecar

// A sidecar cannot know what an earlier one sent, since its folder may be lost or an older copy. So an
// engine has a fence: a random string that an unload must bring, and that each unload replaces. It runs
// unloads one at a time. Once one has succeeded, every earlier one has therefore ended, or will be refused.

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"time"

	"github.com/go-faster/jx"

	"github.com/tidemark/tidemark/internal/protocol/holdings"
)

// A load has no deadline of its own, since only the engine knows how long one takes.
const unloadTimeout = time.Minute

// endEarlierUnloads must succeed before a listing is believed. Only the watcher calls it.
func (e *engine) endEarlierUnloads(ctx context.Context) error {
	if e.fenced || e.nameless.Load() {
		return nil
	}
	// Another server's engine must keep its fence.
	_, _, err := e.segments(ctx)
	if err != nil {
		return err
	}

	e.unloading.Lock()
	defer e.unloading.Unlock()
	before, err := e.readFence(ctx)
	if err != nil {
		return err
	}
	err = e.order(ctx, unloadPath, formatUnload(nil, before))
	if err != nil {
		return err
	}
	after, err := e.readFence(ctx)
	if err != nil {
		return err
	}
	if after == before {
		return errors.New("the engine's /unload kept its fence: " + holdings.FenceRule)
	}
	e.fenced = true
	return nil
}

// unload has the engine unload ids. open says that it failed, and that the engine may yet act on it.
func (e *engine) unload(ctx context.Context, ids []uint64, allowed func() error) (open bool, err error) {
	e.unloading.Lock()
	defer e.unloading.Unlock()
	ctx, cancel := context.WithTimeout(ctx, unloadTimeout)
	defer cancel()
	fence, err := e.readFence(ctx)
	if err != nil {
		return false, err
	}
	if err := allowed(); err != nil { // This comes after every wait.
		return false, err
	}
	ids, _ = e.aliases.engineIDs(ids)
	err = e.order(ctx, unloadPath, formatUnload(ids, fence))
	return err != nil && !isUnsent(err), err
}

// isUnsent reports whether no connection was made. No status shows that the engine has stopped.
func isUnsent(err error) bool {
	failure, ok := errors.AsType[*net.OpError](err)
	return ok && failure.Op == "dial"
}

// readFence learns the fence by having a wrong one refused. So no id is ever sent to an engine that does not compare.
func (e *engine) readFence(ctx context.Context) (string, error) {
	status, reply, err := e.http.do(ctx, unloadPath, formatUnload(nil, "unknown"))
	if err != nil {
		return "", fmt.Errorf("the engine's /unload: %w", err)
	}
	var refusal struct{ Fence string }
	if status != http.StatusConflict || json.Unmarshal(reply, &refusal) != nil || refusal.Fence == "" {
		return "", fmt.Errorf("the engine's /unload answered a wrong fence with status %d and %.100q: %s", status, reply, holdings.FenceRule)
	}
	return refusal.Fence, nil
}

func formatUnload(ids []uint64, fence string) []byte {
	w := jx.Writer{Buf: appendIDs([]byte(`{"ids":`), ids)}
	w.RawStr(`,"fence":`)
	w.Str(fence)
	return append(w.Buf, '}')
}
