package client

import (
	"errors"

	"github.com/tidemark/tidemark/internal/protocol/holdings"
)

// nameless gives [holdings.Peer.Nameless]. Only the sidecar's storage has the method, which never blocks.
func (h *Holder) nameless() bool {
	storage, ok := h.cfg.Storage.(interface{ EngineIsNameless() bool })
	return ok && storage.EngineIsNameless()
}

// dismissed reports whether the store, having finished its upgrade, will not have this server's engine.
func (h *Holder) dismissed() bool { return h.nameless() && errors.Is(h.problem, holdings.ErrRefused) }
