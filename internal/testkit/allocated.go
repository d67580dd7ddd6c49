package testkit

import "runtime"

// Allocated returns how many bytes the process allocates while do runs. Its test must not be parallel.
func Allocated(do func()) uint64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	do()
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}

// Held returns how many bytes of the heap are in use.
func Held() uint64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // The second empties pools.
	runtime.ReadMemStats(&stats)
	return stats.HeapAlloc
}
