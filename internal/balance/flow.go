package balance

import (
	"math"
	"slices"
)

// This file predicts how routers will share each stretch's work among its servers.
//
// A server's *level* for a stretch is how busy it is, plus a term for how much the stretch
// leans on it. Routers prefer the server that answers first, so work flows until every
// server that takes some is at one level, as water does:
//
//	level ─ ─ ─ ─ ─ ─ ─ ─ ─ ─ ┌──┐
//	        ░░░░  ░░░░        │  │    ░ this stretch's work
//	        ░░░░  ┌──┐        │  │
//	        ┌──┐  │  │        │  │
//	         A     B           C
//
// That is the least of one cost: the square of each server's work, and of each stretch's
// reliance on each server. What a copy is worth is how far it lowers that cost.

// reliance weighs the share of a stretch that one server does. Without it, a stretch on one
// idle server would need no other, and would have none when that one paused or died.
const reliance = 0.5

// sweeps is how often each plan goes over all stretches. It starts from the last plan's flows.
const sweeps = 3

// busy is the share of its workers that a server is predicted to use.
func (s *server) busy() float64 { return s.work / s.workers }

// medianWorkers is the median of what servers report.
func (f *fleet) medianWorkers() int {
	var reported []int
	for i := range f.servers {
		if f.servers[i].reported > 0 {
			reported = append(reported, f.servers[i].reported)
		}
	}
	if len(reported) == 0 {
		return 1
	}
	slices.Sort(reported)
	return reported[len(reported)/2]
}

// shareOut predicts every server's work, from the placement as it is listed. It pours only what is due.
func (p *Planner) shareOut(due []*partition) {
	f := &p.fleet
	usual := f.usualWorkers
	f.workers = 0
	for i := range f.servers {
		s := &f.servers[i]
		// One that claims very many workers must not draw every copy.
		s.workers, s.work = float64(usual), s.other+s.correction
		if s.reported > 0 {
			s.workers = float64(min(s.reported, 16*usual))
		}
		f.workers += s.workers * float64(ifSo(s.role == open))
	}

	p.extra = amount{}
	for _, pt := range p.warm {
		for i := range pt.stretches {
			s := &pt.stretches[i]
			p.extra.add(s.extra)
			s.freed = 0
			s.holds = slices.DeleteFunc(s.holds, func(h hold) bool { return h.listed == 0 })
			for j := range s.holds {
				h := &s.holds[j]
				h.planned, h.released = h.listed, false
				f.servers[h.server].work += float64(h.flow)
			}
		}
	}
	for _, pt := range due {
		pt.bindRequests()
	}
	for sweep := range sweeps {
		for _, pt := range due {
			for i := range pt.stretches {
				// Most stretches are too little read to move any server's level, so once is enough for them.
				if s := &pt.stretches[i]; sweep == 0 || s.heat > warmHeat {
					f.pour(pt.table.locality, s)
				}
			}
		}
	}
}

// longestRequest is about how many segments a router asks for at once, however large the query.
const longestRequest = 64

// bindRequests credits each request to the oldest stretch that it reads, since only a server
// that has that one can take it. Where two neighbours are both read so often, that is by
// requests for both. In a rise each stretch keeps its own work, since it may be copied alone.
func (pt *partition) bindRequests() {
	newer, bound := 0, 0.0
	for i := range pt.stretches {
		s := &pt.stretches[i]
		s.heat = s.read + bound
		if newer += s.count; i+1 < len(pt.stretches) && !pt.rising {
			bound = min(s.heat, min(s.density(), pt.stretches[i+1].density())*float64(min(newer, longestRequest)))
			s.heat -= bound
		}
	}
}

// density is the work on each of its segments.
func (s *stretch) density() float64 { return s.read / float64(max(1, s.count)) }

func (f *fleet) shareOutPartition(pt *partition) {
	for i := range pt.stretches {
		f.pour(pt.table.locality, &pt.stretches[i])
	}
}

// vessel is a server as one stretch sees it. At a level above floor it takes slope times
// the difference, but no more than the work of the segments that it has.
type vessel struct{ floor, slope, most float64 }

func (v vessel) takes(level float64) float64 { return min(max(0, (level-v.floor)*v.slope), v.most) }

// vesselOf describes a server that has so many of a stretch's segments, and does none of its work yet.
func vesselOf(server *server, s *stretch, segments int) vessel {
	most := s.heat * float64(segments) / float64(s.count)
	return vessel{floor: server.busy(), slope: 1 / (1/server.workers + reliance/most), most: most}
}

// pour shares out one stretch's work again, given that of all the others.
func (f *fleet) pour(h locality, s *stretch) {
	// Routers use a server outside a preferred locality only if there is none in it.
	anywhere := h.anywhere()
	serves := func(hold *hold, inLocality bool) bool {
		server := &f.servers[hold.server]
		// One that has most of an indivisible stretch is about to be given the rest.
		hasEnough := hold.planned > 0 && (!s.indivisible || 2*int(hold.planned) > s.count)
		return hasEnough && server.role >= external && (anywhere || h.allows(server.site) && (!inLocality || h.has(server.site)))
	}
	inLocality := !anywhere && slices.ContainsFunc(s.holds, func(hold hold) bool { return serves(&hold, true) })
	low, high := math.Inf(1), 0.0
	f.vessels = f.vessels[:0]
	for i := range s.holds {
		hold, v := &s.holds[i], vessel{}
		f.servers[hold.server].work -= float64(hold.flow)
		hold.flow = 0
		if s.heat > 1e-6 && s.count > 0 && serves(hold, inLocality) {
			v = vesselOf(&f.servers[hold.server], s, int(hold.planned))
			low, high = min(low, v.floor), max(high, v.floor+v.most/v.slope)
		}
		f.vessels = append(f.vessels, v)
	}
	if low > high {
		s.level, s.slope = 0, 0
		return
	}
	// Newton's method from the last level, or halving where that leaves the bounds.
	s.level = min(max(s.level, low), high)
	for range 30 {
		taken := 0.0
		s.slope = 0
		for _, v := range f.vessels {
			takes := v.takes(s.level)
			taken += takes
			if takes > 0 {
				s.slope += v.slope
			}
		}
		if math.Abs(taken-s.heat) < s.heat/500 {
			break
		} else if taken < s.heat {
			low = s.level
		} else {
			high = s.level
		}
		if s.level += (s.heat - taken) / s.slope; !(low < s.level && s.level < high) {
			s.level = (low + high) / 2
		}
	}
	for i, v := range f.vessels {
		s.holds[i].flow = float32(v.takes(s.level))
		f.servers[s.holds[i].server].work += float64(s.holds[i].flow)
	}
}

// weight makes relief count for more where servers are busier, as waits do. So a fleet with
// no busy server copies next to nothing.
func (s *stretch) weight() float64 {
	level := min(max(0, s.level), 2)
	return level * level * level * level
}

// gain estimates how far the cost would fall if a server that is so busy had so many
// more of a stretch's segments, and how much work it would take.
func (s *stretch) gain(server server, segments int) (gain, takes float64) {
	if s.slope == 0 {
		return 0, 0
	}
	v := vesselOf(&server, s, segments)
	gap, stiffness := s.level-v.floor, 1/v.slope+1/s.slope
	takes = min(max(0, gap/stiffness), v.most)
	return s.weight() * takes * (gap - stiffness*takes/2), takes
}

// loss estimates how far the cost would rise if a hold's spare segments were given back.
func (f *fleet) loss(s *stretch, h *hold) float64 {
	if h.flow == 0 {
		return 0
	}
	own := vesselOf(&f.servers[h.server], s, int(h.planned))
	share := float64(h.spare) / float64(h.planned)
	flow := share * float64(h.flow)
	// The others have a slope even if none of them takes any of the work now.
	others := max(s.slope-share*own.slope, own.slope/2)
	floor := own.floor - float64(h.flow)/f.servers[h.server].workers
	return s.weight() * flow * (s.level - floor - float64(h.flow)/own.slope/2 + flow/others/2)
}
