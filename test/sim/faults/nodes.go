package faults

import (
	"context"
	"slices"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/test/sim/world"
)

// withStore calls harm with the leader, unless another fault has the members in hand.
func (n *nemesis) withStore(harm func(leader *world.Member)) {
	if all := &n.Members[0].InHand; all.TryLock() {
		defer all.Unlock()
		if leader := n.Leader(); leader != nil {
			harm(leader)
		}
	}
}

func (n *nemesis) election() {
	n.withStore(func(leader *world.Member) {
		leader.Kill()
		n.wait(5 * time.Second)
		leader.Start()
	})
}

func (n *nemesis) restartStore() {
	n.withStore(func(*world.Member) {
		for _, m := range n.Members {
			m.Kill()
		}
		for _, i := range n.Perm(len(n.Members)) {
			n.wait(2 * time.Second)
			n.Members[i].Start()
		}
	})
}

func (n *nemesis) cutMember() {
	n.withStore(func(leader *world.Member) { n.cut(pick(n, []*world.Member{leader, pick(n, n.Members)}).Name) })
}

// wipeMember lasts until the member has caught up, since only one at a time may lose its disk.
func (n *nemesis) wipeMember() {
	n.withStore(func(*world.Member) {
		m := pick(n, n.Members)
		m.Wipe()
		m.Start()
		n.awaitMembers()
	})
}

func (n *nemesis) awaitMembers() {
	for n.wait(2*time.Second) && !n.membersReady() {
	}
}

func (n *nemesis) membersReady() bool {
	ctx, cancel := context.WithTimeout(n.ctx, 3*time.Second)
	defer cancel()
	cluster, err := n.Store.CurrentCluster(ctx)
	return err == nil && !slices.ContainsFunc(cluster.Members, func(m client.ClusterMember) bool { return !m.Ready })
}

func (n *nemesis) restartRouter() {
	// The first is spared, so that it sees nearly every version.
	if r := pick(n, n.Routers[1:]); r.InHand.TryLock() {
		defer r.InHand.Unlock()
		r.Kill()
		n.hold()
		r.Start()
	}
}

func (n *nemesis) cutRouter() { n.cut(pick(n, n.Routers[1:]).Name) }

// pauseStore holds up every member's messages for a moment, a few times in a row.
func (n *nemesis) pauseStore() {
	n.withStore(func(*world.Member) {
		for range 1 + n.IntN(5) {
			n.Model.Notef("the store is paused")
			resume := n.Net.Cut(func(from, to string) bool {
				return slices.ContainsFunc(n.Members, func(m *world.Member) bool { return m.Name == from || m.Name == to })
			})
			n.wait(3 * time.Second)
			resume()
			n.Model.Notef("the store goes on")
			n.wait(4 * time.Second)
		}
	})
}
