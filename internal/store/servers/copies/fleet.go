package copies

import (
	"slices"

	"github.com/tidemark/tidemark/placement"
)

// Fleet is what a caller knows of the servers.
type Fleet struct {
	// Server returns the zero value, which is down, for a server that is gone.
	Server func(placement.ServerID) placement.Server
	// Holds reports whether a registered server has the segment at this moment.
	// Without it, an online replica on a live server is taken to be held.
	Holds func(placement.ServerID) bool
}

// FleetOf returns the servers as a snapshot lists them.
func FleetOf(snapshot *placement.Snapshot) Fleet {
	return Fleet{Server: func(id placement.ServerID) placement.Server {
		server, _ := snapshot.Server(id)
		return server
	}}
}

// AnyUsable reports whether a router can ask any of these servers.
func (f Fleet) AnyUsable(ids []placement.ServerID) bool {
	return slices.ContainsFunc(ids, func(id placement.ServerID) bool { return f.Server(id).State() != placement.Down })
}

// Crediting returns the fleet as if some servers were up. A server that is about
// to be taken away is credited so: whatever its state, its disk may be sound.
func (f Fleet) Crediting(ids ...placement.ServerID) Fleet {
	return Fleet{Server: func(id placement.ServerID) placement.Server {
		server := f.Server(id)
		if slices.Contains(ids, id) {
			server = server.WithUnheard(false)
			server.Alive = true
			server.Declared = placement.Up
		}
		return server
	}}
}

// Forgoing returns the fleet with some servers declared down.
func (f Fleet) Forgoing(ids ...placement.ServerID) Fleet {
	if len(ids) == 0 {
		return f
	}
	return Fleet{Server: func(id placement.ServerID) placement.Server {
		server := f.Server(id)
		if slices.Contains(ids, id) {
			server.Declared = placement.Down
		}
		return server
	}}
}

// Drained returns the fleet as it will be once a server, and every other that is
// draining, has been stopped for good.
func (f Fleet) Drained(drained placement.ServerID) Fleet {
	return Fleet{Server: func(id placement.ServerID) placement.Server {
		if id == drained {
			return placement.Server{}
		}
		return f.Server(id)
	}}.Staying()
}

// Staying returns the fleet without the servers that are draining.
func (f Fleet) Staying() Fleet {
	return Fleet{Server: func(id placement.ServerID) placement.Server {
		if server := f.Server(id); server.Declared != placement.Draining {
			return server
		}
		return placement.Server{}
	}}
}
