package scatter

// Fate says whether a request's result will be among [Run.Results].
type Fate uint8

// The fates. Only Undecided changes, unless the query begins again, which discards every result.
const (
	// Undecided is for a request with no reply yet, or one whose side may still lose a race.
	Undecided Fate = iota
	// Counted results never share a segment, so each may be merged at once and let go.
	Counted
	// Discarded is for any other.
	Discarded
)

// Fate returns that of a request. It is optional, and is for a caller that merges results while others
// are still awaited. Such a caller must drop what it has merged whenever [Run.Restarts] rises.
func (r *Run[R]) Fate(t Ticket) Fate {
	i := t - r.base
	if i >= Ticket(len(r.tree.calls)) {
		return Discarded
	}
	// A reply is dropped only by a request above it that is still pending, and none becomes pending again.
	pending := func(c *call[R]) bool { return c.state.pending() && r.phase == scattering }
	switch c := &r.tree.calls[i]; {
	case pending(c), c.state == replied && r.tree.hasAncestor(int(i), pending):
		return Undecided
	case c.state == replied:
		return Counted
	}
	return Discarded
}
