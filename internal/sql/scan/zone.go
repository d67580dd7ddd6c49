package scan

import "slices"

// Zone has a time zone's offsets over some years. A nil one is UTC, in every year.
type Zone struct {
	// Offsets[i] holds from Starts[i] until the next, and the last start ends what is known. All are whole quarters of an hour.
	Starts, Offsets []int64
}

// Quarter is a quarter of an hour.
const Quarter = 15 * Minute

// mostShift is more than any offset, or change of one.
const mostShift = 25 * Hour

func (z *Zone) period(instant int64) (at int, known bool) {
	at, _ = slices.BinarySearch(z.Starts, instant+1)
	return at - 1, 0 < at && at < len(z.Starts)
}

// Local returns what the zone's clocks show at an instant.
func (z *Zone) Local(instant int64) (local int64, known bool) {
	if z == nil {
		return instant, true
	}
	at, known := z.period(instant)
	if !known {
		return 0, false
	}
	return instant + z.Offsets[at], true
}

// Instant is the reverse of [Zone.Local]. It reports false for a time that clocks skip or show twice.
func (z *Zone) Instant(local int64) (instant int64, sure bool) {
	if z == nil {
		return local, true
	}
	first, early := z.period(local - mostShift)
	last, late := z.period(local + mostShift)
	found := 0
	for at := first; early && late && at <= last; at++ {
		if t := local - z.Offsets[at]; z.Starts[at] <= t && t < z.Starts[at+1] {
			instant = t
			found++
		}
	}
	return instant, found == 1
}

// IsSteady reports whether clocks do not change within a day of an instant. Any local time is then before it just if it is before its local time.
func (z *Zone) IsSteady(instant int64) bool {
	if z == nil {
		return true
	}
	first, known := z.period(instant - mostShift)
	last, _ := z.period(instant + mostShift)
	return known && first == last
}

// offsetThroughout reports false if clocks change between two instants.
func (z *Zone) offsetThroughout(from, to int64) (offset int64, steady bool) {
	first, known := z.period(from)
	if last, _ := z.period(to); !known || first != last {
		return 0, false
	}
	return z.Offsets[first], true
}

// step is the width of buckets that no local hour begins within, between two instants.
func (z *Zone) step(from, to int64) int64 {
	first, _ := z.period(from)
	last, _ := z.period(to)
	for at := max(0, first); at <= min(last, len(z.Offsets)-1); at++ {
		if z.Offsets[at]%Hour != 0 || z.Starts[at]%Hour != 0 {
			return Quarter
		}
	}
	return Hour
}
