// Package copies holds the one rule for when a copy of a segment may be given
// up: only a copy that is known to exist may stand in for another, and what can
// be queried must stay so.
//
//	put, move, replicas, add ───┐
//	replace, a switch ──────────┼─▶ Stake.Loss, Fleet.Splits   refused without force
//	drain, retire_server ───────┘
//
// Package ledger follows a copy from then on. docs/guarantees.md states the rule for users.
package copies

import (
	"slices"

	"github.com/tidemark/tidemark/placement"
)

// Loss is what giving some copies up would cost. It is a set of these.
type Loss uint8

// The losses.
const (
	// OnlyWord: a writer's word would stand in for a copy on a registered server.
	OnlyWord Loss = 1 << iota
	// Unusable: the segment can be queried, and could no longer be.
	Unusable
	// Barred: some routers would have no usable replica in the zone or tier that the table requires.
	Barred
	// OnlyDraining: every confirmed copy, or every one that some routers may ask, would be on a server that may be taken away.
	OnlyDraining
	// Unconfirmed: a server was given the data, and no running server would have reported it.
	Unconfirmed
)

// Has reports whether l includes any of some losses.
func (l Loss) Has(some Loss) bool { return l&some != 0 }

// Trade is the setting in which some replicas take the place of others.
type Trade struct {
	Before, After Fleet
	Settings      placement.Attrs // The table's.
	// Forgone are servers that Before credits, though an operator has declared them down.
	// Their copies count, but no zone's or tier's routers are waiting for them.
	Forgone []placement.ServerID
}

// Loss says what is lost if the replicas in is stand in for those in was.
// They may be of one segment, or of a segment and those that it succeeds.
func (t Trade) Loss(was, is Replicas) Loss { return t.Stake(was).Loss(is) }

// Stake is some replicas that are given up, weighed once for any number of stand-ins.
type Stake struct {
	after Fleet
	was   Replicas
	had   safety
	// all are those that read the replicas, and staying those that would without the draining servers.
	all, staying readers
}

// Stake weighs the replicas that are given up.
func (t Trade) Stake(was Replicas) Stake {
	asked := t.Before.Forgoing(t.Forgone...)
	return Stake{t.After, was, t.Before.safety(was), asked.readers(t.Settings, was), asked.Staying().readers(t.Settings, was)}
}

// Succeeding weighs replicas for a successor, which owes nothing to a zone that is down.
// A stream must be able to commit then, on servers that the store picks.
func (t Trade) Succeeding(was Replicas) Stake {
	s := t.Stake(was)
	s.all.expecting = nil
	s.staying.expecting = nil
	return s
}

// Dropping weighs the replicas of segments that are dropped, whose copies then go without question.
// A replica that is awaited shows no copy, but it is just then that a server keeps one unlisted.
func (t Trade) Dropping(was Replicas) Stake {
	s := t.Succeeding(was)
	if s.had.registered {
		s.had.best = max(s.had.best, dormant)
	}
	return s
}

// Loss is the rule. It says what is lost if these replicas stand in.
func (s Stake) Loss(is Replicas) (loss Loss) {
	had, has := s.had, s.after.safety(is)
	// A registered server counts even if its replica is awaited, since whichever had the segment before it may still keep it.
	if has.best < had.best && has.claimed || had.registered && has.external && !has.registered {
		loss |= OnlyWord
	}
	if had.usable && !has.usable {
		loss |= Unusable
	}
	if s.after.fails(s.all, is) {
		loss |= Barred
	}
	if s.after.Staying().fails(s.staying, is) {
		loss |= OnlyDraining
	}
	newcomer := func(id placement.ServerID) bool { return !s.was.Lists(id) }
	if has.best == confirmed && (has.staying < had.staying || has.staying == none && !has.claimed && slices.ContainsFunc(is.Online, newcomer)) {
		loss |= OnlyDraining
	}
	if had.best != none && has.best != confirmed {
		loss |= Unconfirmed
	}
	return loss
}

// Confirms reports whether a running server has reported one of these replicas.
func (f Fleet) Confirms(r Replicas) bool { return f.safety(r).best == confirmed }

// OnlyExternal reports whether a segment is listed on external servers, in any state, and on no others.
func (f Fleet) OnlyExternal(r Replicas) bool {
	c := f.safety(r)
	return c.external && !c.registered
}

// AnyRegistered reports whether a registered server is among these, in any state.
func (f Fleet) AnyRegistered(r Replicas) bool { return f.safety(r).registered }

// OnWord reports whether a segment is on external servers alone, and can be queried there.
func (f Fleet) OnWord(r Replicas) bool {
	c := f.safety(r)
	return c.usable && !c.registered
}

// OnlyClaimed reports whether a segment is online on external servers, and listed on no others.
func (f Fleet) OnlyClaimed(r Replicas) bool {
	c := f.safety(r)
	return c.claimed && !c.registered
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

// safety sums up some replicas.
type safety struct {
	best    evidence // Among registered servers.
	staying evidence // Among those of them that are not draining.

	registered, external bool // Such a server is listed, in any state.

	claimed bool // A writer says that an external server has it online.
	usable  bool // A router can query some replica.
}

// safety weighs replicas. Those that are awaited are no evidence, and neither is one
// that is offline on an external server: not even the writer says that it is there.
func (f Fleet) safety(r Replicas) (c safety) {
	weigh := func(server placement.Server, online bool) {
		if server.Name == "" {
			return
		}
		usable := online && server.State() != placement.Down
		c.usable = c.usable || usable
		if server.External {
			c.external = true
			c.claimed = c.claimed || online
			return
		}
		c.registered = true
		if !online && !slices.Contains(r.Disabled, server.ID) {
			return
		}
		e := f.evidence(server, online)
		c.best = max(c.best, e)
		if server.Declared != placement.Draining {
			c.staying = max(c.staying, e)
		}
	}
	for _, id := range r.Online {
		weigh(f.Server(id), true)
	}
	for _, id := range r.Offline {
		weigh(f.Server(id), false)
	}
	return c
}

func (f Fleet) evidence(server placement.Server, online bool) evidence {
	switch {
	case f.Holds != nil && f.Holds(server.ID):
		return confirmed
	case f.Holds == nil && online && server.Heard():
		// A disabled replica is listed without waiting for its load, so the
		// listing alone cannot confirm one.
		return confirmed
	}
	return dormant
}
