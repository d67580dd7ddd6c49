package run

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/backoff"
	"github.com/tidemark/tidemark/internal/lab/check/recording"
	"github.com/tidemark/tidemark/internal/lab/jsonl"
)

// clusterTimeout bounds a wait for the cluster, outside the run itself.
const clusterTimeout = 2 * time.Minute

// longestTry bounds one attempt, which may read 20 million segments.
const longestTry = 10 * time.Minute

// keepTrying repeats try until it works or clusterTimeout runs out.
func keepTrying(ctx context.Context, what string, try func(context.Context) error) error {
	for deadline := time.Now().Add(clusterTimeout); ; {
		attempt, cancel := context.WithTimeout(ctx, longestTry)
		err := try(attempt)
		cancel()
		if err == nil {
			return nil
		}
		if reply, ok := errors.AsType[*client.Error](err); ok && reply.StatusCode == http.StatusForbidden || time.Now().After(deadline) || !backoff.Sleep(ctx, 100*time.Millisecond) {
			return fmt.Errorf("%s: %w", what, err)
		}
	}
}

// awaitNodes returns the nodes' names, once each is ready and has a version.
func (r *runner) awaitNodes(ctx context.Context, urls []string, version uint64) (names []string, err error) {
	for _, url := range urls {
		told := false
		err := keepTrying(ctx, url, func(ctx context.Context) error {
			status, err := client.NodeStatus(ctx, r.http, url)
			if err == nil && (!status.Ready || status.Stale || status.Version < version) {
				err = fmt.Errorf("%s is not ready and fresh at version %d: %s", status.Name, version, status.Reason)
			}
			if err == nil {
				names = append(names, status.Name)
			} else if !told {
				r.say("waiting for %s: %v", url, err)
				told = true
			}
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	return names, nil
}

// recordBase stores the version that the history starts from.
func (r *runner) recordBase(ctx context.Context) (err error) {
	if r.header.Stores, err = r.awaitNodes(ctx, r.Stores, 0); err != nil {
		return err
	}
	if len(r.Trace.Setup) > 0 {
		if _, err := r.bulk().Apply(ctx, client.Change{Ops: r.Trace.Setup, Force: true}); err != nil {
			return fmt.Errorf("set the tables up: %w", err)
		}
	}
	r.say("reading the placement")
	err = keepTrying(ctx, "read the placement", func(ctx context.Context) (err error) {
		if r.header.Version, r.header.Settings, err = r.readSettings(ctx); err != nil {
			return err
		}
		if err = r.savePlacement(ctx, recording.Placement, &r.header.Version); err != nil {
			return err
		}
		return r.saveServers(ctx)
	})
	if err != nil {
		return err
	}
	if r.Changes != nil {
		if r.Trace.Changes = r.Changes(jsonl.Until(recording.Read[client.Segment](r.dir, recording.Placement), &err)); err != nil {
			return err
		}
	}
	r.header.Routers, err = r.awaitNodes(ctx, r.Routers, r.header.Version)
	return err
}

// readSettings also picks a version to read the rest at, since settings can be read only at the head.
func (r *runner) readSettings(ctx context.Context) (version uint64, settings map[string]map[string]string, err error) {
	cluster, err := r.bulk().Cluster(ctx)
	if err != nil {
		return 0, nil, err
	}
	if !cluster.Quorum {
		return 0, nil, errors.New("the member has no quorum, so its version may be an old one")
	}
	settings = map[string]map[string]string{}
	for _, t := range cluster.Tables {
		if len(t.Settings) > 0 {
			settings[t.Name] = t.Settings
		}
	}
	return cluster.Version, settings, nil
}

func (r *runner) savePlacement(ctx context.Context, as recording.Stream, at *uint64) error {
	stream, err := r.bulk().Placement(ctx, at)
	if err != nil {
		return err
	}
	defer stream.Close()
	out, err := r.dir.Create(as)
	if err != nil {
		return err
	}
	_, err = io.Copy(out, stream)
	return errors.Join(err, out.Close())
}

// bulk is a client that waits longer for a reply to begin than a writer would.
func (r *runner) bulk() *client.Store {
	return &client.Store{URLs: r.Stores, HTTP: r.http, Patience: 10 * time.Second}
}

func (r *runner) saveServers(ctx context.Context) error {
	stream, err := r.bulk().Servers(ctx, &r.header.Version)
	if err != nil {
		return err
	}
	defer stream.Close()
	out, bad := r.dir.Create(recording.Servers)
	if bad != nil {
		return bad
	}
	all := map[string]bool{}
	r.servers = map[string]string{}
	for s := range jsonl.Until(stream.All(), &err) {
		out.Add(s)
		if all[s.Name] = true; !s.External && s.Address != "" {
			r.servers[s.Name] = s.Address
		}
	}
	r.header.Servers = slices.Sorted(maps.Keys(all))
	return errors.Join(err, out.Close())
}

func (r *runner) recordFinal(ctx context.Context) error {
	return keepTrying(ctx, "read the final placement", func(ctx context.Context) error {
		return r.savePlacement(ctx, recording.Final, &r.header.FinalVersion)
	})
}
