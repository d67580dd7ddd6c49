package backup

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/netx"
	"github.com/tidemark/tidemark/internal/protocol/logentry"
	"github.com/tidemark/tidemark/internal/store/consensus"
)

// Options steer a restore or a recovery.
type Options struct {
	Network *netx.Network
	// Routers and Servers are URLs to compare with, beside those that the backup and the folder name.
	Routers, Servers []string
	// NoRollForward keeps to the backup even when a router has a later version.
	NoRollForward bool
	// PreferRouter rolls forward even to another history than a disk's.
	PreferRouter bool
	// Overrule is for [consensus.Offline.Overrule]. It also goes on without a router's status or trail.
	Overrule bool
	// DryRun compares and reports, and writes nothing. If the store is not idle, the report comes with the refusal.
	DryRun bool
	// Now stands in for time.Now.
	Now func() time.Time
}

// Report says what a restore found and did.
type Report struct {
	From  uint64 `json:"from"`  // The version of the backup or the disk.
	Using uint64 `json:"using"` // The version whose placement the new epoch has.
	Epoch uint64 `json:"epoch"` // The new epoch's first version.

	RoutersAsked int `json:"routers_asked"`
	ServersAsked int `json:"servers_asked"`
	// Unasked gives, by URL, why a router, a server or a member could not be compared.
	Unasked map[string]string `json:"unasked,omitempty"`

	// Kept is set if From is the placement of an earlier run, which never started, and not the backup's or the disk's.
	Kept bool `json:"kept,omitempty"`
	// Newer is set if a router had changes that From lacks.
	Newer *Newer `json:"newer,omitempty"`
	// Inexact names the tables in which rolling forward could not recover the
	// content, URI or data digest of every segment, since no trail had them all.
	Inexact []string `json:"inexact,omitempty"`
	// Sourceless are the segments of those tables, each as table/name, that are newer
	// than the backup and for which no server gave a content or a URI.
	Sourceless []string `json:"sourceless,omitempty"`
	Holdings
}

// Restore makes the stopped member the start of a new epoch with the backup's
// placement, or a later one that a router holds.
func Restore(ctx context.Context, at *consensus.Offline, b Backup, o Options) (*Report, error) {
	if b.Identity != at.Identity {
		return nil, fmt.Errorf("the backup is of store %q, not %q", b.Identity, at.Identity)
	}
	if o.Overrule {
		at.Overrule()
	}
	o.PreferRouter = true // A restore is how an operator chooses a router's history.
	return startEpoch(ctx, at, base{Backup: b, past: lineageAt(logentry.Position{Version: b.Version})}, o)
}

func startEpoch(ctx context.Context, at *consensus.Offline, from base, o Options) (*Report, error) {
	c := o.Network.HTTPClient(netx.Routers)
	defer c.CloseIdleConnections()
	r := &Report{Unasked: map[string]string{}}
	routers, refused := r.askRouters(ctx, c, from.Identity, slices.Concat(from.Routers, o.Routers, routersKnownIn(at.Dir())))
	busy := cmp.Or(at.CheckIdle(ctx, o.Network), r.checkIdle(ctx, c, from.Identity, routers, o.Overrule))
	if busy != nil && !o.DryRun {
		return nil, busy
	}
	if err := checkAllAsked(refused); err != nil && !o.NoRollForward && !o.Overrule {
		return nil, err
	}
	if err := from.keepRolledForward(ctx, at, routers, o); err != nil {
		return nil, err
	}
	if o.NoRollForward {
		at.UndoLater()
	}
	b, past := from.Backup, from.past
	r.From, r.Kept = b.Version, from.kept
	snapshot := b.Snapshot
	at.Source = from.source()
	r.Inexact = slices.Sorted(maps.Keys(at.Source.Inexact))
	seen := r.compareRouters(ctx, c, b, past, routers)
	if err := seen.checkNoneWithheld(past); err != nil && !o.NoRollForward {
		return nil, err
	}
	servers := slices.Concat(o.Servers, addresses(o.Network, snapshot))
	var origins *originFinder
	trails := trails{client: c, unread: map[string]error{}}
	if seen.newest != nil {
		servers = append(servers, addresses(o.Network, seen.newest)...)
		if !o.NoRollForward {
			var err error
			if origins, at.Source, err = seen.take(ctx, trails, &from, routers, o); err != nil {
				return nil, err
			}
			snapshot, r.Newer.Taken = seen.newest, true
		}
	} else if len(r.Inexact) > 0 && !o.NoRollForward {
		// A router that the earlier run did not reach may have what it lacked.
		snapshot = snapshot.AwaitingOrigins(at.Source.Inexact)
		origins = newOriginFinder(b.Snapshot, snapshot, from.trailed(span{at.Source.OriginsAt + 1, b.Version}), maps.Collect(maps.All(at.Source.Passed)))
	}
	highestID := r.askServers(ctx, o.Network, b.Identity, snapshot, servers, origins)
	snapshot = snapshot.WithoutStaged() // No job outlives a restore.
	if origins != nil {
		bare := snapshot
		snapshot, r.Inexact = origins.restore(ctx, trails, bare, routers)
		origins.noteInexact(&at.Source.SeedDetail, bare, r.Inexact)
		r.Sourceless, at.Source.Sourceless = origins.unknownIn(snapshot, r.Inexact, from.earlier.Sourceless)
		if len(r.Inexact) == 0 {
			at.Source.OriginsAt = at.Source.From.Version
		}
	}
	if err := ctx.Err(); err != nil {
		return nil, err // Or every node would pass for unreachable.
	}
	if len(trails.unread) > 0 && len(r.Inexact) > 0 && !o.Overrule {
		return nil, trails.explain(fmt.Errorf("some content or uri in table %q was not found. To take the router's placement without it, give --overrule", r.Inexact[0]))
	}
	for url, err := range trails.unread {
		r.Unasked[url] = fmt.Sprintf("it did not hand over its trail: %v", err)
	}
	if o.Now == nil {
		o.Now = time.Now
	}
	if now := o.Now(); b.Taken.Sub(now) > dateSlack && seen.floor == 0 && !o.Overrule {
		return nil, fmt.Errorf("this machine's date, %s, is before the backup's, %s, and no router says how far versions have gone, so the new ones could be lower "+
			"than an earlier restore's. Set the date, or give --routers. If the backup's date is the wrong one, give --overrule", now.UTC().Format(time.RFC3339), b.Taken.Format(time.RFC3339))
	}
	var firstID uint64
	r.Using = snapshot.Version()
	r.Epoch, firstID = newEpoch(o.Now(), b.Taken, max(b.Version, seen.floor, at.Epoch), max(b.NextID, highestID))
	if r.Epoch >= 1<<53 {
		return nil, fmt.Errorf("the new epoch, %d, would pass 2^53: check this machine's date", r.Epoch)
	}
	if o.DryRun {
		return r, busy
	}
	if err := at.Seed(r.Epoch, firstID, snapshot.WithVersion(r.Epoch)); err != nil {
		return nil, err
	}
	return r, nil
}

// seedDigests is how many of a router's last digests a seed keeps, for a recovery of a longer log to compare with.
const seedDigests = 4096

// take readies the roll forward from a base to the newest placement, or refuses it.
func (v routersView) take(ctx context.Context, trails trails, from *base, routers []nodeStatus, o Options) (_ *originFinder, source consensus.SeedSource, _ error) {
	v.passed = trails.digests(ctx, v.router, v.at.Version)
	v.passed[v.at.Version] = v.newest.Digest()
	if !o.PreferRouter {
		if err := v.prove(ctx, trails, from.past, routers); err != nil {
			return nil, source, err
		}
	}
	source = consensus.SeedSource{From: v.at, RolledForward: true, OriginsAt: from.source().OriginsAt}
	source.Passed = v.passed.latest(seedDigests)
	// A disk's last versions may be of another history, in which case the router's own come before them.
	after := source.OriginsAt
	if met, found := from.past.lastMeeting(v.passed); found {
		after = min(after, met)
	}
	since := span{after + 1, v.at.Version}
	steps := trails.origins(ctx, v.router, since)
	return newOriginFinder(from.Snapshot, v.newest, from.trailed(since).with(steps, since.last), v.passed), source, nil
}

// prove is [routersView.checkNoFork] with as many routers' trails as it takes. That of a new router begins too late.
func (v routersView) prove(ctx context.Context, trails trails, past lineage, routers []nodeStatus) error {
	holder := fmt.Sprintf("router %q", v.router.Name)
	for _, router := range routers {
		if v.checkNoFork(past, holder) == nil {
			return nil
		}
		v.passed.join(trails.digests(ctx, router, v.at.Version))
	}
	return trails.explain(v.checkNoFork(past, holder))
}
