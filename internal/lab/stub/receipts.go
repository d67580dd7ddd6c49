package stub

import (
	"context"
	"io"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/internal/lab/stub/receipt"
	"github.com/tidemark/tidemark/internal/protocol/holdings"
	"github.com/tidemark/tidemark/internal/protocol/varint"
)

const (
	// maxBacklog bounds the bytes of receipts that wait for one slow reader.
	maxBacklog = 16 << 20
	// namingRead holds the records of a usual request.
	namingRead = 2048
)

// recorder copies each request to whoever is reading receipts. A request only
// appends to a buffer; naming and sending happen on a timer.
type recorder struct {
	shelf   *shelf
	readers atomic.Int32
	mu      sync.Mutex
	tapes   []*tape
}

// tape is what one reader has yet to be sent.
type tape struct {
	list    []byte
	dropped uint64
}

func (r *recorder) record(version uint64, ids []uint64) {
	if r.readers.Load() == 0 {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, t := range r.tapes {
		if len(t.list) < maxBacklog {
			t.list = receipt.Append(t.list, version, ids)
		} else {
			t.dropped++
		}
	}
}

func (r *recorder) attach(t *tape) (detach func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.tapes = append(r.tapes, t)
	r.readers.Add(1)
	return func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.tapes = slices.DeleteFunc(r.tapes, func(other *tape) bool { return other == t })
		r.readers.Add(-1)
	}
}

// stream serves receipts until the reader goes, or stopped ends and all are sent.
func (r *recorder) stream(stopped context.Context, w http.ResponseWriter, req *http.Request) {
	t := new(tape)
	defer r.attach(t)()
	w.Header().Set("Content-Type", "application/octet-stream")
	_, _ = io.WriteString(w, receipt.Magic) // A failure shows in the flush.
	out := http.NewResponseController(w)
	ticker := time.NewTicker(receipt.Interval)
	defer ticker.Stop()
	var taken tape
	var batch []byte
	names := namer{shelf: r.shelf, named: map[uint64]struct{}{}}
	for last := false; out.Flush() == nil && !last; {
		select {
		case <-req.Context().Done():
			return
		case <-stopped.Done():
			last = true
		case <-ticker.C:
		}
		r.mu.Lock()
		taken, *t = *t, tape{list: taken.list[:0]}
		r.mu.Unlock()
		if len(taken.list) > 0 {
			batch = receipt.AppendBatch(batch[:0], taken.list, names.unnamed(taken.list), taken.dropped)
			_, _ = w.Write(batch)
		}
	}
}

// namer names each id when a stream first has it.
type namer struct {
	shelf *shelf
	named map[uint64]struct{}

	// These only keep their memory from one call to the next.
	ids, fresh []uint64
	places     []int64
	read       []byte
	names      []holdings.Segment
}

// unnamed returns the ids in a list that are new to the stream, with only their tables and names. They last until the next call.
func (n *namer) unnamed(list []byte) []holdings.Segment {
	n.prune()
	n.fresh = n.fresh[:0]
	for c := varint.NewCursor(list); c.Len() > 0; {
		c.Uint() // The version.
		n.ids = c.IDs(n.ids[:0])
		for _, id := range n.ids {
			if _, done := n.named[id]; !done {
				n.fresh = append(n.fresh, id)
			}
		}
	}
	n.names = n.names[:0]
	n.recall()
	return n.names
}

// recall names the fresh ids in the journal's order, so that neighbours share a read.
func (n *namer) recall() {
	s := n.shelf
	s.files.RLock()
	defer s.files.RUnlock()
	x := s.index.Load()
	x.prefetch(n.fresh)
	n.places = n.places[:0]
	for _, id := range n.fresh {
		if slot, found := x.probe(id); found {
			place := slot.place.Load()
			n.places = append(n.places, max(place, -place))
		}
	}
	slices.Sort(n.places)

	w, table := window{size: namingRead, data: n.read[:0]}, ""
	for _, place := range slices.Compact(n.places) {
		body, err := w.body(s.journal, place)
		if !s.readable(err) {
			continue
		}
		c := varint.NewCursor(body[1:])
		id := c.Uint()
		if text := c.Bytes(); string(text) != table {
			table = string(text)
		}
		n.named[id] = struct{}{}
		n.names = append(n.names, holdings.Segment{ID: id, Table: table, Name: c.Text()})
	}
	n.read = w.data
}

// prune forgets the ids that are no longer held, once they are sure to be many.
// A stream outlives any number of replicas, and naming one again does no harm.
func (n *namer) prune() {
	x := n.shelf.index.Load()
	if len(n.named) <= len(x.slots) { // An index is at most three quarters full.
		return
	}
	held := map[uint64]struct{}{}
	for id := range n.named {
		if x.held(id) != nil {
			held[id] = struct{}{}
		}
	}
	n.named = held
}
