package backup

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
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
	// kept is set if it is an earlier run's seed, and earlier is where that came from.
	kept    bool
	earlier consensus.SeedSource
	// replaced are the placements that seeds have taken the place of. They may have origins that those lack.
	replaced []*placement.Snapshot
}

// source is where a seed of b comes from.
func (b *base) source() consensus.SeedSource {
	if b.earlier.RolledForward {
		return b.earlier
	}
	return consensus.SeedSource{From: b.past.position()}
}

// keepRolledForward takes what earlier runs had from routers, here or on another member. Those routers may be gone.
// This member's own seed of a backup or a disk is one that the operator has chosen against, and still has.
func (b *base) keepRolledForward(ctx context.Context, at *consensus.Offline, routers []nodeStatus, o Options) error {
	seeds := at.OthersSeeds()
	if own, found := at.OwnSeed(); found {
		seeds = append([]consensus.EarlierSeed{own}, seeds...)
	}
	for _, seed := range seeds {
		b.NextID = max(b.NextID, seed.FirstID)
		if o.NoRollForward || !seed.RolledForward && seed.Member == at.Name || !b.past.lacks(seed.From) {
			continue
		}
		if seed.Member != at.Name {
			if err := b.fetchDetail(ctx, o.Network, &seed); err != nil {
				return fmt.Errorf("the placement that an earlier run left with %s: %w. To do without it, give --no-roll-forward", seed.Member, err)
			}
		}
		// This member's own was compared with this disk when it was made.
		if seed.Member != at.Name && !o.PreferRouter {
			if err := (routersView{at: seed.From, passed: seed.Passed, wentBack: sawStoreGoBack(routers)}).checkNoFork(b.past, "a router's copy on "+seed.Member); err != nil {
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
	if b.Snapshot != nil {
		b.replaced = append(b.replaced, b.Snapshot)
	}
	b.Snapshot, b.Version = snapshot.WithVersion(at.Version), at.Version
	b.past = lineageAt(at)
	// A seed lacks the tables that were being staged, so its own digest may not be its version's.
	b.past.digests = []uint64{cmp.Or(seed.Passed[at.Version], snapshot.Digest())}
	b.kept, b.earlier = true, seed.SeedSource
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

func (b *base) fetchDetail(ctx context.Context, network *netx.Network, seed *consensus.EarlierSeed) error {
	c := network.HTTPClient(netx.Stores)
	defer c.CloseIdleConnections()
	body, err := get(ctx, c, seed.DetailURL, b.Identity)
	if err != nil {
		return err
	}
	defer body.Close()
	return json.NewDecoder(body).Decode(&seed.SeedDetail)
}
