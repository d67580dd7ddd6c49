package fitness

import (
	"slices"
	"time"
)

// Never is the delay of what does not happen at all.
const Never = time.Hour

// Word is what a member has measured, and tells the others.
type Word struct {
	// Trips is how long each other member takes to answer it.
	Trips map[string]time.Duration `json:"trips_ns"`
	// Sync is how long its disk takes.
	Sync time.Duration `json:"sync_ns"`
	// TakingOver says that it has just begun to sequence, and is still comparing servers with their listings.
	TakingOver bool `json:"taking_over,omitempty"`
}

// Scene is what a member knows of the store at one moment.
type Scene struct {
	Self, Leader string
	Members      []string
	// Quorum is how many members must have a change, counting the leader.
	Quorum int
	// Words has this member's own, and none from a member that does not answer.
	Words map[string]Word
	// Unfit lists the members that say that they cannot serve.
	Unfit []string
}

// delay is how long a member needs to reach a quorum's disks, its own among them. Were it
// the leader, every change and every router's proof would wait a few times that long.
//
// A link that neither end has reported counts as quick. So it takes a witness to blame a leader,
// or two members with a broken link between them would take the lead from each other for ever.
func (s Scene) delay(member string) time.Duration {
	reach := make([]time.Duration, 1, len(s.Members)) // It is in its own quorum.
	for _, other := range s.Members {
		if other != member {
			reach = append(reach, max(s.Words[member].Trips[other], s.Words[other].Trips[member], s.keeping(other)))
		}
	}
	slices.Sort(reach)
	return max(s.keeping(member), reach[s.Quorum-1])
}

// keeping is how long a member needs to keep a change.
func (s Scene) keeping(member string) time.Duration {
	if slices.Contains(s.Unfit, member) {
		return Never
	}
	return s.Words[member].Sync
}

// outpaces reports whether one member would lead much better than another.
func (s Scene) outpaces(quick, slow string) bool {
	delay := s.delay(slow)
	return delay > SlowAfter && delay > margin*s.delay(quick)
}

// outpaced lists the members that this one would lead much better than.
func (s Scene) outpaced() []string {
	return slices.DeleteFunc(slices.Clone(s.Members), func(member string) bool { return !s.outpaces(s.Self, member) })
}

// turn counts the members before this one that also outpace the leader.
func (s Scene) turn() (before int) {
	for _, member := range s.Members {
		if member < s.Self && s.outpaces(member, s.Leader) {
			before++
		}
	}
	return before
}
