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
// know what the old one acknowledged, so only the accounts of all members together prove anything.
type Acknowledged struct {
	// Highest is at least every version that this member has acknowledged, in this run
	// or an earlier one, and every version acknowledged by one that has left.
	Highest uint64 `json:"highest"`
	// Members are the store's, in order, when the head was last counted as acknowledged.
	Members []string `json:"members"`
}

// ledger keeps this member's account.
type ledger struct {
	// deciding is shared by writers, from their look at the routers until they have made
	// their entry. So no account is given between a decision and its entry.
	deciding sync.RWMutex

	mu      sync.Mutex
	account Acknowledged
}

func (l *ledger) enter(version uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.account.Highest = max(l.account.Highest, version)
}

// open begins an account for a set of members, at a head that was read after they were known.
func (l *ledger) open(members []string, head uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.account = Acknowledged{Highest: max(l.account.Highest, head), Members: members}
}

func (l *ledger) read() Acknowledged {
	l.deciding.Lock()
	defer l.deciding.Unlock()
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.account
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

// Account answers a call to [AccountPath].
//
// The router that asked takes it that writers wait for it from then on. So this member first hears
// afresh of every member's routers: after a pause, it could otherwise decide on words from before.
func (in *Intake) Account(ctx context.Context) (Acknowledged, error) {
	members, called := in.members(), time.Now()
	for !in.rears.allSince(members, called) {
		if !backoff.Sleep(ctx, hurryEvery) {
			return Acknowledged{}, refusal.New(refusal.Unavailable, "this member does not know every member's routers")
		}
	}
	account := in.ledger.read()
	if !slices.Equal(account.Members, members) {
		return Acknowledged{}, refusal.New(refusal.Unavailable, "this member has not read the head since it started, or since the members changed")
	}
	return account, nil
}

// Survey returns a version above which none had been acknowledged when it was called.
// It fails unless every member answers before ctx ends.
func (in *Intake) Survey(ctx context.Context) (uint64, error) {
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
		return in.Account(ctx)
	}
	err = in.cfg.Peers.Call(ctx, member, http.MethodGet, AccountPath, nil, &account)
	return account, err
}
