package store

import (
	"context"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"

	"github.com/tidemark/tidemark/internal/protocol/witness"
	"github.com/tidemark/tidemark/internal/store/feedserver"
	"github.com/tidemark/tidemark/placement"
)

// routersAsked is how many routers each member asks at a time. They are drawn afresh for each question.
const routersAsked = 2

// inquire is a [roster.Config].Inquire. It goes through every member, since what
// parts this one from servers may part it from routers too.
func (n *node) inquire(ctx context.Context, ids []placement.ServerID, reached func([]placement.ServerID)) {
	ctx, cancel := context.WithTimeout(ctx, witness.ProbeTimeout+2*witness.Hop)
	defer cancel()
	var asking sync.WaitGroup
	defer asking.Wait()
	for _, name := range n.peers.Others() {
		asking.Go(func() {
			var answer witness.Servers
			if n.peers.Call(ctx, name, http.MethodPost, witness.Path, witness.Servers{IDs: ids}.Body(), &answer) == nil {
				reached(answer.IDs)
			}
		})
	}
	reached(n.reached(ctx, ids))
}

// reached returns those of the servers that this member hears, or that some of its routers reach.
func (n *node) reached(ctx context.Context, ids []placement.ServerID) []placement.ServerID {
	heard, rest := n.roster.Hears(ids)
	if len(rest) == 0 {
		return heard
	}
	routers := slices.DeleteFunc(n.feed.Followers(), func(f feedserver.Follower) bool { return !f.Connected || !f.Ready || f.URL == "" })
	rand.Shuffle(len(routers), func(i, j int) { routers[i], routers[j] = routers[j], routers[i] })
	return append(heard, witness.Gather(routers[:min(len(routers), routersAsked)], func(f feedserver.Follower) []placement.ServerID {
		return witness.AskRouter(ctx, n.toRouters, f.URL, n.cfg.Member.Identity, rest)
	})...)
}
