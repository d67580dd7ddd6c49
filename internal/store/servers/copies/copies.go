// Package copies holds the one rule for when a copy of a segment may be given
// up: only a copy that is known to exist may stand in for another, and what can
// be queried must stay so.
//
//	put, move, replicas, replace ─┐
//	drain, retire_server ─────────┴─▶ Safety.Loss, Fleet.Splits   refused without force
//	a server asks to unload ────────▶ Safety.AllowsUnload         put off until it does
//
// docs/guarantees.md states the rule for users.
package copies

import (
	"maps"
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

// evidence is how well a copy is known to exist.
type evidence uint8

const (
	none evidence = iota
	// dormant: a server was given the copy, but is silent now, or has it switched off.
	dormant
	// confirmed: a running server has reported it.
	confirmed
)

// Safety sums up the copies of one segment.
type Safety struct {
	best    evidence // Among registered servers.
	claimed bool     // A writer says that an external server has it online.
	vouched bool     // One such server is not down, and has been vouched for.
	usable  bool     // A router can query some replica.
}

// Safety weighs a segment's replicas. Those that are awaited count for nothing,
// and neither does one that is offline on an external server: not even the
// writer says that it is there.
func (f Fleet) Safety(online, disabled []placement.ServerID) (c Safety) {
	for _, id := range online {
		server := f.Server(id)
		usable := server.State() != placement.Down
		c.usable = c.usable || usable
		if server.External {
			c.claimed = true
			c.vouched = c.vouched || usable && server.Attrs[vouchedLabel] != ""
		} else {
			c.best = max(c.best, f.evidence(server, true))
		}
	}
	for _, id := range disabled {
		if server := f.Server(id); !server.External {
			c.best = max(c.best, f.evidence(server, false))
		}
	}
	return c
}

func (f Fleet) evidence(server placement.Server, online bool) evidence {
	switch {
	case server.Name == "":
		return none
	case f.Holds != nil && f.Holds(server.ID):
		return confirmed
	case f.Holds == nil && online && server.Alive:
		// A disabled replica is listed without waiting for its load, so the
		// listing alone cannot confirm one.
		return confirmed
	}
	return dormant
}

// Loss is what giving some copies up would cost.
type Loss uint8

// The losses. Any but NoLoss needs force.
const (
	NoLoss Loss = iota
	// OnlyWord: a writer's word would stand in for a copy that a server reported.
	OnlyWord
	// Unusable: the segment can be queried, and could no longer be.
	Unusable
	// LastCopy: no server that was given the segment would be left.
	LastCopy
)

// Loss says what is lost in going from c to after.
func (c Safety) Loss(after Safety) Loss {
	switch {
	case c.usable && !after.usable:
		return Unusable
	case after.best < c.best && after.claimed:
		return OnlyWord
	case after.best == none && c.best != none:
		return LastCopy
	}
	return NoLoss
}

// Reported is true if some server was given the segment, as opposed to being
// said to have it.
func (c Safety) Reported() bool { return c.best != none }

// Confirmed is true if a running server has reported the segment.
func (c Safety) Confirmed() bool { return c.best == confirmed }

// AllowsUnload reports whether these copies may stand in for one that is no
// longer listed. Unloading cannot be undone, so a copy that was confirmed when
// the change was made is not enough: it must be so now.
func (c Safety) AllowsUnload() bool { return c.Confirmed() || c.vouched }

// vouchedLabel marks an external server for whose word a writer has given up a
// confirmed copy, with force. The unload comes a grace period later, perhaps
// under another sequencer, so the placement has to remember that.
const vouchedLabel = "vouched"

// Vouch returns an external server with that mark, and whether it lacked it.
func Vouch(server placement.Server) (_ placement.Server, changed bool) {
	if !server.External || server.Attrs[vouchedLabel] != "" {
		return server, false
	}
	attrs := placement.Attrs{vouchedLabel: "true"}
	maps.Copy(attrs, server.Attrs)
	server.Attrs = attrs
	return server, true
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
			server.Alive = true
			server.Declared = placement.Up
		}
		return server
	}}
}

// Drained returns the fleet as it will be once a server, and every other that is
// draining, has been stopped for good.
func (f Fleet) Drained(drained placement.ServerID) Fleet {
	return Fleet{Server: func(id placement.ServerID) placement.Server {
		if server := f.Server(id); id != drained && server.Declared != placement.Draining {
			return server
		}
		return placement.Server{}
	}}
}
