package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/internal/backoff"
	"github.com/tidemark/tidemark/internal/lab/cluster"
)

// mute is a cut one way: a node gets its requests, and its replies are held back.
const mute = "mute"

// longCut leaves time for answers that must be stale.
const longCut = 14 * time.Second

// menus has each role's faults. A role has one at a time, and takes them in turn, so those of different roles overlap.
var menus = map[cluster.Role][]string{
	cluster.Store:  {cluster.Kill, cluster.Pause, cluster.Cut, cluster.Delay, cluster.Starve, mute},
	cluster.Router: {cluster.Kill, cluster.Pause, cluster.Cut, cluster.Far, cluster.Strand, cluster.Starve},
	cluster.Server: {cluster.Kill, cluster.Wipe, cluster.Rewind, cluster.Pause, cluster.Cut, cluster.Sever, cluster.Lag, cluster.Forget, cluster.Starve, mute},
}

// trouble gives a role faults until ctx ends.
func (t *trial) trouble(ctx context.Context, role cluster.Role, random *rand.Rand) error {
	for {
		for _, i := range random.Perm(len(menus[role])) {
			if !backoff.Sleep(ctx, time.Duration(500+random.IntN(2000))*time.Millisecond) {
				return nil
			}
			if err := t.strike(ctx, role, menus[role][i], random); err != nil && ctx.Err() == nil {
				return err
			}
		}
	}
}

func (t *trial) strike(ctx context.Context, role cluster.Role, kind string, random *rand.Rand) error {
	nodes, length := t.cluster.Nodes(role), time.Duration(500+random.IntN(4000))*time.Millisecond
	at, doubled := random.IntN(len(nodes)), random.IntN(2) == 0
	target := nodes[at].Name
	var beside errgroup.Group
	switch {
	case role == cluster.Store && doubled:
		target = "store:leader"
	case role == cluster.Router && kind == cluster.Cut: // It restarts just before the cut heals.
		length = longCut + 2*time.Second
		beside.Go(func() error {
			backoff.Sleep(ctx, longCut)
			return t.inject(ctx, cluster.Kill, target, 0)
		})
	case role == cluster.Router && (kind == cluster.Pause || kind == cluster.Far): // Changes then fall due meanwhile.
		length += reflectedWithin
	case role == cluster.Server && doubled && kind != cluster.Wipe && kind != cluster.Rewind: // Some segments then have no replica in reach.
		beside.Go(func() error { return t.inject(ctx, cluster.Kill, nodes[(at+1)%len(nodes)].Name, length/3) })
	}
	if err := errors.Join(t.inject(ctx, kind, target, length), beside.Wait()); err != nil || role != cluster.Store {
		return err
	}
	for _, member := range nodes { // The next fault must leave a quorum.
		if err := member.WaitReady(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (t *trial) inject(ctx context.Context, kind, target string, length time.Duration) (err error) {
	f := fault{kind: kind}
	if kind == mute {
		f.Injected, err = t.mute(ctx, target, length)
	} else {
		f.Injected, err = t.cluster.Inject(ctx, kind, target, length)
	}
	t.record.mu.Lock()
	defer t.record.mu.Unlock()
	if len(f.Nodes) > 0 {
		t.record.faults = append(t.record.faults, f)
	}
	if err != nil {
		return fmt.Errorf("%s of %s: %w", kind, target, err)
	}
	return nil
}

func (t *trial) mute(ctx context.Context, target string, length time.Duration) (cluster.Injected, error) {
	nodes, err := t.cluster.Resolve(ctx, target)
	if err != nil {
		return cluster.Injected{}, err
	}
	cure, err := nodes[0].Lag(length)
	backoff.Sleep(ctx, length)
	return cluster.Injected{Nodes: []string{nodes[0].Name}}, errors.Join(err, cure())
}
