package world

import (
	"context"
	"slices"
	"time"

	"github.com/tidemark/tidemark/feed"
	"github.com/tidemark/tidemark/scatter"
	"github.com/tidemark/tidemark/test/sim/model"
)

const namedPatience = 5 * time.Second

// ReadVersion reads a table whole, as of a named version, and gives the model the answer.
func (r *Router) ReadVersion(table string, version uint64) scatter.Outcome {
	return r.ask(r.w.life, r.Coordinator(), table, version)
}

// Coordinator returns a new one on the router's feed.
func (r *Router) Coordinator() *scatter.Coordinator {
	return scatter.New(scatter.Feed(r.feed.Load()), scatter.Config{Timeout: namedPatience})
}

// SomeTable draws one of the tables that the router has now, if it has any.
func (r *Router) SomeTable(draw func(n int) int) []string {
	var names []string
	if snapshot := r.feed.Load().View().Snapshot; snapshot != nil {
		for table := range snapshot.Tables() {
			names = append(names, table.Name())
		}
	}
	if len(names) == 0 {
		return nil
	}
	return []string{names[draw(len(names))]}
}

// Pin has the router serve some tables of a version, or all. It tells the model that this is leased until now, or until a later time that the store has given.
func (r *Router) Pin(version uint64, until time.Time, tables ...string) (*feed.View, error) {
	ctx, cancel := context.WithTimeout(r.w.life, namedPatience)
	defer cancel()
	view, err := r.feed.Load().WaitNamed(ctx, version, tables...)
	if err != nil {
		return nil, err
	}
	lease := model.Lease{Version: version, Until: time.Now().Add(max(0, time.Until(until))), Online: map[uint64][]model.Registration{}}
	for table := range view.Snapshot.Tables() {
		if len(tables) > 0 && !slices.Contains(tables, table.Name()) {
			continue
		}
		for segment := range table.All() {
			for _, id := range segment.Online {
				if server, _ := view.Snapshot.Server(id); !segment.Growing {
					lease.Online[segment.ID] = append(lease.Online[segment.ID], registration(server))
				}
			}
		}
	}
	r.w.Model.Leased(lease)
	return view, nil
}
