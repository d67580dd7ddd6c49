package pick

import (
	"slices"
	"sync"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/placement"
)

// allowanceStands outlasts a balancer's long round, and a short outage of the store.
const allowanceStands = time.Minute

// Allowance is the extra replicas that writers' segments may inherit, by a balancer's last word. Only a
// balancer gives them back, so the zero value allows none. It is safe for concurrent use.
type Allowance struct {
	mu         sync.Mutex
	relieved   map[string][]int32
	passedOver []placement.ServerID
	left       int
	until      time.Time
}

// Grant replaces the allowance. It is half of the room in the budget, since the balancer may take as much meanwhile.
func (a *Allowance) Grant(status client.BalancerStatus, passedOver []placement.ServerID) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.relieved, a.left, a.until = status.Relieved, (status.Budget-status.Extra)/2, time.Now().Add(allowanceStands)
	a.passedOver = passedOver
	if status.Extra > status.Budget || status.ExtraBytes > status.BudgetBytes {
		a.relieved = nil
	}
}

// Covers reports whether a partition's segments may inherit. A nil allowance covers none.
func (a *Allowance) Covers(table string, partition int32) bool {
	if a == nil {
		return false
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	return slices.Contains(a.relieved[table], partition) && time.Now().Before(a.until)
}

// PassesOver reports whether a server was low on disk, or failing its loads, at the grant.
func (a *Allowance) PassesOver(id placement.ServerID) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return slices.Contains(a.passedOver, id)
}

// PassedOver lists the servers that should inherit nothing.
func PassedOver(fills []Fill) (ids []placement.ServerID) {
	for id, fill := range fills {
		if fill.LowDisk || fill.Failing {
			ids = append(ids, placement.ServerID(id))
		}
	}
	return ids
}

// Take uses up to so many replicas, and returns how many.
func (a *Allowance) Take(replicas int) int {
	a.mu.Lock()
	defer a.mu.Unlock()
	replicas = max(0, min(replicas, a.left))
	a.left -= replicas
	return replicas
}
