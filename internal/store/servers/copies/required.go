package copies

import (
	"slices"

	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
)

// A table that requires a zone or tier cannot be queried from a copy elsewhere. Such a
// copy still keeps the data, so it counts in a Safety, but it stands in for no allowed one.

// Audience is the routers that may ask the same servers for a table: all of them,
// or those of one zone if the table requires the local zone.
type Audience struct {
	required plan.Requirement
	zone     string
}

// Audiences returns those that may be reading from some of these servers. There are
// none if the table requires nothing. The store does not know its routers' zones, so it
// takes each zone that has a replica to have a router.
func (f Fleet) Audiences(settings placement.Attrs, ids []placement.ServerID) (found []Audience) {
	required := plan.RequirementOf(settings)
	if required == (plan.Requirement{}) {
		return nil
	}
	for _, id := range ids {
		a := Audience{required: required}
		if required.Zone == plan.LocalZone {
			a.zone = f.Server(id).Attrs["zone"]
		}
		if !slices.Contains(found, a) {
			found = append(found, a)
		}
	}
	return found
}

// SeenBy returns the fleet without the servers that an audience may not ask.
func (f Fleet) SeenBy(a Audience) Fleet {
	return Fleet{Server: func(id placement.ServerID) placement.Server {
		if server := f.Server(id); a.required.Allows(server.Attrs, a.zone) {
			return server
		}
		return placement.Server{}
	}}
}

// Bars reports whether some routers could read from one of the servers in was, and
// the table's requirement would leave them none of those in is.
func (f Fleet) Bars(after Fleet, settings placement.Attrs, was, is []placement.ServerID) bool {
	return after.failsSome(f.served(settings, was), is)
}

// readers are the audiences of some replicas.
type readers struct {
	served []Audience
	// expecting also has those whose servers are down for now, or have yet to load.
	// A server that an operator has declared down is not expected back.
	expecting []Audience
}

func (f Fleet) readers(settings placement.Attrs, r Replicas) readers {
	return readers{f.served(settings, r.Online), f.expecting(settings, r)}
}

// fails reports whether some readers would be worse off with these replicas.
func (f Fleet) fails(some readers, r Replicas) bool {
	return f.failsSome(some.served, r.Online) || f.desertsSome(some.expecting, r)
}

// expecting returns the audiences that can read from one of these replicas, or will when its server is back and has loaded it.
func (f Fleet) expecting(settings placement.Attrs, r Replicas) []Audience {
	all := append(f.Audiences(settings, r.Online), f.Audiences(settings, r.Offline)...)
	return slices.DeleteFunc(all, func(a Audience) bool { return !f.expects(a, r) })
}

func (f Fleet) desertsSome(audiences []Audience, r Replicas) bool {
	return slices.ContainsFunc(audiences, func(a Audience) bool { return !f.expects(a, r) })
}

// expects reports whether an audience can read one of these replicas once its server runs and has loaded it.
func (f Fleet) expects(a Audience, r Replicas) bool {
	will := func(id placement.ServerID) bool {
		server := f.Server(id)
		return server.Name != "" && server.Declared != placement.Down && a.required.Allows(server.Attrs, a.zone) && !slices.Contains(r.Disabled, id)
	}
	return slices.ContainsFunc(r.Online, will) || slices.ContainsFunc(r.Offline, will)
}

// served returns the audiences that can read from one of these servers.
func (f Fleet) served(settings placement.Attrs, ids []placement.ServerID) []Audience {
	return slices.DeleteFunc(f.Audiences(settings, ids), func(a Audience) bool { return !f.SeenBy(a).AnyUsable(ids) })
}

func (f Fleet) failsSome(audiences []Audience, ids []placement.ServerID) bool {
	return slices.ContainsFunc(audiences, func(a Audience) bool { return !f.SeenBy(a).AnyUsable(ids) })
}

// SplitsAllowed is [Fleet.Splits] among the servers that the table's requirement allows.
func (f Fleet) SplitsAllowed(after Fleet, settings placement.Attrs, e Edit) bool {
	return slices.ContainsFunc(f.Audiences(settings, e.Table.Holders(e.Partition, nil)), func(a Audience) bool {
		return f.SeenBy(a).Splits(after.SeenBy(a), e)
	})
}

// Restarted returns the fleet as it will be when every server runs. One that an operator has declared down stays so.
func (f Fleet) Restarted() Fleet {
	return Fleet{Server: func(id placement.ServerID) placement.Server {
		server := f.Server(id)
		server.Alive = server.Name != ""
		return server
	}}
}

// Askable says, by id, which servers are not down and may be asked for a table by some router.
type Askable []bool

// Askable works that out for a table's settings, and the ids below next.
func (f Fleet) Askable(settings placement.Attrs, next placement.ServerID) Askable {
	return f.askable(next, plan.RequirementOf(settings).AllowsSome)
}

// AskableFrom is [Fleet.Askable] for the routers of one zone.
func (f Fleet) AskableFrom(zone string, settings placement.Attrs, next placement.ServerID) Askable {
	required := plan.RequirementOf(settings)
	return f.askable(next, func(labels placement.Attrs) bool { return required.Allows(labels, zone) })
}

func (f Fleet) askable(next placement.ServerID, allows func(labels placement.Attrs) bool) Askable {
	askable := make(Askable, next)
	for id := range next {
		server := f.Server(id)
		askable[id] = server.State() != placement.Down && allows(server.Attrs)
	}
	return askable
}

// Count returns how many of a segment's online replicas are usable.
func (a Askable) Count(online []placement.ServerID) (usable int) {
	for _, id := range online {
		if a[id] {
			usable++
		}
	}
	return usable
}
