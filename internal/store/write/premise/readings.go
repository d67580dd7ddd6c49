package premise

import (
	"slices"
	"sync"

	"github.com/tidemark/tidemark/internal/protocol/logentry"
	"github.com/tidemark/tidemark/internal/store/log/history"
)

// sharedSubjects bounds what is kept for guards, at about 100 bytes each.
const sharedSubjects = 1 << 18

// Readings remembers what the latest versions changed. Every guarded change in
// flight has to look at each version, most of them in the sequencer's queue. Were each
// to decode it, the queue would stand for seconds, with the news of servers in it.
//
// The zero value is ready, and it is safe for concurrent use.
type Readings struct {
	mu       sync.Mutex
	byKey    map[readingKey]func() (reading, error)
	kept     []keptReading // Oldest first.
	subjects int
}

// reading is what an entry changed, apart from its switches.
type reading struct {
	listed  []Subject // By [Job.Changed].
	dropped *dropped
}

const (
	// subjectBytes is about what a listed subject takes.
	subjectBytes = 64
	// emptyWeight is what a reading takes besides.
	emptyWeight = 5
)

// weight is how much the reading of e keeps in memory, counted in subjects.
func (r reading) weight(e logentry.Entry) int {
	if r.dropped != nil {
		return emptyWeight + len(r.listed) + e.Size()/subjectBytes
	}
	return emptyWeight + len(r.listed)
}

// readingKey has the hash too, since a version that failed to commit gives up its number.
type readingKey struct {
	logentry.Position
	forJob bool // To every job, a version has changed the same.
}

type keptReading struct {
	key      readingKey
	subjects int
}

// changed returns an entry's reading. The caller must not modify it.
func (r *Readings) changed(e logentry.Entry, job Job) (reading, error) {
	key := readingKey{e.Position(), job != ""}
	r.mu.Lock()
	read := r.byKey[key]
	if read == nil {
		read = r.reader(key, e, job)
		if r.byKey == nil {
			r.byKey = map[readingKey]func() (reading, error){}
		}
		r.byKey[key] = read
	}
	r.mu.Unlock()
	return read()
}

// reader is apart from changed, so that only a new reading moves its entry to the heap.
func (r *Readings) reader(key readingKey, e logentry.Entry, job Job) func() (reading, error) {
	return sync.OnceValues(func() (reading, error) {
		changed, err := readChanged(e, job)
		r.keep(keptReading{key, changed.weight(e)})
		return changed, err
	})
}

// keep counts a finished reading, and forgets older ones to make room.
func (r *Readings) keep(k keptReading) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.subjects += k.subjects
	for len(r.kept) > 0 && r.subjects > sharedSubjects {
		r.subjects -= r.kept[0].subjects
		delete(r.byKey, r.kept[0].key)
		r.kept = r.kept[1:]
	}
	r.kept = append(r.kept, k)
}

func readChanged(e logentry.Entry, job Job) (reading, error) {
	e.Switches = nil
	step, err := history.Decode(e)
	if err != nil {
		return reading{}, err
	}
	return reading{slices.Collect(job.Changed(step)), droppedBy(step)}, nil
}
