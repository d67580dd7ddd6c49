package peers

import (
	"context"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/internal/backoff"
	"github.com/tidemark/tidemark/internal/netx/httpx"
)

// Consensus elects a member without asking whether it has loaded the log, or can be
// reached on the port that changes come by. So a member that serves takes the lead from
// one that does not. That falls to the follower, since an older build never resigns.
// Safety rests on none of this.

// MissedPath is where [Peers.ServeMissed] belongs, under [Prefix].
const MissedPath = "/missed"

// unreachedAfter is long for members that each call many times a second, and well
// below the silence after which a data server is marked down.
const unreachedAfter = time.Second

// ServeMissed lists the members that this one has not lately heard serving.
func (p *Peers) ServeMissed(w http.ResponseWriter, _ *http.Request) {
	var missed []string
	p.mu.Lock()
	for name, other := range p.others {
		if !other.serves() {
			missed = append(missed, name)
		}
	}
	p.mu.Unlock()
	httpx.JSON(w, http.StatusOK, missed)
}

// replaceUnfitLeaders runs until ctx ends.
func (p *Peers) replaceUnfitLeaders(ctx context.Context) {
	var reign Reign
	var doubted time.Time
	// The pause varies, so that one follower usually acts well before the next.
	for backoff.Sleep(ctx, beat+rand.N(2*beat)) {
		if now := p.Reign(); now != reign || !p.couldReplace(now) {
			reign, doubted = now, time.Now()
			continue
		}
		// A member that has just woken from a pause has heard nobody, through no fault of theirs.
		if time.Since(doubted) < 2*beat {
			continue
		}
		if why := p.unfit(reign); why != "" && reign.Context.Err() == nil {
			p.cfg.Seats.TakeLead(reign.Context, reign.Leader, why)
			backoff.Sleep(reign.Context, silence)
		}
	}
}

// couldReplace reports whether the leader has not lately been heard serving, while
// this member serves, and hears enough others that do to acknowledge a change.
func (p *Peers) couldReplace(reign Reign) bool {
	p.mu.Lock()
	leader := p.others[reign.Leader]
	could := leader != nil && !leader.serves() && p.count((*peer).serves) >= p.quorum()
	p.mu.Unlock()
	return could && p.cfg.Serving()
}

// unfit says why a leader that is not heard serving must go, or is empty. Its own word
// is enough. Its silence takes a majority, or two members with a broken link between them
// would take the lead from each other for ever.
func (p *Peers) unfit(reign Reign) string {
	p.mu.Lock()
	leader, majority := p.others[reign.Leader], p.majority()
	admits := leader != nil && leader.inContact() && leader.version == 0
	p.mu.Unlock()
	if admits {
		return "it says that it cannot serve"
	}
	ctx, cancel := context.WithTimeout(reign.Context, silence)
	defer cancel()
	var asking sync.WaitGroup
	var agree atomic.Int64
	for _, name := range p.Others() {
		asking.Go(func() {
			var missed []string
			if p.Call(ctx, name, http.MethodGet, MissedPath, nil, &missed) == nil && slices.Contains(missed, reign.Leader) {
				agree.Add(1)
			}
		})
	}
	asking.Wait()
	if 1+int(agree.Load()) < majority {
		return ""
	}
	return "a majority of the members cannot reach it"
}

// leadsDeaf reports whether this member leads, but hears too few others to acknowledge a change.
func (p *Peers) leadsDeaf() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.Reign().Self && p.count(func(o *peer) bool { return o.inContact() || o.serves() }) < p.quorum()
}

// Unreached reports whether other members run, but none has lately reached this one's
// port. The silence of data servers, which use the same port, then says nothing of them.
func (p *Peers) Unreached() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	// With the embedded etcd, a member that has a quorum knows that others run.
	othersRun := p.quorum() > 1
	return othersRun && time.Since(*p.calledAt.Load()) > unreachedAfter
}
