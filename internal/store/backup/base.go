package backup

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"io"
	"os"

	"github.com/tidemark/tidemark/internal/netx"
	"github.com/tidemark/tidemark/internal/store/consensus"
	"github.com/tidemark/tidemark/placement"
)

// base is the placement that a new epoch has, unless a router holds a later one.
type base struct {
	Backup
	past lineage
	// kept is set if it is an earlier run's seed, and rolledForward if a router gave that.
	kept, rolledForward bool
	// keptOriginsAt is the [consensus.SeedSource.OriginsAt] of what was kept.
	keptOriginsAt uint64
}

// originsAt is the last version whose contents and URIs b is known to have.
func (b *base) originsAt() uint64 {
	if b.rolledForward {
		return b.keptOriginsAt
	}
	return b.Version
}

// keepRolledForward takes what earlier runs had from routers, here or on another member. Those routers may be gone.
// Any other seed is of a backup or a disk that the operator has chosen against, and still has.
func (b *base) keepRolledForward(ctx context.Context, at *consensus.Offline, o Options) error {
	seeds := at.OthersSeeds()
	if own, found := at.OwnSeed(); found {
		seeds = append([]consensus.EarlierSeed{own}, seeds...)
	}
	for _, seed := range seeds {
		b.NextID = max(b.NextID, seed.FirstID)
		if o.NoRollForward || !seed.RolledForward || !b.past.lacks(seed.From) {
			continue
		}
		// This member's own was compared with this disk when it was made.
		if seed.Member != at.Name && !o.PreferRouter {
			if err := (routersView{at: seed.From}).checkNoFork(b.past, "a router's copy on "+seed.Member); err != nil {
				return err
			}
		}
		if err := b.keep(ctx, o.Network, seed); err != nil {
			return fmt.Errorf("%w. To do without it, give --no-roll-forward", err)
		}
	}
	return nil
}

// keep starts from the seed of an earlier run.
func (b *base) keep(ctx context.Context, network *netx.Network, seed consensus.EarlierSeed) error {
	snapshot, err := b.readSeed(ctx, network, seed)
	if err != nil {
		return fmt.Errorf("the placement that an earlier run left with %s: %w", seed.Member, err)
	}
	// An earlier release noted no position. Its epoch's own version keeps routers that are behind from passing for later.
	at := seed.From
	at.Version = cmp.Or(at.Version, snapshot.Version())
	// The seed has the later placement, but what it replaces may have the later origins.
	if seed.RolledForward && b.originsAt() > seed.OriginsAt && b.past.relate(at) == later {
		if snapshot, err = withOriginsOf(b.Snapshot, snapshot); err != nil {
			return fmt.Errorf("the placement that an earlier run left with %s: %w", seed.Member, err)
		}
		seed.OriginsAt = b.originsAt()
	}
	b.keptOriginsAt = seed.OriginsAt
	b.Snapshot, b.Version = snapshot.WithVersion(at.Version), at.Version
	b.past = lineageAt(at)
	b.kept, b.rolledForward = true, seed.RolledForward
	return nil
}

func (b *base) readSeed(ctx context.Context, network *netx.Network, seed consensus.EarlierSeed) (_ *placement.Snapshot, err error) {
	var file io.ReadCloser
	if seed.Path != "" {
		file, err = os.Open(seed.Path)
	} else {
		c := network.HTTPClient(netx.Stores)
		defer c.CloseIdleConnections()
		file, err = get(ctx, c, seed.URL, b.Identity)
	}
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return placement.Read(bufio.NewReader(file), nil)
}
