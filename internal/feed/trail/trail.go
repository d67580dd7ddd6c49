// Package trail keeps on a follower's disk what a restore needs to know of recent versions, and a snapshot does not say.
//
//	digests   the placement's at each version, to show that the follower's history includes a member's
//	origins   each content, URI and data digest that was set, since a follower's snapshot leaves them out,
//	          and each table's digest of those, to show how much of the trail a restore undid
//
// Once the members' disks are lost, the origins of changes since the last backup may be nowhere else.
package trail

import (
	"errors"
	"io"
	"math"
	"os"
	"path/filepath"
	"sync"

	"github.com/tidemark/tidemark/internal/protocol/feedwire"
	"github.com/tidemark/tidemark/placement"
)

// The bytes that each part may take on disk.
const (
	digestsBudget = 8 << 20
	originsBudget = 64 << 20
)

const (
	// maxWaiting bounds the bytes of steps in memory, behind a disk that hangs or a copy that is never served.
	maxWaiting = 32 << 20
	// stepBytes, originBytes and sumBytes are what each takes in memory, less its text.
	stepBytes, originBytes, sumBytes = 64, 72, 32
	// itemsPerFrame keeps a frame small, whatever the size of a change.
	itemsPerFrame = 1024
)

// Trail is one follower's. [Trail.Applied] and [Trail.Served] are for one goroutine, and never wait for the disk.
type Trail struct {
	// unserved are of a copy that queries have yet to see. It may turn out to be wrong, or of another history.
	unserved steps
	served   feedwire.Step // The last, without its origins. At first it is of no version.

	mu        sync.Mutex
	unwritten steps

	disk             sync.Mutex
	dir              string
	digests, origins ring
}

// steps forgets its oldest beyond [maxWaiting].
type steps struct {
	list  []feedwire.Step
	bytes int
}

func (s *steps) add(step feedwire.Step) {
	s.list, s.bytes = append(s.list, step), s.bytes+sizeOf(step)
	for s.bytes > maxWaiting && len(s.list) > 1 {
		s.bytes -= sizeOf(s.list[0])
		s.list[0] = feedwire.Step{}
		s.list = s.list[1:]
	}
}

// backTo forgets the steps after s, or all if none led to it. It reports whether one did.
func (s *steps) backTo(to *placement.Snapshot) bool {
	for n := len(s.list); n > 0; n-- {
		if leadsTo(s.list[n-1], to) {
			return true
		}
		s.list, s.bytes = s.list[:n-1], s.bytes-sizeOf(s.list[n-1])
	}
	return false
}

func leadsTo(step feedwire.Step, s *placement.Snapshot) bool {
	return step.Version == s.Version() && step.Digest == s.Digest()
}

func stepTo(s *placement.Snapshot) feedwire.Step {
	return feedwire.Step{Version: s.Version(), Digest: s.Digest()}
}

// leapTo is the step to a placement that came by no delta.
func leapTo(s *placement.Snapshot) feedwire.Step {
	step := stepTo(s)
	for table := range s.Tables() {
		if sum := table.OriginsDigest(); sum != 0 {
			step.Sums = append(step.Sums, feedwire.Sum{Table: table.Name(), Was: sum, Is: sum})
		}
	}
	return step
}

func sizeOf(step feedwire.Step) int {
	bytes := stepBytes + len(step.Sums)*sumBytes
	for _, o := range step.Origins {
		bytes += originBytes + len(o.Name) + len(o.Content) + len(o.URI)
	}
	return bytes
}

// New returns the trail in dir, which is made when first needed.
func New(dir string) *Trail {
	return &Trail{
		served:  feedwire.Step{Version: math.MaxUint64},
		dir:     dir,
		digests: ring{dir: dir, prefix: "digests-1-", budget: digestsBudget},
		origins: ring{dir: dir, prefix: "origins-1-", budget: originsBudget},
	}
}

// Clear deletes what an earlier process left. It must come before any [Trail.Flush].
func (t *Trail) Clear() error { return os.RemoveAll(t.dir) }

// Applied notes a delta. It counts only once its result, or a later one, is served.
func (t *Trail) Applied(before *placement.Snapshot, d *placement.Delta, after *placement.Snapshot) {
	// A batch that failed is tried again, and a copy may be replaced by a checkpoint.
	if !t.unserved.backTo(before) && !leadsTo(t.served, before) {
		t.unserved.add(leapTo(before))
	}
	step := stepTo(after)
	for i := range d.Tables {
		td := &d.Tables[i]
		step.Sums = appendSums(step.Sums, before, td, after)
		if before.Stored(td.Name).OriginsDigest() == after.Stored(td.Name).OriginsDigest() {
			continue // Such as a move, which repeats its segments' origins.
		}
		for j := range td.Put {
			s := &td.Put[j]
			step.Origins = append(step.Origins, feedwire.Origin{
				ID: s.ID, Name: s.Name, Content: s.Content, URI: s.URI, DataDigest: s.DataDigest, Staged: placement.IsStaged(td.Name),
			})
		}
	}
	t.unserved.add(step)
}

// appendSums adds those that td changes: its table's, and that of the table's next generation.
func appendSums(sums []feedwire.Sum, before *placement.Snapshot, td *placement.TableDelta, after *placement.Snapshot) []feedwire.Sum {
	table := placement.TableOf(td.Name)
	if was, is := before.Table(table).OriginsDigest(), after.Table(table).OriginsDigest(); was != is {
		sums = append(sums, feedwire.Sum{Table: table, Was: was, Is: is})
	}
	was, is := before.Staged(table).OriginsDigest(), after.Staged(table).OriginsDigest()
	if td.Take && placement.IsStaged(td.Name) {
		was = 0 // It begins anew, and has nothing of one that was abandoned.
	}
	if was != is {
		sums = append(sums, feedwire.Sum{Table: placement.StagedName(table), Was: was, Is: is})
	}
	return sums
}

// Served makes the steps that led to s part of the trail.
func (t *Trail) Served(s *placement.Snapshot) {
	if leadsTo(t.served, s) {
		return
	}
	if !t.unserved.backTo(s) {
		t.unserved.add(leapTo(s))
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, step := range t.unserved.list {
		t.unwritten.add(step)
	}
	t.unserved, t.served = steps{}, stepTo(s)
}

// Flush writes the steps that have been served. Those that it fails to write are lost.
func (t *Trail) Flush() error {
	t.disk.Lock()
	defer t.disk.Unlock()
	t.mu.Lock()
	list := t.unwritten.list
	t.unwritten = steps{}
	t.mu.Unlock()

	var digests, origins []byte
	for _, step := range list {
		for len(step.Origins)+len(step.Sums) > 0 {
			frame := feedwire.Step{Version: step.Version, Digest: step.Digest}
			frame.Origins, step.Origins = cut(step.Origins)
			frame.Sums, step.Sums = cut(step.Sums)
			origins = append(origins, feedwire.EncodeStep(frame)...)
		}
		digests = append(digests, feedwire.EncodeStep(step)...)
	}
	return errors.Join(t.origins.append(origins), t.digests.append(digests))
}

// cut splits off as many items as a frame takes.
func cut[T any](items []T) (first, rest []T) {
	n := min(len(items), itemsPerFrame)
	return items[:n], items[n:]
}

// WriteDigests writes what [feedwire.DigestsPath] gives, as of the last flush.
func (t *Trail) WriteDigests(w io.Writer) error { return t.write(w, &t.digests) }

// WriteOrigins writes what [feedwire.OriginsPath] gives, as of the last flush.
func (t *Trail) WriteOrigins(w io.Writer) error { return t.write(w, &t.origins) }

func (t *Trail) write(w io.Writer, r *ring) error {
	names, err := r.files()
	for _, name := range names {
		if err == nil {
			err = copyWhole(w, filepath.Join(t.dir, name))
		}
	}
	return err
}
