package plan

import (
	"math/bits"
	"slices"
	"sync"
	"unsafe"

	"github.com/tidemark/tidemark/internal/protocol/idlist"
	"github.com/tidemark/tidemark/placement"
)

// Kept holds the ids of one query's plans, so that their Plan can be used again. It also
// remembers where they were found. Given any stretch of them, a [Planner] with this Kept
// plans again at a cost that follows those ids, and not the query's matches.
//
// The zero value is empty. It is for one query and one goroutine at a time.
type Kept struct {
	plans    []*keptPlan
	packs    bool
	overhead int
}

// keptPlan is one plan's ids, by server.
type keptPlan struct {
	ids       []placement.SegmentID
	stretches []idlist.Stretch // of ids that have not been written out

	// The rest finds each id again. It is unused if source is the zero value.
	source  source
	matches placement.Batch
	recipe  recipe
	starts  []start
	origins []int32 // for each of ids, its place in matches; made on demand
}

// source names the table that a plan was made on, without keeping its snapshot alive.
type source struct {
	version placement.Version
	table   string
	digest  uint64
}

// start says where a server's ids begin.
type start struct {
	server placement.ServerID
	at     int32
}

// sparePlans[i] has plans with room for 1<<i ids. If each Kept held on to its own, every
// one would sooner or later meet a large query, and keep room for that from then on.
var sparePlans [bits.UintSize]sync.Pool

// leastRemembered matches are too many to search again for each of a query's retries.
const leastRemembered = 128

// perRetaken is about the bytes that it takes to find an id of a retry again. Those ids lie scattered among the matches.
const perRetaken = 48

// Overhead is about how many bytes the plans take, apart from their ids.
func (k *Kept) Overhead() int { return k.overhead }

// Add copies the ids of p's Assignments, one after another, and returns them. They last until Reset.
func (k *Kept) Add(p *Plan) []placement.SegmentID {
	assigned := 0
	for _, a := range p.Assignments {
		assigned += len(a.IDs)
	}
	size := bits.Len(uint(max(assigned, 16) - 1))
	kept, _ := sparePlans[size].Get().(*keptPlan)
	if kept == nil {
		kept = &keptPlan{ids: make([]placement.SegmentID, 0, 1<<size)}
	}
	k.plans = append(k.plans, kept)
	k.overhead += int(unsafe.Sizeof(*kept))

	w := p.maker()
	if w == nil {
		p.unpack()
		for _, a := range p.Assignments {
			kept.ids = append(kept.ids, a.IDs...)
		}
		return kept.ids
	}
	kept.ids = idlist.CopyLoose(kept.ids, w.ids[:assigned], w.stretches)
	kept.stretches = append(kept.stretches, w.stretches...)
	if w.again {
		k.overhead += perRetaken * p.Matched
	}
	if p.Matched >= leastRemembered || w.again {
		kept.remember(w, p.Assignments)
	}
	return kept.ids
}

// maker returns the workspace that laid out all of p's ids. There is none if they are
// of both halves of a hybrid table, or if the caller has put in Assignments of its own.
func (p *Plan) maker() *workspace {
	w, at := &p.work, 0
	for _, half := range p.Halves {
		if len(half.Plan.Assignments) == len(p.Assignments) {
			w = &half.Plan.work
		}
	}
	for _, a := range p.Assignments {
		if len(a.IDs) == 0 || at >= len(w.ids) || &a.IDs[0] != &w.ids[at] || w.loadOf(a.Server) != len(a.IDs) {
			return nil
		}
		at += len(a.IDs)
	}
	if at == 0 || at != w.assigned {
		return nil
	}
	return w
}

func (w *workspace) loadOf(id placement.ServerID) int {
	if int(id) >= len(w.servers) {
		return 0
	}
	return int(w.servers[id].load)
}

func (kept *keptPlan) remember(w *workspace, assignments []Assignment) {
	kept.source = w.source
	kept.matches.Remember(&w.batch)
	kept.recipe.set(&w.recipe)
	at := int32(0)
	for _, a := range assignments {
		kept.starts = append(kept.starts, start{a.Server, at})
		at += int32(len(a.IDs))
	}
}

// Reset lets other queries have the memory. The ids must no longer be used.
func (k *Kept) Reset() {
	for _, kept := range k.plans {
		if kept.source != (source{}) {
			kept.matches.Remember(nil)
		}
		clear(kept.stretches)
		kept.ids, kept.stretches, kept.starts, kept.origins = kept.ids[:0], kept.stretches[:0], kept.starts[:0], kept.origins[:0]
		kept.source = source{}
		sparePlans[bits.Len(uint(cap(kept.ids)-1))].Put(kept)
	}
	clear(k.plans)
	k.plans, k.packs, k.overhead = k.plans[:0], false, 0
}

// find returns the plan that ids are a stretch of, if any, and where they start in it.
func (k *Kept) find(ids []placement.SegmentID) (_ *keptPlan, at int) {
	if k == nil || len(ids) == 0 {
		return nil, 0
	}
	for _, kept := range k.plans {
		// The addresses only suggest a place. Comparing the pointers then proves it.
		gap := uintptr(unsafe.Pointer(&ids[0])) - uintptr(unsafe.Pointer(unsafe.SliceData(kept.ids))) //nolint:gosec // As above.
		at := gap / unsafe.Sizeof(ids[0])
		if at < uintptr(len(kept.ids)) && &kept.ids[at] == &ids[0] && int(at)+len(ids) <= len(kept.ids) {
			return kept, int(at)
		}
	}
	return nil, 0
}

// retake is the scan for ids that a Kept has. It reports false if it cannot stand in for one.
func (w *workspace) retake(k *Kept, ids []placement.SegmentID, each func(*placement.Batch) bool) bool {
	kept, at := k.find(ids)
	switch {
	case kept == nil:
		return false
	case kept.source == w.source:
		w.batch.Retake(&kept.matches, kept.places(at, len(ids), w.servers), each)
		return true
	case kept.source.table != "" && kept.source.table != w.source.table && kept.source.version == w.source.version:
		// They are of a hybrid table's other half.
		w.batch.Remember(nil)
		return true
	}
	k.Unpack(ids)
	return false
}

// places returns where n ids, from at on, are among the matches. It uses servers as scratch.
func (kept *keptPlan) places(at, n int, servers []server) []int32 {
	if len(kept.origins) == 0 {
		// This costs a fraction of the first plan, once, and most queries never need it.
		kept.origins = slices.Grow(kept.origins, kept.matches.Len())[:kept.matches.Len()]
		for _, s := range kept.starts {
			servers[s.server].next = s.at
		}
		kept.recipe.follow(kept.origins, servers, int32(len(kept.ids)))
	}
	return kept.origins[at : at+n]
}

// Allow lets a Planner with this Kept, until Reset, leave most ids of a very large plan as
// the snapshot has packed them. Such a plan must go to Add. Its ids can be cut up, counted
// and planned again, but their values must be sent with Packed, or read after Unpack.
func (k *Kept) Allow() { k.packs = true }

// Packed says which of ids have not been written out.
func (k *Kept) Packed(ids []placement.SegmentID) idlist.Packed {
	if !k.packs {
		return idlist.Packed{}
	}
	kept, at := k.find(ids)
	if kept == nil || len(kept.stretches) == 0 {
		return idlist.Packed{}
	}
	return idlist.Within(kept.stretches, at, at+len(ids))
}

// Unpack writes ids out, and returns them.
func (k *Kept) Unpack(ids []placement.SegmentID) []placement.SegmentID {
	k.Packed(ids).Unpack(ids)
	return ids
}
