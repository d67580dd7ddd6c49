package client

import "github.com/tidemark/tidemark/internal/protocol/holdings"

// backingOf takes every storage for a real engine's, but for the stub's, which speaks for itself.
func backingOf(storage Storage) holdings.Backing {
	if stub, ok := storage.(interface{ Backing() holdings.Backing }); ok {
		return stub.Backing()
	}
	return holdings.Engine
}
