package mirror

import (
	"sync"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/testkit"
)

// compact runs a job on each of so many parts, a period apart, beside an appender whose times move on.
// It returns the longest time for which the table stood still.
func (w *watched) compact(runs int, period time.Duration, job func(w *watched, i int)) (still time.Duration) {
	var compactor sync.WaitGroup
	defer compactor.Wait()
	for i := range runs {
		compactor.Go(func() {
			time.Sleep(time.Duration(i)*period + time.Millisecond)
			job(w, i)
		})
	}
	const pace = 2500 * time.Millisecond
	last, lastAt := w.rows.Load(), time.Now()
	for i := range int(time.Duration(runs) * period / pace) {
		w.writeValue("new/"+part(i), appendRows, 1+i)
		time.Sleep(pace)
		if rows := w.rows.Load(); rows != last {
			last, lastAt = rows, time.Now()
		}
		still = max(still, time.Since(lastAt))
	}
	return still
}

func mergeAtOnce(w *watched, i int) {
	w.write(part(parts+i), partRows)
	w.remove(part(i))
}

func TestABusyFolderIsFollowedBetweenTheRunsOfItsCompactor(t *testing.T) {
	t.Parallel()
	var still time.Duration
	if !watchWith(t, timed, func(w *watched) { still = w.compact(3, long*3/2, mergeAtOnce) }) {
		t.Error("half of a job was published")
	}
	testkit.KnownBug(t, "a busy table is not synced while it loses a file within every two long waits", still > 3*long)
}

func TestHalfOfAJobIsNotTakenForAMergeThatHasEnded(t *testing.T) {
	// Each job deletes a part, and writes some rows at once and the rest after a pause.
	for name, job := range map[string]struct{ atOnce, later, laterTime int }{
		"it writes late":                 {0, partRows, 0},
		"new rows hide those it lacks":   {appendRows + 1, partRows - 1, 0},
		"it gives some rows other times": {1, partRows - 1, -1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if !watchWith(t, timed, func(w *watched) {
				w.compact(3, 2*long-settle, func(w *watched, i int) {
					w.remove(part(i))
					w.write("first-"+part(i), job.atOnce)
					time.Sleep(long - 2*settle)
					w.writeValue("second-"+part(i), job.later, job.laterTime)
				})
			}) {
				t.Error("half of the job was published")
			}
		})
	}
}

func TestALoneJobThatRewritesAFileAndAddsOthersIsPublishedWhole(t *testing.T) {
	t.Parallel()
	if !watchWith(t, timed, func(w *watched) {
		mergeAtOnce(w, 0)
		for i := range 4 {
			w.writeValue("new/"+part(i), appendRows/4, 1+i)
			time.Sleep(2 * time.Second)
		}
		time.Sleep(2 * long)
	}) {
		t.Error("half of the job was published")
	}
}
