// Package fitness decides when a member should take the lead from another.
//
// Raft keeps any leader whose heartbeats arrive, however late, and whether or not it can serve.
// So members time each other and their own disks, and work out each one's delay: how long it
// needs to reach a quorum. A member takes the lead once the leader's delay has been long, and
// several times its own, for a second.
//
// Safety rests on none of this. The package does no I/O and reads no clock. See journal/slow-leader.md.
package fitness

import (
	"fmt"
	"time"
)

const (
	// SlowAfter is the longest delay that is worth no election.
	SlowAfter = 150 * time.Millisecond
	// margin keeps the lead where it is when all members are slow alike.
	margin = 4

	// TickEvery is how often a [Judge] expects to be shown the scene.
	TickEvery = 50 * time.Millisecond
	// firstPatience outlasts any single stall that raft itself would sit out.
	firstPatience = time.Second
	// takeoverPatience is the least for a leader that is taking over. The next would have the same work to do.
	takeoverPatience = 4 * time.Second
	// turnGap parts the members that would take the lead, since two at once split the vote.
	turnGap = 300 * time.Millisecond
	// lasting is how long a leader must be slow for that to be more than a hiccup.
	lasting = firstPatience / 2
	// calmAfter is how long a leader must be quick to show that leading is not what makes members slow.
	calmAfter = 10 * time.Second
	// troubleAfter is when a slow leader would have been replaced, if that could help.
	troubleAfter = 3 * time.Second
)

// Verdict is what a member should do and say.
type Verdict struct {
	// Take says why this member should take the lead now, or is empty.
	Take string
	// Outpaced lists the members that this one should not help to elect.
	Outpaced []string
	// Trouble is set while the leader is slow and stays.
	Trouble string
}

// Judge is one member's opinion of its leader. The zero value is ready for use.
type Judge struct {
	now    time.Time
	leader string

	// Each of these rises while its condition holds, and falls while it does not. A starved
	// leader is quick now and then, which would restart a plain timer.
	slowFor, outpacedFor time.Duration

	answers bool      // The leader's delay was last seen to be less than Never.
	slowAt  time.Time // When slowness was last seen to be lasting.
	// moves counts the slow leaders that have been replaced since the store was last calm.
	// If the work of leading is what slows them, another election will not help either.
	moves int
}

// Tick takes in the scene.
func (j *Judge) Tick(now time.Time, s Scene) Verdict {
	// A member that was paused has seen nothing of the leader meanwhile, and would lead no better.
	paused := now.Sub(j.now) > TickEvery+SlowAfter
	elapsed := min(now.Sub(j.now), 2*TickEvery)
	j.now = now
	if s.Leader != j.leader {
		j.follow(s.Leader)
	}
	if s.Leader == "" {
		return Verdict{}
	}
	delay, outpaced := s.delay(s.Leader), !paused && s.outpaces(s.Self, s.Leader)
	j.answers = delay < Never
	j.slowFor = min(tally(j.slowFor, elapsed, delay > SlowAfter), troubleAfter+lasting)
	j.outpacedFor = tally(j.outpacedFor, elapsed, outpaced)
	if j.slowFor >= lasting {
		j.slowAt = now
	} else if now.Sub(j.slowAt) >= calmAfter {
		j.moves = 0
		j.outpacedFor = min(j.outpacedFor, j.slowFor) // What a longer patience let gather is forgiven.
	}

	verdict := Verdict{Outpaced: s.outpaced()}
	if outpaced && j.outpacedFor >= j.patience(s.Words[s.Leader])+time.Duration(s.turn())*turnGap {
		j.outpacedFor = lasting // If the election fails, the next try follows soon.
		verdict.Take = fmt.Sprintf("it %s, and this member %s", describe(delay), describe(s.delay(s.Self)))
	}
	if j.slowFor >= troubleAfter {
		verdict.Trouble = fmt.Sprintf("the store is slow: its leader, %s, %s. Check the members' links, disks and CPU", s.Leader, describe(delay))
	}
	return verdict
}

func (j *Judge) follow(leader string) {
	if j.slowFor >= lasting && j.answers {
		j.moves++
	}
	j.leader = leader
	j.slowFor = 0
	j.outpacedFor = 0
}

// patience is how long the leader may be outpaced. There is nothing to lose by replacing one that does no work at all.
func (j *Judge) patience(leaders Word) time.Duration {
	if !j.answers {
		return firstPatience
	}
	if leaders.TakingOver {
		return max(takeoverPatience, firstPatience<<j.moves)
	}
	return firstPatience << j.moves
}

func tally(sum, elapsed time.Duration, holds bool) time.Duration {
	if holds {
		return sum + elapsed
	}
	return max(0, sum-elapsed)
}

func describe(delay time.Duration) string {
	if delay >= Never {
		return "cannot serve, or reaches no quorum that can"
	}
	return fmt.Sprint("needs ", delay.Round(time.Millisecond), " to reach a quorum")
}
