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
)

// window bounds a job's parts in flight. Each quick one makes room for one more, while no other writer is
// at work, and any other halves the room. One goroutine enters it.
type window struct {
	othersIdle           func() bool
	size, inFlight, done int
	took                 chan time.Duration // By the parts that have left, and are still counted.
}

func newWindow(othersIdle func() bool) *window {
	return &window{othersIdle: othersIdle, size: fewestInFlight, took: make(chan time.Duration, mostInFlight)}
}

// enter waits for room. Any goroutine may leave.
func (w *window) enter() (leave func()) {
	for ; w.inFlight >= w.size; w.inFlight-- {
		w.done++
		if <-w.took < quickPart && w.othersIdle() {
			w.size = min(w.size+1, mostInFlight, max(w.done/doneForEach, fewestInFlight))
		} else {
			w.size = max(w.size/2, fewestInFlight)
		}
	}
	w.inFlight++
	began := time.Now()
	return func() { w.took <- time.Since(began) }
}
