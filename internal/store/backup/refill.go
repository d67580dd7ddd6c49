package backup

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/backoff"
	"github.com/tidemark/tidemark/internal/netx"
	"github.com/tidemark/tidemark/internal/protocol/holdings"
	"github.com/tidemark/tidemark/internal/store/log/changelog"
	"github.com/tidemark/tidemark/placement"
)

const (
	// refillBatch bounds the segments in one version, since writers' changes wait behind it.
	refillBatch = 1024
	// refillEvery is how soon a server that returns is asked.
	refillEvery = 250 * time.Millisecond
)

var refillBackoff = backoff.Policy{First: refillEvery, Longest: 30 * time.Second}

// Refill gives segments back the source that a restore could not find.
//
// Routers keep none, so for a segment newer than the backup it may be only on its servers, and those
// may have been away. After each restore the sequencing member therefore asks every server once, when
// it is up. Equal ids mean equal data, so it takes a server's word for what is [origin.fixed].
type Refill struct {
	Identity string
	Network  *netx.Network
	Log      *changelog.Log
	// Sync returns once Head has every committed version.
	Sync func(context.Context) error
	Head func() *placement.Snapshot
	// Commit makes a version of what build makes of the true head, unless that is nil.
	Commit func(ctx context.Context, build func(head *placement.Snapshot) *placement.Delta) error
	Logger *slog.Logger
}

// Run returns once every server has been asked, or ctx ends. It is for the member that sequences.
func (f Refill) Run(ctx context.Context) {
	for failures := 1; ; failures++ {
		err := f.run(ctx)
		if err == nil || !backoff.Sleep(ctx, refillBackoff.Pause(failures)) {
			return
		}
		f.Logger.Debug("asking servers for lost sources again", "cause", err)
	}
}

func (f Refill) run(ctx context.Context) error {
	left, err := f.unasked(ctx)
	if err != nil || len(left.Servers) == 0 {
		return err
	}
	bare := sourceless(f.Head())
	if len(bare) == 0 {
		return f.Log.SaveUnasked(ctx, changelog.Unasked{Epoch: left.Epoch})
	}
	c := f.Network.HTTPClient(netx.Servers)
	defer c.CloseIdleConnections()
	retries := map[string]retry{}
	for ; ctx.Err() == nil; backoff.Sleep(ctx, refillEvery) {
		before := len(left.Servers)
		left.Servers = slices.DeleteFunc(left.Servers, func(name string) bool {
			server, known := f.Head().ServerByName(name)
			if !known || server.External {
				return true
			}
			if !server.Alive || time.Now().Before(retries[name].at) {
				return false
			}
			err := f.ask(ctx, c, server, bare)
			if err != nil {
				retries[name] = retries[name].next()
				f.Logger.Debug("a server has yet to say which sources it knows", "server", name, "cause", err)
			}
			return err == nil
		})
		if len(left.Servers) == before {
			continue
		}
		if err := f.Log.SaveUnasked(ctx, left); err != nil || len(left.Servers) == 0 {
			return err
		}
	}
	return ctx.Err()
}

// retry is when a server that did not answer is next asked.
type retry struct {
	failures int
	at       time.Time
}

func (r retry) next() retry {
	return retry{r.failures + 1, time.Now().Add(refillBackoff.Pause(r.failures + 1))}
}

// unasked returns the servers that are left to ask in this epoch. The first epoch has lost nothing.
func (f Refill) unasked(ctx context.Context) (changelog.Unasked, error) {
	epoch, err := f.Log.Epoch(ctx)
	if err != nil || epoch == 0 {
		return changelog.Unasked{}, err
	}
	left, err := f.Log.Unasked(ctx)
	if err := errors.Join(err, f.Sync(ctx)); err != nil || left.Epoch == epoch {
		return left, err
	}
	left = changelog.Unasked{Epoch: epoch}
	for server := range f.Head().Servers() {
		left.Servers = append(left.Servers, server.Name)
	}
	return left, nil
}

func hasSource(content, uri string) bool { return content != "" || uri != "" }

// sourceless returns the ids of the segments that have no content and no URI, in order.
func sourceless(s *placement.Snapshot) (ids []placement.SegmentID) {
	for table := range s.Tables() {
		for segment := range table.All() {
			if !hasSource(segment.Content, segment.URI) {
				ids = append(ids, segment.ID)
			}
		}
	}
	slices.Sort(ids)
	return ids
}

// ask commits the sources that one server knows for any of the ids.
func (f Refill) ask(ctx context.Context, c *http.Client, server placement.Server, ids []placement.SegmentID) error {
	url := addressOf(f.Network, server)
	status, err := getStatus(ctx, c, f.Identity, url)
	if err != nil {
		return err
	}
	if status.Name != server.Name {
		return fmt.Errorf("%q has its address", status.Name)
	}
	var found []client.Holding
	_, err = eachHolding(ctx, c, f.Identity, url, func(h client.Holding) {
		if _, wanted := slices.BinarySearch(ids, h.ID); wanted && hasSource(h.Content, h.URI) {
			found = append(found, h)
		}
	})
	if err != nil {
		return err
	}
	for batch := range slices.Chunk(found, refillBatch) {
		if err := f.Commit(ctx, func(head *placement.Snapshot) *placement.Delta { return refilled(head, server.ID, batch) }); err != nil {
			return err
		}
	}
	return nil
}

// refilled gives each segment that still has no source the one that a server holds it with.
func refilled(head *placement.Snapshot, server placement.ServerID, held []client.Holding) *placement.Delta {
	puts := map[string][]placement.Segment{}
	for _, h := range held {
		s, listed := head.Table(h.Table).Lookup(h.Name)
		if !listed || s.ID != h.ID || hasSource(s.Content, s.URI) {
			continue
		}
		origin{h.Content, h.URI, s.DataDigest}.fixed().setIn(&s)
		// An offline replica may be so because its digest is the wrong one.
		if s.DataDigest == 0 && h.Digest != "" && slices.Contains(s.Online, server) {
			s.DataDigest = holdings.HashData(h.Digest)
		}
		puts[h.Table] = append(puts[h.Table], s)
	}
	if len(puts) == 0 {
		return nil
	}
	delta := new(placement.Delta)
	for table, segments := range puts {
		delta.Tables = append(delta.Tables, placement.TableDelta{Name: table, Put: segments})
	}
	return delta
}
