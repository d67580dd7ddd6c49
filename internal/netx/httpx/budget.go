package httpx

import (
	"sync"
	"time"
)

const (
	// SmallReply is the largest reply that counts against no budget.
	SmallReply = 64 << 10
	// StallTimeout is how long a client may take none of a reply.
	StallTimeout = 30 * time.Second
	// crowdedStallTimeout replaces it for large replies while their budget is in demand.
	crowdedStallTimeout = 3 * time.Second
	// leastRate, in bytes a second, stops a client from holding a large reply by trickling.
	leastRate = 256 << 10
)

// SendTimeout is how long a client has to take a whole reply that is held in memory.
func SendTimeout(size int) time.Duration {
	return StallTimeout + time.Duration(size/leastRate)*time.Second
}

// Budget bounds the memory of large replies that wait for their clients.
//
// A limit alone would let a few clients that never read shut out everyone else. So
// once over a quarter of it is in use, those that have stopped reading are dropped.
type Budget struct {
	limit int

	mu           sync.Mutex
	used         int
	reservations map[*Reservation]struct{}
}

// NewBudget returns a budget of so many bytes.
func NewBudget(limit int) *Budget {
	return &Budget{limit: limit, reservations: map[*Reservation]struct{}{}}
}

// Reservation is one reply's part of a Budget.
type Reservation struct {
	budget  *Budget
	size    int
	drop    func()
	movedAt time.Time // guarded by budget.mu; zero while the client is not waited for
}

// Reserve returns nil if there is no room. A reply larger than the whole budget
// fits when it is alone. drop ends the reply's connection; it is called from any
// goroutine, never after Release, and must not block or call the Budget.
func (b *Budget) Reserve(size int, drop func()) *Reservation {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.dropStalled(size)
	if b.used > 0 && b.used+size > b.limit {
		return nil
	}
	s := &Reservation{budget: b, size: size, drop: drop, movedAt: time.Now()}
	b.reservations[s] = struct{}{}
	b.used += size
	return s
}

// DropStalled does what Reserve does before it looks for room. It is for a server
// whose replies also hold other budgets, which may run out first.
func (b *Budget) DropStalled() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.dropStalled(0)
}

func (b *Budget) dropStalled(wanted int) {
	if b.used+wanted <= b.limit/4 {
		return
	}
	stalledSince := time.Now().Add(-crowdedStallTimeout)
	for s := range b.reservations {
		if !s.movedAt.IsZero() && s.movedAt.Before(stalledSince) {
			b.remove(s)
			s.drop()
		}
	}
}

func (b *Budget) remove(s *Reservation) {
	if _, held := b.reservations[s]; held {
		delete(b.reservations, s)
		b.used -= s.size
	}
}

// Moved notes that the client has taken more of the reply.
func (s *Reservation) Moved() {
	s.budget.mu.Lock()
	defer s.budget.mu.Unlock()
	s.movedAt = time.Now()
}

// Working notes that the reply waits for its handler, not its client, until [Reservation.Moved].
func (s *Reservation) Working() {
	s.budget.mu.Lock()
	defer s.budget.mu.Unlock()
	s.movedAt = time.Time{}
}

// Release returns the reservation, if it has not been dropped.
func (s *Reservation) Release() {
	s.budget.mu.Lock()
	defer s.budget.mu.Unlock()
	s.budget.remove(s)
}
