package tally

import (
	"math"

	"github.com/tidemark/tidemark/internal/lab/check/recording"
)

// Histogram counts waits in buckets that are each 3% wider than the last. It is a plain list so
// that thousands of them, as JSON, compress to a summary of a few hundred kilobytes.
type Histogram []int

const (
	leastWait = 100 // µs
	widening  = 1.03
)

// Add counts a wait so many times.
func (h *Histogram) Add(wait recording.Micros, times int) { h.add(bucketOf(wait), times) }

func bucketOf(wait recording.Micros) int {
	return int(math.Ceil(math.Log(float64(max(wait, leastWait))/leastWait) / math.Log(widening)))
}

func (h *Histogram) add(bucket, times int) {
	if short := bucket + 1 - len(*h); short > 0 {
		*h = append(*h, make([]int, short)...)
	}
	(*h)[bucket] += times
}

// Merge adds other's counts.
func (h *Histogram) Merge(other Histogram) {
	for bucket, times := range other {
		h.add(bucket, times)
	}
}

// Count is the number of waits.
func (h Histogram) Count() (n int) {
	for _, times := range h {
		n += times
	}
	return n
}

// Quantile returns the top of the bucket that has it, in milliseconds, or 0 if there are no waits.
func (h Histogram) Quantile(q float64) float64 {
	left := int(math.Ceil(q * float64(h.Count())))
	for bucket, times := range h {
		if left -= times; left <= 0 && times > 0 {
			return leastWait * math.Pow(widening, float64(bucket)) / 1000
		}
	}
	return 0
}
