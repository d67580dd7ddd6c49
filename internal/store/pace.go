package store

import (
	"context"
	"errors"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

// Go lets a heap double between collections. A member's is mostly leaves and log entries with no
// pointers in them, which cost next to nothing to mark. So the garbage that it allows goes by what
// does cost: stacks, and memory with pointers. Those grow with the ledger, the servers and any backlog,
// and with a fixed allowance each change would pay for them all. See journal/overload.md.
const (
	leastGarbage               = 160 << 20
	garbagePerScanned          = 2
	minGCPercent, maxGCPercent = 10, 200
)

// A member that makes garbage fast may have more, until collections are leastInterval apart. While one marks, whoever allocates
// must help it, and that includes the sequencer's builder and the holder of the roster's lock. See journal/burst.md.
const (
	leastInterval         = 5 * time.Second
	busyGarbagePerScanned = 6
)

// mostGarbage bounds it for a member that may use so much memory, or 0 if that is unknown. Over 384 MiB can take a busy
// leader past the 4 GiB that the manual gives it. With no more, one of 20 million segments marks without a break in a burst.
func mostGarbage(memory uint64) uint64 { return max(384<<20, memory/12) }

// memoryLimit returns the least of the machine's memory, its container's limit and GOMEMLIMIT, or 0 if it cannot tell.
func memoryLimit() uint64 {
	machine, _ := memlimit.FromSystem()
	container, err := memlimit.FromCgroup()
	if errors.Is(err, memlimit.ErrNoLimit) || errors.Is(err, memlimit.ErrCgroupsNotSupported) || errors.Is(err, memlimit.ErrNoCgroup) {
		container = machine
	}
	return min(machine, container, uint64(debug.SetMemoryLimit(-1)))
}

// gcPercent is the pace for a live heap, of which the collector scans a part, and for the stacks. The member allocates so many bytes a second.
func gcPercent(live, scanned, stacks, memory uint64, perSecond float64) int {
	busy := min(uint64(perSecond*leastInterval.Seconds()), busyGarbagePerScanned*(scanned+stacks), memory/12)
	garbage := max(leastGarbage, min(max(garbagePerScanned*(scanned+stacks), busy), live+stacks, mostGarbage(memory)))
	return min(max(int(100*garbage/max(live+stacks, 1)), minGCPercent), maxGCPercent)
}

// paceCollector runs until ctx ends, unless the operator has set the pace.
func paceCollector(ctx context.Context) {
	if os.Getenv("GOGC") != "" {
		return
	}
	current, paced, memory := 100, uint64(0), memoryLimit()
	allocated, pacedAt := readMetric("/gc/heap/allocs:bytes"), time.Now()
	for tick := time.Tick(250 * time.Millisecond); ; {
		select {
		case <-ctx.Done():
			return
		case <-tick:
		}
		// The scanned part counts garbage too, so it is read only just after a collection.
		cycles := readMetric("/gc/cycles/total:gc-cycles")
		if cycles == paced {
			continue
		}
		total := readMetric("/gc/heap/allocs:bytes")
		perSecond := float64(total-allocated) / time.Since(pacedAt).Seconds()
		paced, allocated, pacedAt = cycles, total, time.Now()
		want := gcPercent(readMetric("/gc/heap/live:bytes"), readMetric("/gc/scan/heap:bytes"), readMetric("/gc/scan/stack:bytes"), memory, perSecond)
		if want*8 < current*7 || want*7 > current*8 { // Setting it stops the world.
			debug.SetGCPercent(want)
			current = want
		}
	}
}

func readMetric(name string) uint64 {
	sample := []metrics.Sample{{Name: name}}
	metrics.Read(sample)
	return sample[0].Value.Uint64()
}
