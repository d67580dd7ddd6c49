package choice

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tidemark/tidemark/placement"
)

// silentServers is how many of a zone's servers must miss a request for the zone to rest.
const silentServers = 3

// Zones is one router's knowledge of each zone as a whole. It is safe for concurrent use.
//
// A router asks each of thousands of servers seldom, so it would learn of a lost zone one server
// at a time, and some query would pay for each. But it hears from every zone all the time. So a zone rests as
// a server does, once several of its servers are late and it has said nothing while another zone has. Any word
// from it ends the rest. See journal/resting-a-zone.md.
type Zones struct {
	layout atomic.Pointer[layout]
	mu     sync.Mutex // held to replace it
}

// layout is the zones of one list of servers. It never changes.
type layout struct {
	servers  uint64 // their digest
	byServer []*Zone
	byName   map[string]*Zone
}

// Zone is what is known of one zone. A nil one stands for no zone, and never rests.
type Zone struct {
	standing Standing
	heard    atomic.Int64 // an Instant

	mu     sync.Mutex
	misses []Miss // on distinct servers, of requests that were sent since the zone was last heard
}

// Miss is a request that is late.
type Miss struct {
	Server placement.ServerID
	// Sent is when it was, and Query when its query began.
	Sent, Query Instant
}

// Follow takes the servers' labels from the current version. It costs nothing while the servers stay as they are.
func (z *Zones) Follow(current *placement.Snapshot) {
	known := z.layout.Load()
	if known != nil && known.servers == current.ServersDigest() {
		return
	}
	if !z.mu.TryLock() { // No query waits for another to do this.
		return
	}
	defer z.mu.Unlock()
	var before map[string]*Zone
	if known = z.layout.Load(); known != nil {
		before = known.byName
	}
	next := &layout{current.ServersDigest(), make([]*Zone, current.NextServerID()), map[string]*Zone{}}
	for server := range current.Servers() {
		name := server.Attrs["zone"]
		if name == "" {
			continue
		}
		zone := next.byName[name]
		if zone == nil {
			if zone = before[name]; zone == nil {
				zone = new(Zone)
			}
			next.byName[name] = zone
		}
		next.byServer[server.ID] = zone
	}
	z.layout.Store(next)
}

// Of returns a server's zone, or nil if it has none.
func (z *Zones) Of(id placement.ServerID) *Zone {
	if known := z.layout.Load(); known != nil && int(id) < len(known.byServer) {
		return known.byServer[id]
	}
	return nil
}

// Missed records a miss, and reports whether its server's zone is now taken to be silent.
func (z *Zones) Missed(now Instant, miss Miss) (silent bool) {
	zone := z.Of(miss.Server)
	switch {
	case zone == nil:
		return false
	case zone.standing.Doubted():
		return true
	case zone.lastHeard() >= miss.Sent:
		return false
	}
	// If no other zone has spoken either, the fault may be this router's own, and there is nowhere better to ask.
	if since, enough := zone.add(miss); !enough || !z.heardSince(since) {
		return false
	}
	zone.standing.Failed(now)
	return true
}

func (z *Zones) heardSince(since Instant) bool {
	for _, zone := range z.layout.Load().byName {
		if zone.lastHeard() > since {
			return true
		}
	}
	return false
}

// add puts a miss with those since the zone was last heard. It returns when the first of them was sent, and whether they are enough.
func (z *Zone) add(miss Miss) (since Instant, enough bool) {
	z.mu.Lock()
	defer z.mu.Unlock()
	heard := z.lastHeard()
	z.misses = slices.DeleteFunc(z.misses, func(m Miss) bool { return m.Sent <= heard || m.Server == miss.Server })
	since = miss.Sent
	for _, m := range z.misses {
		since = min(since, m.Sent)
		// One slow query is late on all of its servers, so it takes a second.
		enough = enough || m.Query != miss.Query && len(z.misses)+1 >= silentServers
	}
	if len(z.misses) < silentServers {
		z.misses = append(z.misses, miss)
	}
	return since, enough
}

func (z *Zone) lastHeard() Instant { return Instant(z.heard.Load()) }

// Heard records a word from any of the zone's servers, which ends its rest.
func (z *Zone) Heard(now Instant) {
	if z == nil {
		return
	}
	// Every loop writes here, so one whose clock is behind must not.
	if now > z.lastHeard() {
		z.heard.Store(int64(now))
	}
	z.standing.Replied()
}

// Resting reports whether plans should use the zone's servers only as a last resort.
func (z *Zone) Resting(now Instant) bool { return z != nil && z.standing.Resting(now) }

// Asked is as [Standing.Asked].
func (z *Zone) Asked(now Instant) (trial bool) { return z != nil && z.standing.Asked(now) }
