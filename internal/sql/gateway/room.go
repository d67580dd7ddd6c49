package gateway

// This file bounds the memory of answers that wait for their clients.

import (
	"sync"

	"github.com/tidemark/tidemark/internal/netx/httpx"
	"github.com/tidemark/tidemark/internal/query/admit"
)

// room is a budget of bytes, of which one tenant may have half. It drops no client: one with a cursor may rightly pause for long.
type room struct{ all, each admit.Cap }

func newRoom(bytes int) *room {
	return &room{all: admit.Cap{Most: bytes}, each: admit.Cap{Most: bytes / 2}}
}

// hold charges an answer until it is released, or else returns a refusal. Small ones are free.
func (r *room) hold(client string, a Answer) Answer {
	const everyone = "everyone"
	bytes := a.Rows.Bytes()
	if bytes <= httpx.SmallReply {
		return a
	}
	refuse := func() Answer {
		a.Close()
		return Answer{View: a.View, Named: a.Named, Refusal: &Refusal{Reason: Overloaded, Message: "too many large answers are waiting for their clients"}}
	}
	if !r.each.TakeMany(client, bytes) {
		return refuse()
	}
	if !r.all.TakeMany(everyone, bytes) {
		r.each.GiveMany(client, bytes)
		return refuse()
	}
	a.release = sync.OnceFunc(func() {
		r.each.GiveMany(client, bytes)
		r.all.GiveMany(everyone, bytes)
	})
	return a
}

// Release gives back an answer's room, once its rows have been sent or given up. It may be called again.
func (a *Answer) Release() {
	if a.release != nil {
		a.release()
	}
}
