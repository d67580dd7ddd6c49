package intake

import (
	"context"
	"sync"
	"time"
)

// A leader gives a quorum notice of a version before it acknowledges it. So any quorum's accounts cover
// what a dead leader told writers, and a slow router need not wait for all that it had only committed.
// Notices ride on looks, so a change that waits for no router waits for no further call. Any other waits for one.

// NoticeParam gives a call to [RearPath] a version for [Intake.TakeNotice].
const NoticeParam = "notice"

// notices tracks the versions that this member has given notice of.
type notices struct {
	mu      sync.Mutex
	highest uint64
	taken   map[string]uint64 // By member, this one too.
	rose    chan struct{}     // Closed when one of those next does.
	urged   chan struct{}     // Closed when a writer next waits for a notice that no look has carried.
}

func newNotices() *notices {
	return &notices{taken: map[string]uint64{}, rose: make(chan struct{}), urged: make(chan struct{})}
}

// give has later looks carry a version, and reports whether earlier ones did not.
func (n *notices) give(version uint64) (isNew bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	isNew = version > n.highest
	n.highest = max(n.highest, version)
	return isNew
}

func (n *notices) given() (version uint64, urged <-chan struct{}) {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.highest, n.urged
}

func (n *notices) urge() {
	n.mu.Lock()
	defer n.mu.Unlock()
	close(n.urged)
	n.urged = make(chan struct{})
}

func (n *notices) takenBy(member string, version uint64) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if version > n.taken[member] {
		n.taken[member] = version
		close(n.rose)
		n.rose = make(chan struct{})
	}
}

// takers counts those of the members that have had notice of a version.
func (n *notices) takers(members []string, version uint64) (count int, rose <-chan struct{}) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, member := range members {
		if n.taken[member] >= version {
			count++
		}
	}
	return count, n.rose
}

// awaitNotice returns once a quorum has had notice of a version that is in this member's ledger.
func (in *Intake) awaitNotice(ctx context.Context, version uint64) error {
	in.notices.takenBy(in.cfg.Self, version)
	if in.notices.give(version) {
		in.notices.urge()
	}
	for {
		count, rose := in.notices.takers(in.members(), version)
		if count >= in.cfg.Peers.Quorum() {
			return nil
		}
		select {
		case <-rose:
		case <-time.After(lookEvery): // The quorum may have become smaller.
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// hurryNotices spares writers the wait for the look that is under way. If its call fails, a later look carries the notice.
func (in *Intake) hurryNotices(ctx context.Context, member string) {
	_, urged := in.notices.given()
	for {
		select {
		case <-urged:
		case <-ctx.Done():
			return
		}
		var version uint64
		version, urged = in.notices.given()
		if _, answered := in.rearOf(ctx, member, 0, version); answered {
			in.notices.takenBy(member, version)
		}
	}
}

// TakeNotice enters in this member's account a version that another is about to acknowledge.
func (in *Intake) TakeNotice(version uint64) { in.ledger.cover(version) }
