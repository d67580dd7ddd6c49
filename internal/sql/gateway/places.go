package gateway

// This file bounds the statements that are under way. At thousands a second, a pause of 40 ms gathers hundreds of
// them, so a burst waits its turn. Only a line that lasts is refused.

import (
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// burst is the longest that a statement waits for a place, and that a line which never empties takes newcomers.
	burst = time.Second
	// waitersForPlace bounds a line.
	waitersForPlace = 16
)

// line gives out some places, first come first served.
type line struct {
	size   int
	places *semaphore.Weighted

	mu      sync.Mutex
	waiting int
	began   time.Time // when the line was last empty
}

func newLine(size int) *line { return &line{size: size, places: semaphore.NewWeighted(int64(size))} }

func (l *line) enter(ctx context.Context) bool {
	if l.places.TryAcquire(1) {
		return true
	}
	if !l.join() {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, burst)
	defer cancel()
	err := l.places.Acquire(ctx, 1)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.waiting--
	return err == nil
}

func (l *line) join() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.waiting == 0 {
		l.began = time.Now()
	}
	if l.waiting >= waitersForPlace*l.size || time.Since(l.began) >= burst {
		return false
	}
	l.waiting++
	return true
}

func (l *line) leave() { l.places.Release(1) }

// places has a line for everyone, and before it one for each named client, which keeps a tenant from taking every worker.
type places struct {
	all     *line
	forEach int

	mu      sync.Mutex
	clients map[string]*clientLine
}

type clientLine struct {
	*line
	users int // under places.mu
}

func newPlaces(forAll, forEach int) *places {
	return &places{all: newLine(forAll), forEach: forEach, clients: map[string]*clientLine{}}
}

// take returns either a refusal, or how to give the place back. Clients with no name could be anybody, and so have no line of their own.
func (p *places) take(ctx context.Context, client string) (give func(), _ *Refusal) {
	giveOwn := func() {}
	if client != "" {
		own := p.use(client, 1)
		if !own.enter(ctx) {
			p.use(client, -1)
			return nil, &Refusal{Reason: Overloaded, Message: fmt.Sprintf("one client may have %d statements under way", p.forEach)}
		}
		giveOwn = func() {
			own.leave()
			p.use(client, -1)
		}
	}
	if !p.all.enter(ctx) {
		giveOwn()
		return nil, &Refusal{Reason: Overloaded, Message: "the gateway has as many statements under way as --max-statements allows"}
	}
	return func() {
		p.all.leave()
		giveOwn()
	}, nil
}

// use changes the count of those who use a client's line, which is kept while there are any.
func (p *places) use(client string, change int) *line {
	p.mu.Lock()
	defer p.mu.Unlock()
	own := p.clients[client]
	if own == nil {
		own = &clientLine{line: newLine(p.forEach)}
		p.clients[client] = own
	}
	if own.users += change; own.users == 0 {
		delete(p.clients, client)
	}
	return own.line
}

// close takes every place, so that no statement is under way or can begin.
func (p *places) close() {
	_ = p.all.places.Acquire(context.Background(), int64(p.all.size)) // That context never ends.
}
