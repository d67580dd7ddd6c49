package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/netx"
	"github.com/tidemark/tidemark/internal/protocol/logentry"
	"github.com/tidemark/tidemark/internal/store/consensus"
	"github.com/tidemark/tidemark/internal/store/upgrade/steps"
)

// Options steer a restore or a recovery.
type Options struct {
	Network *netx.Network
	// Routers and Servers are URLs to compare with, beside those that the backup and the folder name.
	Routers, Servers []string
	// NoRollForward keeps to the backup even when a router or the folder's log has a later version.
	NoRollForward bool
	// Discard is the highest version in sight that the operator gives up. It is also for [consensus.Offline.Discard].
	Discard uint64
	// PreferRouter rolls forward even to another history than a disk's.
	PreferRouter bool
	// Overrule is for [consensus.Offline.Overrule]. It also goes on without a router's status or trail.
	Overrule bool
	// Lost is the operator's word, for a recovery, that these members' disks are gone for good.
	Lost []string
	// LostRouters is the operator's word that the routers at these URLs are gone, whatever takes their connections.
	LostRouters []string
	// Above is the operator's word for the last version that the store issued, to within [aboveSlack]. It is required.
	Above uint64
	// Founders is for [consensus.Offline.SetFounders].
	Founders []string
	// DryRun compares and reports, and writes nothing. If the store is not idle, or Above is refused, the report comes with the refusal.
	DryRun bool
	// Now stands in for time.Now.
	Now func() time.Time

	// logsCompared means that the base is the longest log in reach, which shows whether its epoch issued any version.
	logsCompared bool
	// ownHead is the last version in the log that a restore sets aside, or ownUnread says why that is not known.
	ownHead   uint64
	ownUnread error
}

// Report says what a restore found and did.
type Report struct {
	From  uint64 `json:"from"`  // The version of the backup or the disk.
	Using uint64 `json:"using"` // The version whose placement the new epoch has.
	Epoch uint64 `json:"epoch"` // The new epoch's first version.
	// Issued is the highest version known, to the command or its operator. Every version after Using is undone, known or not.
	Issued uint64 `json:"issued"`
	// Log is how long the log is that a recovery read. From does not tell that.
	Log consensus.LogLength `json:"log,omitzero"`

	RoutersAsked int `json:"routers_asked"`
	ServersAsked int `json:"servers_asked"`
	// Unasked gives, by URL, why a router, a server or a member could not be compared.
	Unasked map[string]string `json:"unasked,omitempty"`

	// Kept is set if From is the placement of an earlier run, which never started, and not the backup's or the disk's.
	Kept bool `json:"kept,omitempty"`
	// Newer is set if a router had changes that From lacks.
	Newer *Newer `json:"newer,omitempty"`
	// Founders must all be up for the new epoch to begin. With none, it takes as many members as a new store does.
	Founders []string `json:"founders,omitempty"`
	// Unsettled tables have segments from after the backup, of which it is not known how they came.
	Unsettled []string `json:"unsettled,omitempty"`
	Sources
	// WithheldFile has the lines of Withheld.
	WithheldFile string `json:"withheld_file,omitempty"`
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
	o.ownHead, o.ownUnread = at.LogHead(ctx)
	if o.ownUnread != nil && !errors.Is(o.ownUnread, consensus.ErrDamaged) && !o.NoRollForward {
		return nil, fmt.Errorf("cannot tell what %s would give up: %w. To give it up unseen, rename %s", at.Name, o.ownUnread, at.Dir())
	}
	return startEpoch(ctx, at, base{Backup: b, past: lineageAt(logentry.Position{Version: b.Version})}, o)
}

func startEpoch(ctx context.Context, at *consensus.Offline, from base, o Options) (*Report, error) {
	c := o.Network.HTTPClient(netx.Routers)
	defer c.CloseIdleConnections()
	r := &Report{Unasked: map[string]string{}}
	if o.ownUnread != nil {
		r.Unasked[at.LogDir()] = o.ownUnread.Error()
	}
	routers, refused := r.askRouters(ctx, c, from.Identity, slices.Concat(from.Routers, o.Routers, routersKnownIn(at.Dir())))
	refusal := cmp.Or(at.CheckIdle(ctx, o.Network), r.checkIdle(ctx, c, from.Header, routers, o.Overrule))
	if refusal != nil && !o.DryRun {
		return nil, refusal
	}
	if err := checkAllAsked(refused, o.LostRouters); err != nil && !o.NoRollForward && !o.Overrule {
		return nil, err
	}
	if err := from.keepRolledForward(ctx, at, routers, o); err != nil {
		return nil, err
	}
	if err := at.SetFounders(o.Founders); err != nil {
		return nil, err
	}
	b, past := from.Backup, from.past
	r.From, r.Kept, r.Founders = b.Version, from.kept, at.Founders
	snapshot := b.Snapshot
	at.Source, at.Discard = from.source(), o.Discard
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
			past = lineageAt(seen.at)
		}
	} else if len(at.Source.Inexact) > 0 {
		// A router that the earlier run did not reach may have what it lacked.
		snapshot = snapshot.AwaitingOrigins(at.Source.Inexact)
		origins = newOriginFinder(snapshot, &from)
	}
	inSight := max(b.Version, seen.floor, o.ownHead)
	if !o.logsCompared {
		inSight = max(inSight, at.LastBegun())
	}
	r.Issued = max(inSight, o.Above)
	highestID, heard := r.askServers(ctx, o.Network, b.Identity, snapshot, servers, origins)
	inSight = max(inSight, heard)
	snapshot = snapshot.WithoutStaged() // No job outlives a restore.
	if origins != nil {
		found := origins.find(ctx, trails, routers)
		snapshot, r.Sources = found.snapshot, found.Sources
		at.Source.Inexact, at.Source.Trail = found.digests, found.trail
	}
	if err := ctx.Err(); err != nil {
		return nil, err // Or every node would pass for unreachable.
	}
	if len(trails.unread) > 0 && len(r.Inexact) > 0 && !o.Overrule {
		return nil, trails.explain(fmt.Errorf("some content or uri in table %q was not found. To take the router's placement and withhold that table's unproven URIs, give --overrule", r.Inexact[0]))
	}
	for url, err := range trails.unread {
		r.Unasked[url] = fmt.Sprintf("it did not hand over its trail: %v", err)
	}
	if o.Now == nil {
		o.Now = time.Now
	}
	refusal = cmp.Or(refusal, checkAbove(o.Above, inSight))
	if !o.NoRollForward {
		routers = slices.DeleteFunc(routers, func(s nodeStatus) bool { return slices.Contains(seen.strangers, s.URL) })
		// After a first run, the member may have named the end of an external etcd's log, which is out of sight here.
		_, repeated := at.OwnSeed()
		unseenLog := repeated && !o.logsCompared && o.ownHead == 0
		refusal = cmp.Or(refusal, checkNamed(o.Discard, unseenLog, past.head, routersLoss(routers, past), logLoss(at.Name, o.ownHead, past.head)))
	}
	var firstID uint64
	r.Using, r.Issued = snapshot.Version(), max(inSight, o.Above)
	r.Epoch, firstID = newEpoch(o.Now(), b.Taken, max(r.Issued+aboveSlack, at.Epoch), max(b.NextID, highestID))
	if r.Epoch >= consensus.EpochLimit {
		return nil, cmp.Or(refusal, fmt.Errorf("the new epoch, %d, would pass 2^53: check this machine's date", r.Epoch))
	}
	var err error
	if r.Newer != nil && r.Newer.Taken {
		if snapshot, err = r.withFacts(snapshot, b.Snapshot); err != nil {
			return nil, err
		}
	}
	snapshot, err = steps.Restored(snapshot, r.Epoch, o.Now())
	if err != nil {
		return nil, err
	}
	if o.DryRun {
		return r, refusal
	}
	if refusal != nil {
		return nil, refusal
	}
	if err := r.saveWithheld(at.Dir()); err != nil {
		return nil, err
	}
	if err := at.Seed(r.Epoch, firstID, snapshot); err != nil {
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
	source = consensus.SeedSource{From: v.at, RolledForward: true}
	source.Passed = v.passed.latest(seedDigests)
	return newOriginFinder(v.newest, from), source, nil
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
