package balance

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/tidemark/tidemark/placement"
)

type serverID = placement.ServerID

// role is what a server is to the balancer.
type role uint8

const (
	lost     role = iota // Down for long enough, or retired. Its replicas are replaced.
	draining             // Its replicas are replaced too, but serve meanwhile.
	absent               // Down, and may be back. Its replicas stay, and it gets no more.
	external             // It loads nothing on the store's orders, so it is given nothing.
	open                 // It can be given replicas.
)

func (r role) leaving() bool { return r <= draining }

// site is where a server stands.
type site struct{ tier, zone string }

// standing is all of a server that decides where replicas belong.
type standing struct {
	site
	role role
	// capacity is the size of its disk by its label, or zero.
	capacity uint64
	// suspect says that it has let loads stall. It is chosen only as a last resort.
	suspect bool
	// lowDisk makes it a last resort too, but what it is given is waited for.
	lowDisk bool
	// lingering says that it is draining, and still has data besides the tables that are everywhere.
	lingering bool
}

type server struct {
	standing
	name string
	// outsider says that it is external whenever it is up.
	outsider bool

	listed  amount // Replicas, in all tables.
	managed int    // Those in tables that have a target.
	shared  int    // Those of them in tables with replicas=all.
	loading int    // Those of managed that it has yet to report.
	failing int    // Those of them that it says have failed.
	// pace is about how many loads it finished in the last second.
	pace float64

	// weight is the bytes that it will hold: what is listed, but with each shard counted
	// at its target. single is the part that the balancer may move a segment at a time.
	weight, single int64
	// spare is the part of single that has extra replicas, and extra its share of those.
	spare, extra int64
	// due is what it would hold if the open servers of its tier were equally full.
	due float64

	// reported is the workers that it says it has, and workers what it is taken to have.
	reported int
	workers  float64
	// work is the workers that it is predicted to use. other is the part of that which is
	// for no warm partition, as measured, and correction the part that makes up for the model's errors.
	work, other, correction float64

	down, stalled, suspectLeft time.Duration
}

const (
	// A server stays suspect for so long once the loads that hung have gone elsewhere.
	// One whose loads fail is tried again sooner, since a try costs only failingAfter.
	suspectAfterHanging, suspectAfterFailing = time.Hour, time.Minute
	// failingAfter is how long a server whose loads fail may finish none.
	failingAfter = time.Second
	// pacedLoads is how many paced loads a server is given beyond those that it
	// finishes in a second or two. Repairs and copies of hot data would wait behind more.
	pacedLoads = 8
)

// fleet is the servers, by id.
type fleet struct {
	Limits
	servers  []server
	lowDisks map[string]bool // By name.
	// sites has each site's servers that count as open, and tiers each tier's.
	sites  map[site][]serverID
	tiers  map[string][]serverID
	absent []serverID // Of those that have replicas.
	// expected has each site's absent servers that will be open if they return, with replicas or not.
	expected map[site][]serverID
	// outage says that more than MaxDown are absent. strainedFor is how long its budget has left.
	outage       bool
	strainedFor  time.Duration
	workers      float64  // Of the open servers.
	usualWorkers int      // Of one server.
	vessels      []vessel // Scratch.
}

// fleetChange says how much has to be looked at again.
type fleetChange uint8

const (
	unchanged fleetChange = iota
	flickered             // A server came or went, but no settled segment is affected.
	reshaped              // Any segment may now belong elsewhere.
)

func (f *fleet) grow(next serverID) {
	f.servers = append(f.servers, make([]server, max(0, int(next)-len(f.servers)))...)
}

func (f *fleet) restartTimers() {
	for i := range f.servers {
		f.servers[i].down = 0
		f.servers[i].stalled = 0
	}
}

// update gives each server its role. The counts of replicas must be up to date.
func (f *fleet) update(snapshot *placement.Snapshot, elapsed time.Duration) (change fleetChange) {
	before := make([]standing, len(f.servers))
	for i := range f.servers {
		before[i] = f.servers[i].standing
		f.servers[i].follow(snapshot, serverID(i), elapsed)
		f.servers[i].lowDisk = f.servers[i].role == open && f.lowDisks[f.servers[i].name]
		f.servers[i].timeLoads(elapsed, f.LoadTimeout)
	}
	wasOutage := f.outage
	f.judgeAbsent()
	f.strainedFor -= min(f.strainedFor, elapsed)
	if f.outage {
		f.strainedFor = outageLingers
	}

	sitesBefore := f.sites
	f.group()
	if f.outage != wasOutage || !maps.EqualFunc(sitesBefore, f.sites, func(_, _ []serverID) bool { return true }) {
		return reshaped
	}
	for i, was := range before {
		is := &f.servers[i]
		if is.standing == was {
			continue
		}
		if is.lowDisk != was.lowDisk { // Even an empty one may be the only server in its zone.
			return reshaped
		}
		if is.managed > 0 && (is.site != was.site || is.suspect != was.suspect || is.role.leaving() != was.role.leaving()) {
			return reshaped
		}
		change = flickered
	}
	return change
}

// follow takes a server's state from the snapshot.
func (s *server) follow(snapshot *placement.Snapshot, id serverID, elapsed time.Duration) {
	listing, known := snapshot.Server(id)
	if !known {
		s.role = lost
		return
	}
	firstSight := s.name == ""
	s.name = listing.Name
	s.outsider = listing.External
	s.site = site{listing.Attrs["tier"], listing.Attrs["zone"]}
	s.capacity, _ = humanize.ParseBytes(listing.Attrs["capacity"]) // With an error it is zero.
	listing.Alive = listing.Heard()                                // One that only routers reach loads nothing, and its copies count for nothing.
	switch {
	case listing.Declared == placement.Draining && listing.State() == placement.Down:
		s.role = lost // The operator wants it empty, so there is nothing to wait for.
	case listing.Declared == placement.Draining:
		s.role = draining
	case listing.State() != placement.Down && listing.External:
		s.role = external
	case listing.State() != placement.Down:
		s.role = open
	case s.role == absent:
		s.down += elapsed
	case s.role != lost || firstSight:
		// Nothing says when it went down, so the wait starts now.
		s.role = absent
		s.down = 0
	}
	s.lingering = s.role == draining && s.listed.count > s.shared
}

// timeLoads suspects a server that has had loads in hand for long, and finished none.
func (s *server) timeLoads(elapsed, timeout time.Duration) {
	s.suspectLeft = max(0, s.suspectLeft-elapsed)
	s.pace *= math.Exp(-elapsed.Seconds())
	switch {
	case !s.loads():
		// A restart may well have mended it.
		s.stalled = 0
		s.suspectLeft = 0
	case s.loading == 0:
		s.stalled = 0
		s.failing = 0
	default:
		s.stalled += elapsed
		if s.stalled > timeout {
			s.suspectLeft = suspectAfterHanging
		} else if s.stalled > failingAfter && 2*s.failing >= s.loading {
			s.suspectLeft = suspectAfterFailing
		}
	}
	s.suspect = s.suspectLeft > 0
}

// judgeAbsent gives up on the servers whose time is over, unless they make an outage.
func (f *fleet) judgeAbsent() {
	f.absent = f.absent[:0]
	inUse := 0
	for i := range f.servers {
		if f.servers[i].listed.count == 0 {
			continue
		}
		inUse++
		if f.servers[i].role == absent {
			f.absent = append(f.absent, serverID(i))
		}
	}
	f.outage = len(f.absent) > cmp.Or(f.MaxDown, max(1, inUse/10))
	for i := range f.servers {
		switch s := &f.servers[i]; {
		case s.role != absent:
		case f.outage:
			s.down = 0 // The last to return must not be given up at once.
		case s.down >= f.LostAfter:
			s.role = lost
		}
	}
	f.absent = slices.DeleteFunc(f.absent, func(id serverID) bool { return f.servers[id].role == lost })
}

func (f *fleet) group() {
	f.sites = map[site][]serverID{}
	f.tiers = map[string][]serverID{}
	f.expected = map[site][]serverID{}
	weights := map[string]float64{}
	for i := range f.servers {
		s := &f.servers[i]
		if s.role == absent && !s.outsider {
			f.expected[s.site] = append(f.expected[s.site], serverID(i))
		}
		if f.countsAsOpen(s) {
			f.sites[s.site] = append(f.sites[s.site], serverID(i))
			f.tiers[s.tier] = append(f.tiers[s.tier], serverID(i))
		}
		if f.countsAsOpen(s) || s.role.leaving() {
			weights[s.tier] += float64(s.listed.bytes)
		}
	}
	for tier, ids := range f.tiers {
		// A server with no label counts as the mean of those that have one.
		var sum, labelled float64
		for _, id := range ids {
			sum += float64(f.servers[id].capacity)
			labelled += float64(min(1, f.servers[id].capacity))
		}
		for _, id := range ids {
			s := &f.servers[id]
			s.due = weights[tier] / float64(len(ids))
			if s.capacity > 0 {
				s.due *= float64(s.capacity) * labelled / sum
			}
		}
	}
}

// paced reports whether loads of an urgency are given only as fast as a server finishes them.
func (f *fleet) paced(u urgency) bool { return u == optional || u == emptying && !f.Once }

// room is how many more loads of an urgency a server may be given now.
func (f *fleet) room(id serverID, u urgency) int {
	switch s := &f.servers[id]; {
	case !f.paced(u):
		return f.MaxLoading - s.loading
	case f.Once:
		return f.roomWithin(s, 2*time.Second)
	default:
		return f.roomWithin(s, time.Second)
	}
}

// roomWithin is how many more loads a server could start in about so long.
func (f *fleet) roomWithin(s *server, wait time.Duration) int {
	return min(f.MaxLoading, pacedLoads+int(wait.Seconds()*s.pace)) - s.loading
}

// inZone counts those of ids that are in a zone. Servers with no zone share one.
func (f *fleet) inZone(ids []serverID, zone string) int {
	return count(ids, func(id serverID) bool { return f.servers[id].zone == zone })
}

func (f *fleet) inTier(ids []serverID, tier string) int {
	return count(ids, func(id serverID) bool { return f.servers[id].tier == tier })
}

func (f *fleet) names(ids []serverID) (names []string) {
	for _, id := range ids {
		names = append(names, f.servers[id].name)
	}
	return names
}

func count(ids []serverID, is func(serverID) bool) (n int) {
	for _, id := range ids {
		if is(id) {
			n++
		}
	}
	return n
}

// without returns those of ids that are not among others.
func without(ids, others []serverID) []serverID {
	return slices.DeleteFunc(slices.Clone(ids), func(id serverID) bool { return slices.Contains(others, id) })
}
