package client

import (
	"crypto/rand"
	"errors"
)

var errSuspended = errors.New("the server is suspended")

// Suspend says that the server cannot answer queries for now, as when an engine in another process
// has stopped. The holder falls silent, so the store marks the server down as it would after a
// crash, and [Holder.Stats] gives the reason. It may be called before [Holder.Run].
func (h *Holder) Suspend(reason error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.suspended == nil {
		// Confirmations that are not yet committed may no longer be true.
		h.peer.Incarnation = rand.Text()
	}
	h.suspended = reason
	for l := range h.links {
		h.drop(l)
	}
}

// Resume undoes [Holder.Suspend]. Call [Holder.Lost] first for whatever did not survive.
func (h *Holder) Resume() {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.suspended != nil {
		h.comeBack()
	}
	h.suspended = nil
	h.dials.Release()
}
