package scan

import (
	"cmp"
	"context"
	"errors"
	"hash/maphash"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/internal/protocol/varint"
)

// ErrDamaged marks bytes that are not the groups of a plan.
var ErrDamaged = errors.New("a server's groups are damaged, or are not those that were asked for")

// mostLots bounds the places that records are dealt to, since each must stay in the cache too.
const mostLots = 256

// mostMergers leaves a large gateway's other cores to other statements.
const mostMergers = 4

// BytesToMerge is about the most memory that [Plan.Merge] takes.
func (p *Plan) BytesToMerge(results [][]byte) int64 {
	records, size := measure(results)
	bytes := p.bytesFor(records+1, size)
	for _, m := range p.Measures {
		if m.keepsValues() {
			bytes += bagBytes * int64(records)
		}
	}
	if p.keepsValues() { // A run takes at least a byte, and a text with its run three.
		bytes += runBytes * int64(size)
	}
	return bytes
}

func (p *Plan) keepsValues() bool { return slices.ContainsFunc(p.Measures, Measure.keepsValues) }

func measure(results [][]byte) (records, size int) {
	for _, result := range results {
		in := varint.NewCursor(result)
		records += in.Count()
		size += len(result)
	}
	return records, size
}

// Taker is given whole groups, a lot at a time. The next lot is merged in the same memory, unless it reports that it kept that.
type Taker func(*Groups) (kept bool, _ error)

// Merge joins what servers' [Groups.Append] wrote. It makes a taker for each goroutine that it uses, one at a time.
//
// In one table of a million groups, every look-up would wait for memory. So records are first dealt into lots by their keys.
func (p *Plan) Merge(ctx context.Context, types []Type, results [][]byte, newTaker func() Taker) error {
	records, _ := measure(results)
	if records <= 2*groupsInCache || len(p.Keys) == 0 || p.keepsValues() {
		g := NewGroups(p, types, MostBytes)
		for _, result := range results {
			in := varint.NewCursor(result)
			if count := in.Count(); g.merge(types, &in) != count || in.Err() != nil {
				return ErrDamaged
			}
		}
		_, err := newTaker()(g)
		return err
	}

	lots, dealt := min(mostLots, 2*records/groupsInCache), make([][][]byte, len(results))
	var dealers errgroup.Group
	dealers.SetLimit(mostMergers)
	for i, result := range results {
		dealers.Go(func() (err error) {
			dealt[i], err = NewGroups(p, types, 0).deal(result, lots)
			return err
		})
	}
	if err := dealers.Wait(); err != nil {
		return err
	}
	return p.mergeLots(ctx, types, dealt, newTaker)
}

// deal returns a result's records, in so many lots.
func (g *Groups) deal(result []byte, count int) ([][]byte, error) {
	lots, room := make([][]byte, count), len(result)/count*9/8
	all := make([]byte, count*room)
	for i := range lots {
		lots[i] = all[i*room:][:0:room]
	}
	in := varint.NewCursor(result)
	for range in.Count() {
		record := in.Rest()
		lot := &lots[maphash.Bytes(seed, in.Bytes())&lowHalf*uint64(count)>>32] // Tables use the other half.
		g.skipTotals(&in)
		*lot = append(*lot, record[:len(record)-in.Len()]...)
	}
	if in.Err() != nil || in.Len() > 0 {
		return nil, ErrDamaged
	}
	return lots, nil
}

func (p *Plan) mergeLots(ctx context.Context, types []Type, dealt [][][]byte, newTaker func() Taker) error {
	mergers, ctx := errgroup.WithContext(ctx)
	var inTurn sync.Mutex
	var begun atomic.Int64
	for range min(runtime.GOMAXPROCS(0), mostMergers) {
		mergers.Go(func() error {
			// What one goroutine made for all would share lines of the cache.
			inTurn.Lock()
			take, g := newTaker(), NewGroups(p, types, MostBytes)
			inTurn.Unlock()
			for lot := int(begun.Add(1)) - 1; lot < len(dealt[0]); lot = int(begun.Add(1)) - 1 {
				for _, lots := range dealt {
					in := varint.NewCursor(lots[lot])
					if g.merge(types, &in); in.Err() != nil {
						return ErrDamaged
					}
				}
				kept, err := take(g)
				if err := cmp.Or(err, ctx.Err()); err != nil {
					return err
				}
				if size := g.Len(); kept {
					g = NewGroups(p, types, MostBytes)
					g.reserve(size)
				}
				g.clear()
			}
			return nil
		})
	}
	return mergers.Wait()
}

// merge adds records to the end of the input, and counts them.
func (g *Groups) merge(types []Type, in *varint.Cursor) (records int) {
	words := []uint64{}
	g.readWords(in, func(word []byte) { words = append(words, g.bags.numberOf(string(word))) })
	for ; in.Len() > 0; records++ {
		keys := in.Bytes()
		if !g.plan.areKeys(types, keys) {
			in.Fail(ErrDamaged)
			break
		}
		totals := g.Totals(g.find(keys))
		for i, w := range g.ways {
			total := readTotal(in, w)
			switch totals[i].add(w, total); {
			case w < keepsDistinct || total.Count == 0:
			case types[g.plan.Measures[i].Column].Class == Text:
				g.readBag(in, &totals[i], w, total.Count, words)
			default:
				g.readBag(in, &totals[i], w, total.Count, nil)
			}
		}
	}
	return records
}

func (p *Plan) areKeys(types []Type, keys []byte) bool {
	for i := range p.Keys {
		value, rest, ok := cutKey(keys)
		if !ok || value != nil && len(value) != 8 && types[p.Keys[i].Column].Class != Text {
			return false
		}
		keys = rest
	}
	return len(keys) == 0
}
