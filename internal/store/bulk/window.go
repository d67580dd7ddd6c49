package bulk

import "time"

const (
	// fewestInFlight parts overlap one's loading with another's commit.
	fewestInFlight = 2
	// mostInFlight keep every step of a part's way busy.
	mostInFlight = 8
	// doneForEach is how many parts a job has committed for each that it has in flight, beyond the fewest. An election wastes the
	// loads of those in flight, and leaves their copies on disk for a day.
	doneForEach = 8
	// quickPart bounds what the parts in flight cost a writer that arrives among them.
	quickPart = 250 * time.Millisecond
	// A job that has committed aloneAfter parts with no other writer at work, which is about a million segments, has wider
	// bounds. With thousands of servers a part takes nearly quickPart by itself, and the leader would be mostly idle.
	aloneAfter, mostAlone, quickAlone = 256, 24, time.Second
)

// window bounds a job's parts in flight. Each quick one makes room for one more, while no other writer is
// at work, and any other halves the room. One goroutine enters it.
type window struct {
	othersIdle           func() bool
	size, inFlight, done int
	lastWriter           int                // What done was when another was last at work.
	took                 chan time.Duration // By the parts that have left, and are still counted.
}

func newWindow(othersIdle func() bool) *window {
	return &window{othersIdle: othersIdle, size: fewestInFlight, took: make(chan time.Duration, mostAlone)}
}

// enter waits for room. Any goroutine may leave.
func (w *window) enter() (leave func()) {
	for ; w.inFlight >= w.size; w.inFlight-- {
		w.done++
		took, idle := <-w.took, w.othersIdle()
		if !idle {
			w.lastWriter = w.done
		}
		most, quick := mostInFlight, quickPart
		if w.done-w.lastWriter >= aloneAfter {
			most, quick = mostAlone, quickAlone
		}
		if took < quick && idle {
			w.size = min(w.size+1, most, max(w.done/doneForEach, fewestInFlight))
		} else {
			w.size = max(w.size/2, fewestInFlight)
		}
	}
	w.inFlight++
	began := time.Now()
	return func() { w.took <- time.Since(began) }
}
