package fleet

import (
	"context"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/internal/backoff"
	"github.com/tidemark/tidemark/internal/lab/fleet/scene"
)

// restartNodes brings about the events that hit this machine's own nodes. [Machine.Up] starts them again.
func (p *play) restartNodes(ctx context.Context) error {
	var group errgroup.Group
	nodes := p.nodes()
	for _, e := range p.Run.Events {
		for i, n := range nodes {
			at, signal := e.At.Duration(), syscall.SIGTERM
			switch {
			case e.Kind == scene.LeaderDies && p.Role == scene.Member:
				signal = syscall.SIGKILL
			case e.Kind == scene.RoutersRestart && p.Role == scene.Router, e.Kind == scene.ServersRestart && p.Role == scene.Server:
				// Ranks go zone by zone, so the restarts do.
				turn := (float64(p.Rank) + float64(i)/float64(len(nodes))) / float64(len(p.scene.Of(p.Role)))
				at += time.Duration(turn * float64(e.For.Duration()))
			default:
				continue
			}
			if p.now().Duration() > at { // It was before a loss of power.
				continue
			}
			group.Go(func() error {
				if !p.sleepUntil(ctx, at) || p.Role == scene.Member && !p.status(ctx, n.addresses[0]).Leader {
					return nil
				}
				return p.restart(ctx, n, signal)
			})
		}
	}
	return group.Wait()
}

// restart notes nothing unless the node was running and comes back, and the verdict then misses it.
func (p *play) restart(ctx context.Context, n node, signal syscall.Signal) error {
	old, at := p.pid(n), p.now()
	if old == 0 || syscall.Kill(old, signal) != nil {
		return nil
	}
	unready := func(address string) bool { return !p.status(ctx, address).Ready }
	for backoff.Sleep(ctx, pollEvery) {
		if p.pid(n) != old && !slices.ContainsFunc(n.addresses, unready) {
			return p.note(note{At: at, Restarted: n.name, Ready: p.now()})
		}
	}
	return nil
}
