package mirror

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/backoff"
	"github.com/tidemark/tidemark/internal/store/refusal"
	"github.com/tidemark/tidemark/internal/synced"
	"github.com/tidemark/tidemark/placement"
)

// loadPatience is longer than the store waits for loads by default, so that its reply says which one failed.
const loadPatience = 15 * time.Second

// AwaitLoads has a store's client return once loads have outlasted the store's wait, with the reply that says why.
func AwaitLoads(store *client.Store) { store.Patience, store.GiveUp = loadPatience, isUnconfirmed }

// view is every table's settings at a version.
type view struct {
	version  uint64
	format   uint64
	settings map[string]placement.Attrs
	// keeper is the table that holds a watcher's lease, and failure is why no folder may be read. Only a survey gives them.
	keeper  string
	failure error
}

func (v view) leaseIn(table string) synced.Lease { return synced.LeaseIn(v.settings[table]) }

// view has every version that was acknowledged before the call.
func (m *Mirror) view(ctx context.Context) (view, error) {
	head, err := m.cfg.Store.Servers(ctx, nil) // This read is linearizable, and that of the cluster is not.
	if err != nil {
		return view{}, err
	}
	_ = head.Close() // Only its version was wanted.
	for try := 1; ; try++ {
		cluster, err := m.cfg.Store.Cluster(ctx)
		if err != nil {
			return view{}, err
		}
		if cluster.Version >= head.Version {
			v := view{version: cluster.Version, format: cluster.Format, settings: map[string]placement.Attrs{}}
			for _, t := range cluster.Tables {
				v.settings[t.Name] = t.Settings
			}
			return v, nil
		}
		if try == mostTries || !backoff.Sleep(ctx, retryBackoff.Pause(try)) {
			return view{}, fmt.Errorf("no member that answers has version %d", head.Version)
		}
	}
}

// segmentsOf returns a table's lines by name, without their servers.
func (m *Mirror) segmentsOf(ctx context.Context, table string, version uint64) (map[string]client.Segment, error) {
	stream, err := m.cfg.Store.TablePlacement(ctx, table, &version)
	if err != nil {
		return nil, err
	}
	defer stream.Close()
	segments := map[string]client.Segment{}
	for line, err := range stream.All() {
		if err != nil {
			return nil, err
		}
		line.Replicas, line.Offline = nil, nil
		segments[line.Name] = line
	}
	return segments, nil
}

// apply returns when loads have outlasted the store's wait. They go on, and count for a repeat.
func (m *Mirror) apply(ctx context.Context, change client.Change) (uint64, error) {
	defer m.sending.take()()
	return m.cfg.Store.Apply(ctx, change)
}

func isUnconfirmed(reply *client.Error) bool { return refusalIn(reply).Code == refusal.Unconfirmed }

// MayPassLater reports whether the store refused a change only for loads that are still under way, or has not said.
func MayPassLater(err error) bool {
	no := refusalIn(err)
	return no.Code == refusal.Unconfirmed && no.Problem == "" || errors.Is(err, client.ErrOutcomeUnknown)
}

// refusalIn returns the zero value unless the store refused.
func refusalIn(err error) (no refusal.Error) {
	if reply, ok := errors.AsType[*client.Error](err); ok {
		_ = json.Unmarshal(reply.Body, &no) // A proxy's error page is not JSON.
	}
	return no
}
