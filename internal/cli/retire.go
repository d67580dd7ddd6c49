package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/backoff"
)

// recountEvery is how often to ask for counts that are as new as a change.
const recountEvery = 200 * time.Millisecond

// Retired is what retiring a server has left.
type Retired struct {
	Server string `json:"server,omitempty"`
	// Zone, if a whole one was retired, had these Servers.
	Zone        string   `json:"zone,omitempty"`
	Servers     []string `json:"servers,omitempty"`
	Version     uint64   `json:"version"`
	Unavailable int      `json:"unavailable"`
	Short       int      `json:"short"`
	Single      int      `json:"single"`
}

// RetireServer retires a server, and then counts the segments at risk.
func RetireServer(ctx context.Context, store *client.Store, name string, force bool) (Retired, error) {
	version, err := retire(ctx, store, name, force)
	if err != nil {
		return Retired{}, err
	}
	return Retired{Server: name, Version: version}.counted(ctx, store)
}

func retire(ctx context.Context, store *client.Store, server string, force bool) (version uint64, err error) {
	return store.Apply(ctx, client.Change{Ops: []client.Op{{Op: client.OpRetireServer, Server: server}}, Force: force})
}

// subject names what was retired.
func (r Retired) subject() string {
	if r.Zone != "" {
		return "zone " + Name(r.Zone)
	}
	return Name(r.Server)
}

// counted adds the segments at risk.
func (r Retired) counted(ctx context.Context, store *client.Store) (Retired, error) {
	for {
		// A large store counts only every few seconds.
		view, err := store.Cluster(ctx)
		if err == nil && view.Counted >= r.Version {
			r.Unavailable, r.Short, r.Single = view.Unavailable.Count, view.Short.Count, view.Single
			return r, nil
		}
		if err != nil || !backoff.Sleep(ctx, recountEvery) {
			return Retired{}, fmt.Errorf("%s was retired at version %d, but its segments' replicas were not counted: %w", r.subject(), r.Version, errors.Join(err, ctx.Err()))
		}
	}
}

// String words the result.
func (r Retired) String() string {
	var p page
	p.line("Retired %s at version %d.", r.subject(), r.Version)
	p.line("Segments now: %s unavailable, %s short of replicas, %s on one copy.", number(r.Unavailable), number(r.Short), number(r.Single))
	if r.Short+r.Single > 0 {
		p.line("Retiring makes no new replicas. A `replicas` op gives a segment more.")
	}
	return p.text()
}

// RetireRouter takes a router that has gone off the store's list.
func RetireRouter(ctx context.Context, store *client.Store, name string) error {
	view, err := store.Cluster(ctx)
	if err != nil {
		return err
	}
	i := slices.IndexFunc(view.Routers, func(r client.ClusterRouter) bool { return r.Name == name })
	switch {
	case i < 0:
		return fmt.Errorf("the store lists no router %s", Name(name))
	case view.Routers[i].Connected:
		return fmt.Errorf("router %s is running and would be listed again; stop it first", Name(name))
	}
	return store.RetireRouter(ctx, name)
}
