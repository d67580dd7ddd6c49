package intake

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/internal/backoff"
	"github.com/tidemark/tidemark/internal/store/feedserver/hub"
	"github.com/tidemark/tidemark/internal/store/refusal"
)

// Acknowledged is one member's account of what it has told writers. A new leader does not
// know what the old one acknowledged, so it takes all members' accounts to give the exact answer.
type Acknowledged struct {
	// Highest is at least every version that this member has acknowledged, in this run
	// or an earlier one, and every version acknowledged by one that has left.
	Highest uint64 `json:"highest"`
	// Members are the store's, in order, when the head was last counted as acknowledged.
	Members []string `json:"members"`
	// ForAll marks the sequencer's account, whose Highest covers every member's.
	ForAll bool `json:"for_all,omitempty"`
}

// ledger keeps this member's account.
type ledger struct {
	// deciding is shared by writers, from their look at the routers until they have made
	// their entry. So no account is given between a decision and its entry.
	deciding sync.RWMutex

	mu      sync.Mutex
	account Acknowledged
	entered uint64 // The highest version that this run has acknowledged itself.
}

func (l *ledger) enter(version uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.account.Highest = max(l.account.Highest, version)
	l.entered = max(l.entered, version)
}

// open begins an account for a set of members, at a head that was read after they were known.
func (l *ledger) open(members []string, head uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.account = Acknowledged{Highest: max(l.account.Highest, head), Members: members}
}

func (l *ledger) read() (account Acknowledged, entered uint64) {
	l.deciding.Lock()
	defer l.deciding.Unlock()
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.account, l.entered
}

func (in *Intake) members() []string {
	return slices.Sorted(slices.Values(append(in.cfg.Peers.Others(), in.cfg.Self)))
}

// keepLedger counts the whole log as acknowledged at the start, and whenever the members
// change. What an earlier run or a former member told writers is known to nobody.
func (in *Intake) keepLedger(ctx context.Context) {
	var opened []string
	for running := true; running; running = backoff.Sleep(ctx, lookEvery) {
		members := in.members()
		if slices.Equal(members, opened) {
			continue
		}
		reading, cancel := context.WithTimeout(ctx, hub.ReadTimeout)
		head, err := in.cfg.QuorumHead(reading)
		cancel()
		if err == nil {
			in.ledger.open(members, head.Version)
			opened = members
		}
	}
}

// ForAllParam makes a call to [AccountPath] ask for [Intake.AccountForAll].
const ForAllParam = "for_all"

// AccountForAll is the sequencer's account. It needs only a quorum, but counts as
// acknowledged all that was committed before its term.
func (in *Intake) AccountForAll(ctx context.Context) (Acknowledged, error) {
	inherited, err := in.cfg.Sequencer.Inherited(ctx)
	if err != nil {
		return Acknowledged{}, refusal.From(err, refusal.Unavailable)
	}
	// What an earlier run or a former member acknowledged is from before this term.
	_, entered := in.ledger.read()
	return Acknowledged{Highest: max(inherited, entered), ForAll: true}, nil
}

// Account answers a call to [AccountPath].
func (in *Intake) Account() (Acknowledged, error) {
	members := in.members()
	account, _ := in.ledger.read()
	if !slices.Equal(account.Members, members) {
		return Acknowledged{}, refusal.New(refusal.Unavailable, "this member has not read the head since it started, or since the members changed")
	}
	return account, nil
}

// silentAfter is how long a survey waits for the other members once the sequencer has answered.
const silentAfter = 250 * time.Millisecond

// Survey returns a version above which none had been acknowledged when it was called. It asks
// both the sequencer and all members, and takes the lower answer. Either is enough.
func (in *Intake) Survey(ctx context.Context) (uint64, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var byAll uint64
	allDone := make(chan error)
	go func() {
		var err error
		byAll, err = in.surveyAll(ctx)
		allDone <- err
	}()
	bySequencer, sequencerErr := in.surveySequencer(ctx)
	// After a failure too, since the next survey, which a new sequencer may answer, waits for this one.
	defer time.AfterFunc(silentAfter, cancel).Stop()
	switch allErr := <-allDone; {
	case allErr != nil:
		return bySequencer, sequencerErr
	case sequencerErr != nil:
		return byAll, nil
	}
	return min(byAll, bySequencer), nil
}

func (in *Intake) surveySequencer(ctx context.Context) (uint64, error) {
	reign := in.cfg.Peers.Reign()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(reign.Context, cancel)()
	var account Acknowledged
	var err error
	if reign.Self {
		account, err = in.AccountForAll(ctx)
	} else {
		err = in.cfg.Peers.Call(ctx, reign.Leader, http.MethodGet, AccountPath+"?"+ForAllParam+"=true", nil, &account)
	}
	if err != nil {
		return 0, err
	}
	if !account.ForAll {
		return 0, fmt.Errorf("member %q speaks only for itself", reign.Leader)
	}
	return account.Highest, nil
}

// surveyAll fails unless every member answers before ctx ends.
func (in *Intake) surveyAll(ctx context.Context) (uint64, error) {
	members := in.members()
	highest := make([]uint64, len(members))
	calls, ctx := errgroup.WithContext(ctx)
	for i, name := range members {
		calls.Go(func() error {
			account, err := in.accountOf(ctx, name)
			if err != nil {
				return fmt.Errorf("member %q: %w", name, err)
			}
			if !slices.Equal(account.Members, members) {
				return fmt.Errorf("member %q counts other members: %q", name, account.Members)
			}
			highest[i] = account.Highest
			return nil
		})
	}
	if err := calls.Wait(); err != nil {
		return 0, err
	}
	return slices.Max(highest), nil
}

func (in *Intake) accountOf(ctx context.Context, member string) (account Acknowledged, err error) {
	if member == in.cfg.Self {
		return in.Account()
	}
	err = in.cfg.Peers.Call(ctx, member, http.MethodGet, AccountPath, nil, &account)
	return account, err
}
