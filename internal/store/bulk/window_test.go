package bulk

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestAJobSendsMorePartsAtOnceOnlyWhileTheyAreQuickAndOthersIdle(t *testing.T) {
	for _, trouble := range []string{"slow parts", "a writer"} {
		synctest.Test(t, func(t *testing.T) {
			const calm, all = 80, 100
			parts := make([]int, all)
			for i := range parts {
				parts[i] = i
			}
			var now atomic.Int32
			var writing atomic.Bool
			var inFlightAt [all]int32
			idle := func() bool { return !writing.Load() }
			err := inBatches(t.Context(), idle, 1, func(int) int { return 1 }, feedOf(parts), func(_ context.Context, part []int) error {
				inFlightAt[part[0]] = now.Add(1)
				defer now.Add(-1)
				time.Sleep(quickPart/2 + time.Duration(part[0]))
				if part[0] >= calm && trouble == "a writer" {
					writing.Store(true)
				} else if part[0] >= calm {
					time.Sleep(quickPart)
				}
				return nil
			})
			if err != nil || inFlightAt[calm-1] != mostInFlight || inFlightAt[all-1] != fewestInFlight {
				t.Errorf("in flight, before and with %s: %v; %v", trouble, inFlightAt, err)
			}
			for part, inFlight := range inFlightAt {
				if int(inFlight) > max(2, part/8) {
					t.Fatalf("an election at part %d would waste the loads of %d", part, inFlight)
				}
			}
		})
	}
}

func TestAJobThatHasLongBeenAloneSendsMorePartsUntilAWriterComes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const writerAt, all = 2 * aloneAfter, 3*aloneAfter - 1
		parts := make([]int, all)
		for i := range parts {
			parts[i] = i
		}
		var now atomic.Int32
		var wrote atomic.Bool
		var inFlightAt [all]int32
		idle := func() bool { return !wrote.Swap(false) }
		err := inBatches(t.Context(), idle, 1, func(int) int { return 1 }, feedOf(parts), func(_ context.Context, part []int) error {
			inFlightAt[part[0]] = now.Add(1)
			defer now.Add(-1)
			time.Sleep(2*quickPart + time.Duration(part[0]))
			if part[0] == writerAt {
				wrote.Store(true)
			}
			return nil
		})
		before, alone, after := slices.Max(inFlightAt[:aloneAfter]), slices.Max(inFlightAt[:]), slices.Max(inFlightAt[writerAt+2*mostAlone:])
		if err != nil || before != fewestInFlight || alone != mostAlone || after != fewestInFlight {
			t.Errorf("slow parts in flight: %d at first, %d when alone, and %d after a writer; %v", before, alone, after, err)
		}
	})
}
