package consensus

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"slices"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"

	"github.com/tidemark/tidemark/internal/backoff"
	"github.com/tidemark/tidemark/internal/feed/bootclock"
	"github.com/tidemark/tidemark/internal/netx"
	"github.com/tidemark/tidemark/internal/store/log/changelog"
)

// Offline is the folder of a stopped member, locked for a restore or a recovery.
type Offline struct {
	Name, Identity string
	Epoch          uint64 // The latest that this folder has known.

	folder *folder
	opened bootclock.Instant // The time of the restore. What it reads of the fleet is no older.
}

// OpenOffline locks a member's folder. The name and identity may be empty
// unless the folder is.
func OpenOffline(dir, name, identity string) (*Offline, error) {
	f, err := openFolder(dir, name, identity)
	if err != nil {
		return nil, err
	}
	r := f.read()
	return &Offline{Name: r.Name, Identity: r.Identity, Epoch: r.Epoch, folder: f, opened: bootclock.Now()}, nil
}

// Overrule makes the others follow a later [Offline.Seed] whatever they have served since.
func (o *Offline) Overrule() { o.opened = 0 }

// Close leaves the folder to its owner, and unlocks it.
func (o *Offline) Close() error { return errors.Join(o.folder.handBack(), o.folder.close()) }

// CheckpointPath is where the member keeps its own checkpoint.
func (o *Offline) CheckpointPath() string { return o.folder.checkpointPath() }

// others asks the members that this one knew when it last ran.
func (o *Offline) others(ctx context.Context, network *netx.Network) []report {
	c := network.HTTPClient(netx.Stores)
	defer c.CloseIdleConnections()
	all := survey(ctx, report{Name: o.Name, Identity: o.Identity}, o.folder.read().Peers, func(string) *http.Client { return c })
	return filter(all, func(r report) bool { return r.Name != o.Name })
}

// CheckIdle fails if the store is still taking changes, which a restore would drop.
func (o *Offline) CheckIdle(ctx context.Context, network *netx.Network) error {
	if serving := filter(o.others(ctx, network), func(r report) bool { return r.Leader != "" }); len(serving) > 0 {
		return fmt.Errorf("the store still has a quorum (%s): start this member to have it catch up, or stop the others first", names(serving))
	}
	return nil
}

// openingTimeout is how long [Offline.CheckBest] waits for a member to read its disk.
const openingTimeout = 10 * time.Second

// CheckBest fails if another member in reach has, or may have, a longer log.
func (o *Offline) CheckBest(ctx context.Context, network *netx.Network) error {
	log, err := openRaftLog(o.folder.path(etcdDir))
	if err != nil {
		return err
	}
	if err := log.close(); err != nil {
		return err
	}
	served, err := o.folder.served()
	if err != nil {
		return err
	}
	// A member that has just been started can soon say how long its log is.
	others := o.others(ctx, network)
	for began := time.Now(); slices.ContainsFunc(others, func(r report) bool { return r.State == opening }) &&
		time.Since(began) < openingTimeout && backoff.Sleep(ctx, surveyEvery); {
		others = o.others(ctx, network)
	}
	if err := ctx.Err(); err != nil {
		return err // Everybody would look out of reach.
	}
	for _, r := range others {
		switch {
		case r.State == unreachable || r.Epoch < o.Epoch:
		case len(outlivers(r, append(others, report{Epoch: o.Epoch, Served: served}))) > 0:
		case r.Epoch > o.Epoch:
			return fmt.Errorf("%s has been restored or recovered since this member ran: start this one, and it will follow", r.Name)
		case r.State == opening:
			return fmt.Errorf("%s has not read its disk yet, and may know more: try again, or stop it if it cannot", r.Name)
		case r.State != waiting:
			return fmt.Errorf("%s is still running and may know more: recover that one, or restart it so that the logs can be compared", r.Name)
		case r.Log.compare(log.logEnd) > 0:
			return fmt.Errorf("%s has a longer log: start this member again, and recover that one", r.Name)
		}
	}
	return nil
}

// Salvage calls read with the change log as this disk has it. That includes
// entries not known to be committed, as the leader may have acknowledged them.
// It works on a copy, since this may be the last disk.
func (o *Offline) Salvage(ctx context.Context, read func(*changelog.Log) error) error {
	switch {
	case o.folder.has(etcdDir):
	case o.folder.read().Seed != nil:
		return fmt.Errorf("%s has been restored or recovered already: start the member", o.folder.dir)
	case o.folder.has(asideDir) && o.folder.has(seedFile): // Seed was cut short, and this may be the last disk.
		return fmt.Errorf("an earlier recovery did not finish: rename %s to %s, and run it again", o.folder.path(asideDir), etcdDir)
	default:
		return fmt.Errorf("%s holds no log: use another member's folder, or `tidemark restore`", o.folder.dir)
	}
	dir := o.folder.path(salvageDir)
	defer os.RemoveAll(dir)
	if err := errors.Join(os.RemoveAll(dir), os.CopyFS(dir, os.DirFS(o.folder.path(etcdDir)))); err != nil {
		return err
	}
	log, err := openRaftLog(dir)
	if err != nil {
		return err
	}
	if log.blank() {
		return errors.Join(fmt.Errorf("the log in %s is empty", o.folder.dir), log.close())
	}
	if err := errors.Join(log.advance(log.Term, log.LastIndex), log.close()); err != nil {
		return err
	}
	cfg := etcdConfig(dir, o.Name, slog.Default())
	cfg.ForceNewCluster = true
	if cfg.PeerURLs, err = types.NewURLs([]string{o.folder.read().Peers[o.Name]}); err != nil {
		return err
	}
	e, err := newEngine(ctx, cfg, o.Epoch)
	if err != nil {
		return err
	}
	e.PauseSending() // The copy must not speak for the member.
	e.start()
	defer e.close()
	p := new(proxy)
	defer p.drain()
	p.route(&e.backend)
	defer p.route(nil)
	return read(changelog.Open(p.client(), o.Identity))
}

// Seed makes this member the start of a new epoch, with content as its
// placement and segment ids from firstID. Each other member sets its own data
// aside when it is next without a leader and meets this one, unless the store has
// served since the folder was opened.
func (o *Offline) Seed(epoch, firstID uint64, content io.WriterTo) error {
	if epoch <= o.Epoch {
		return fmt.Errorf("epoch %d is not after %d", epoch, o.Epoch)
	}
	// An earlier seed that was never started must not pass for this one, or the reverse.
	if err := o.folder.update(func(r *record) { r.Seed = nil }); err != nil {
		return err
	}
	if err := o.folder.write(seedFile, func(w io.Writer) error {
		_, err := content.WriteTo(w)
		return err
	}); err != nil {
		return err
	}
	return o.folder.enter(epoch, o.opened, &seedRecord{firstID})
}
