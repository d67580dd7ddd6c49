package operator

import (
	"context"
	"encoding/base64"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/backoff"
	"github.com/tidemark/tidemark/internal/lab/check/recording"
)

const (
	// A generation is about 10 MB, which is more than a slow link carries in 2 s
	// and more than a store puts in one ordinary change. Long lines get there
	// with few segments, so that queries of the whole table stay cheap.
	generationSize = 4400
	noiseBytes     = 750 // As text, nearly the longest that `content` or `uri` may be.
	// largeTimeout leaves a generation time to cross a slow link.
	largeTimeout = 40 * time.Second
	importTries  = 5
	watchEvery   = 40 * time.Millisecond
)

// generation makes the lines of a table that share no segment with any other's.
func (w *worker) generation(table string) []client.Segment {
	name, lines := w.fresh("g"), make([]client.Segment, generationSize+w.r.IntN(100))
	var seed [32]byte
	copy(seed[:], name)
	random := rand.NewChaCha8(seed)
	noise := func() string { // No compression shortens it much.
		var text [noiseBytes]byte
		_, _ = random.Read(text[:]) // It never fails.
		return base64.RawURLEncoding.EncodeToString(text[:])
	}
	for i := range lines {
		lines[i] = client.Segment{
			Table: table, Name: recording.InGeneration(name, len(lines), i), Start: new(int64(i)), End: new(int64(i + 1)), Rows: 1,
			Content: noise(), URI: "s3://lab/" + noise(), Replicas: w.some(2),
		}
	}
	return lines
}

// regenerate swaps all of a large table for other segments, again and again,
// while the balancer gives those more replicas and queries read the whole table.
func (w *worker) regenerate() error {
	table := w.table(w.fresh("large"))
	shown := w.generation(table)
	if w.importLarge(shown) == 0 || w.change(settings(table, map[string]string{"replicas": "3", recording.Expectation: recording.OneGeneration})) == 0 {
		return nil
	}
	w.ask(client.Query{Table: table})
	defer w.watch(client.Query{Table: table})()
	// The ways take turns, so that even a short run has each of them.
	for way := w.r.IntN(4); w.linger(2*time.Second) && !w.timeIsUp(); way++ {
		next, version := w.generation(table), uint64(0)
		switch way % 4 {
		case 0: // One change, which nothing can pace.
			version = w.replaceAll(shown, next)
		case 1: // Interrupted, and run again.
			w.importWithin(next, time.Duration(100+w.r.IntN(1500))*time.Millisecond)
			w.linger(time.Second)
			version = w.importLarge(next)
		case 2: // Interrupted, and left for the next to take over.
			w.importWithin(w.generation(table), time.Duration(100+w.r.IntN(1500))*time.Millisecond)
			version = w.importLarge(next)
		case 3: // A mistake, which is taken back once the balancer has been at it.
			if version = w.importLarge(next); version != 0 && w.linger(2*time.Second) && w.madeWhole(version, len(next)) {
				version, next = w.undoWithin(version, largeTimeout), shown
			}
		}
		if shown = next; version == 0 {
			return nil // There is no telling which generation the table has.
		}
	}
	return nil
}

// importLarge runs an import again if a fault or a restore cuts it short. It does so after the
// Duration too, or a short run on a slow machine would end with no generation to check.
func (w *worker) importLarge(lines []client.Segment) (version uint64) {
	for try := 0; version == 0 && try < importTries && (try == 0 || w.linger(2*time.Second)); try++ {
		ctx, cancel := context.WithCancel(w.ctx)
		go func() {
			select {
			case <-w.Interrupt:
				cancel()
			case <-ctx.Done():
			}
		}()
		version = (&worker{Operator: w.Operator, ctx: ctx}).importWithin(lines, largeTimeout)
		cancel()
	}
	return version
}

func (w *worker) replaceAll(old, next []client.Segment) uint64 {
	op := client.Op{Op: client.OpReplace, Segment: client.Segment{Table: old[0].Table}}
	for _, s := range old {
		op.Drop = append(op.Drop, s.Name)
	}
	for _, s := range next {
		s.Table = ""
		op.Add = append(op.Add, s)
	}
	return w.changeWithin(largeTimeout, op)
}

// madeWhole reports whether one version made all of a swap, so that reverting it undoes the swap.
func (w *worker) madeWhole(version uint64, size int) bool {
	ctx, cancel := context.WithTimeout(w.ctx, requestTimeout)
	defer cancel()
	log, err := (&client.Store{URLs: w.Stores, HTTP: w.HTTP}).Log(ctx, version-1)
	if err != nil {
		return false
	}
	defer log.Close()
	for line, err := range log.All() {
		return err == nil && len(line.Put) == size && len(line.Remove) >= generationSize
	}
	return false
}

// watch sends a query to the routers in turn, until stop is called.
func (w *worker) watch(q client.Query) (stop func()) {
	ctx, cancel := context.WithCancel(w.ctx)
	var asking sync.WaitGroup
	asking.Go(func() {
		for i := 0; backoff.Sleep(ctx, watchEvery); i++ {
			asking.Go(func() { w.askRouter(w.Routers[i%len(w.Routers)], q) })
		}
	})
	return func() { cancel(); asking.Wait() }
}
