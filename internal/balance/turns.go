package balance

import "time"

// A plan answers no rise while it is being made, and a large fleet has thousands of warm partitions. Most of
// them take too little of any server to need a look every second, so those take turns.

const (
	// mildHeat is the work, in workers, under which a partition may wait for its turn.
	mildHeat = 0.25
	// mildInAPlan is about how many partitions have their turn in one plan.
	mildInAPlan = 1024
)

// turn says when a partition is planned.
type turn struct {
	number int // Partitions are numbered as they become warm, so that as many fall to each second.
	// current says that its flows have been worked out for its stretches, and for the servers as they stand.
	current bool
	// waited is the time since it was last planned.
	waited time.Duration
}

// takeTurns returns the partitions that this plan looks at. The others keep their flows and their copies.
func (p *Planner) takeTurns() (due []*partition) {
	turns := 1 + len(p.warm)/mildInAPlan
	for _, pt := range p.warm {
		if pt.outgrown() {
			pt.cut()
		}
		pt.turn.waited += time.Second
		if !pt.turn.current || pt.heat >= mildHeat || pt.rising || (pt.turn.number+p.felt)%turns == 0 || p.fleet.Once {
			pt.idle += pt.turn.waited
			pt.turn.current, pt.turn.waited = true, 0
			due = append(due, pt)
		}
	}
	return due
}
