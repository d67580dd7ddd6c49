package fair

import (
	"container/list"
	"math"
	"slices"
	"sort"
	"time"
)

// mostDebt is the furthest that an account falls behind, at normal priority. Otherwise
// a table whose engine hung for a minute would then wait for a minute.
const mostDebt = 250 * time.Millisecond

// Account records the time that a table, or one of its clients, has had.
type Account[T, S any] struct {
	// State is the Queue's owner's.
	State S

	parent *Account[T, S]
	price  float64
	credit float64 // the Queue's, in seconds

	// used is the seconds charged so far, at its price. Only its difference from the
	// siblings' matters. floor is the same measure for the children: the least of those
	// that wait. A child is raised to it, so that being idle saves nothing up.
	used, floor float64

	waiters list.List        // of *Waiter; a table has those of all its clients, oldest first
	left    int              // how many have ever left
	busy    []*Account[T, S] // the children that have waiters, the least used first

	strangers *Account[T, S] // a table's client for names that it has not met before
	returned  bool           // it has been asked for again since idle accounts were last dropped
}

func (a *Account[T, S]) child(price float64) *Account[T, S] {
	return &Account[T, S]{parent: a, price: price, credit: a.credit, used: math.Inf(-1)}
}

// Table returns the account of a client's table.
func (a *Account[T, S]) Table() *Account[T, S] { return a.parent }

// Len counts its waiters.
func (a *Account[T, S]) Len() int { return a.waiters.Len() }

// Clients counts a table's clients that have waiters.
func (a *Account[T, S]) Clients() int { return len(a.busy) }

// Oldest returns the waiter of a table that came first, or nil.
func (a *Account[T, S]) Oldest() *Waiter[T, S] { return waiterAt[T, S](a.waiters.Front()) }

// Last returns the waiter of a client that would be served last, or nil.
func (a *Account[T, S]) Last() *Waiter[T, S] { return waiterAt[T, S](a.waiters.Back()) }

// Charge records that a client, and so its table, has had so much time.
func (a *Account[T, S]) Charge(cost time.Duration) {
	a.charge(cost)
	a.parent.charge(cost)
}

func (a *Account[T, S]) charge(cost time.Duration) {
	p := a.parent
	if a.Len() == 0 {
		a.catchUp()
	}
	a.used = min(a.used+cost.Seconds()*a.price, p.floor+mostDebt.Seconds()*max(a.price, 1))
	if a.Len() > 0 {
		a.unrank()
		a.rank()
	}
	// With nobody waiting, the time was taken from nobody.
	least := a
	if len(p.busy) > 0 {
		least = p.busy[0]
	}
	p.floor = max(p.floor, least.used)
}

// catchUp forgets the time that the account did not use. Of those that were all idle, the
// one of higher priority is then slightly ahead.
func (a *Account[T, S]) catchUp() { a.used = a.caughtUp() }

func (a *Account[T, S]) caughtUp() float64 {
	return max(a.used, a.parent.floor-a.credit*(1-a.price/32))
}

// wake is called before a waiter joins.
func (a *Account[T, S]) wake() {
	if a.Len() == 0 {
		a.catchUp()
		a.rank()
	}
}

func (a *Account[T, S]) leave(place *list.Element) {
	a.waiters.Remove(place)
	a.left++
	if a.Len() == 0 {
		a.unrank()
	}
}

// Rivals returns the accounts at its level that have waiters, which may include itself, until the Queue next changes.
func (a *Account[T, S]) Rivals() []*Account[T, S] { return a.parent.busy }

// Lead is how much time a rival may have before a new waiter of this account goes first. It is negative if the rival has had more.
func (a *Account[T, S]) Lead(rival *Account[T, S]) time.Duration {
	used := a.used
	if a.Len() == 0 {
		used = a.caughtUp()
	}
	return time.Duration((used - rival.used) / rival.price * float64(time.Second))
}

// Rank counts the accounts beside it that have waiters and have used no more, and so go first.
func (a *Account[T, S]) Rank() int {
	busy := a.parent.busy
	return sort.Search(len(busy), func(i int) bool { return busy[i].used > a.used })
}

func (a *Account[T, S]) rank() { a.parent.busy = slices.Insert(a.parent.busy, a.Rank(), a) }

func (a *Account[T, S]) unrank() {
	at := slices.Index(a.parent.busy, a)
	a.parent.busy = slices.Delete(a.parent.busy, at, at+1)
}
