package plan

import (
	"math"

	"github.com/tidemark/tidemark/placement"
)

// A price orders the replicas of a segment: the lowest wins. It packs
//
//	rank | amount | in use | server
//
// so that choosing is a branch-free minimum. Rank is absolute. Amount weighs
// cost and load among servers of one rank. Zero means not yet looked at.
type price uint64

const (
	inUse       = 1 << 20 // the server has been charged
	amountShift = 21
	rankShift   = amountShift + 32
)

// Ranks, best first. A table's preference, and a query's, add to the first three.
const (
	rankUp = 64 * (iota + 1)
	rankDraining
	rankAvoided
	rankUnusable // and worse: never chosen
	rankNotAllowed
	rankDown
)

// These add to the rank of a server that is outside its table's preferred zone, or lacks a label which the query prefers.
const outsideZone, notPreferred = 1, 32

const (
	unusable  price = rankUnusable << rankShift
	noReplica price = rankDown<<rankShift | placement.MaxServerID
)

func (p price) rank() price                { return p >> rankShift }
func (p price) server() placement.ServerID { return placement.ServerID(p & placement.MaxServerID) }

func (p price) amount() float32 { return math.Float32frombits(uint32(p >> amountShift)) }

// orLower is min. The compiler makes min a branch when the result picks an
// address to load, and among replicas that branch is a coin toss.
func (p price) orLower(other price) price {
	gap := int64(other - p)
	return p + price(gap&(gap>>63))
}

// with relies on the bits of floats that are not negative being in order.
func (p price) with(amount float32) price {
	return p&^(math.MaxUint32<<amountShift) | price(math.Float32bits(amount))<<amountShift
}

// DefaultShare is the least value of Planner.Share, and its default. Around there, the wait
// for one server's work outweighs the price of one more request.
const DefaultShare = 2048

// server is what one plan knows of a server.
type server struct {
	price price
	cost  float32
	load  int32 // segments assigned
	next  int32 // where its next id goes
	// stretches counts those of its ids, and later says where the next one goes.
	stretches int32
	// handicap counts as load in its price.
	handicap int32
	// dear is set if it is in the preferred zone, and has lost that rank by its cost.
	dear bool
}

// priceOf looks at a server the first time that the plan meets it.
func (w *workspace) priceOf(id placement.ServerID) price {
	if p := w.servers[id].price; p != 0 {
		return p
	}
	return w.meet(id)
}

func (w *workspace) meet(id placement.ServerID) price {
	rank, cost := uint64(rankUp), float32(1)
	switch state := w.snapshot.ServerState(id); {
	case state == placement.Down:
		rank = rankDown
	case w.labelled && !w.required.Allows(w.labels(id), w.from):
		rank = rankNotAllowed
	case w.health != nil && !w.health.Usable(id):
		rank = rankUnusable
	default:
		if state == placement.Draining {
			rank = rankDraining
		}
		if w.health != nil {
			if c := w.health.Cost(id); c >= Avoid {
				rank = rankAvoided
			} else if c > 0 {
				cost = c
			}
		}
		if w.labelled {
			labels := w.labels(id)
			rank += w.tierRank(labels)
			// The zone is a price. But while a server inside costs less than the price alone, none outside can be
			// cheaper, and the rank keeps the search for few servers from leaving the zone to save a request.
			switch {
			case w.zone == "":
			case w.zone != labels["zone"]:
				rank, cost = rank+outsideZone, cost+w.zonePrice
			case w.zonePrice > 0 && cost > w.zonePrice:
				rank, w.servers[id].dear = rank+outsideZone, true
			}
			if !hasLabels(labels, w.prefer) {
				rank += notPreferred
			}
		}
	}
	// Chance breaks ties and near ties. Without it, every router would send a
	// popular query to the same replica.
	cost *= 1 + float32(w.random()>>16)*(0.2/65536)
	amount := cost * w.spill
	if w.balanced {
		amount = cost
	}
	if w.stable {
		amount = stableAmount(w.key, id)
	}
	w.met = append(w.met, id)
	s := &w.servers[id]
	s.price, s.cost = price(rank<<rankShift|uint64(id)).with(amount), cost
	return s.price
}

func (w *workspace) labels(id placement.ServerID) placement.Attrs {
	server, _ := w.snapshot.Server(id)
	return server.Attrs
}

// isFirstRank reports whether no replica could outrank the server, but for its load. The
// choices that follow from this are kept, and load changes too often for that.
func (w *workspace) isFirstRank(id placement.ServerID) bool {
	rank := w.priceOf(id).rank()
	return rank == rankUp || rank == rankUp+outsideZone && w.servers[id].dear
}

// cheapest returns the lowest price among replicas.
func (w *workspace) cheapest(replicas []placement.ServerID) price {
	best := noReplica
	for _, id := range replicas {
		p := w.servers[id].price // priceOf is too large to be inlined
		if p == 0 {
			p = w.meet(id)
		}
		best = best.orLower(p)
	}
	return best
}

// charge gives a server n more segments. A server in use is far cheaper than a
// new one until it spills, unless the policy is Balanced.
func (s *server) charge(n int32) {
	s.load += n
	s.price = s.price.with(s.cost*float32(s.load+s.handicap+1)) | inUse
}
