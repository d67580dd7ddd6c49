package cover

import (
	"math"
	"slices"

	"github.com/tidemark/tidemark/placement"
)

// A candidate waits in the list of its grade. Links count from 1.
type candidate struct{ server, logCost, next int32 }

// fewNeeds is up to where it is as good to open every server and drop the least
// worthy first, which is less work than opening the worthiest one by one.
const fewNeeds = 20

// openForced opens each server that alone can meet some need.
func (c *Search) openForced() {
	var shared room
	var lone uint64
	sets := c.sets[:(c.listed+1)*c.words]
	for word := range c.words {
		var once, twice uint64
		for at := uint(word); at < uint(len(sets)); at += uint(c.words) {
			once, twice = once|sets[at], twice|once&sets[at]
		}
		shared[word], lone = twice, lone|once&^twice
	}
	for i := int32(0); lone != 0 && int(i) < c.listed; i++ {
		if c.holds(i).countBeyond(shared[:]) > 0 {
			c.open(i)
		}
	}
}

func (c *Search) open(server int32) {
	c.opened = append(c.opened, server)
	set(c.met[:c.words]).add(c.holds(server))
}

// logOf is about the logarithm of x, at 2^23 for a doubling.
func logOf(x float32) int32 { return int32(math.Float32bits(x)) }

// openByWorth opens the server that meets the most new needs for its cost, over
// and over. Worth only falls, so it is counted again only when a server's turn
// comes. Grades, eight to a halving, stand in for a heap.
func (c *Search) openByWorth(cheapest int32) {
	const grades, gradeShift = 128, 20
	var heads [grades]int32
	queued, top, best, worst := c.queued, int(logOf(float32(c.needs))), grades, 0
	// file queues a candidate at a grade below the given one, or else opens it.
	file := func(at int32, turn int) {
		q := &queued[at]
		gain := c.holds(q.server).countBeyond(c.met[:])
		if gain == 0 {
			return
		}
		grade := min(grades-1, (top-int(logOf(float32(gain)))+int(q.logCost-cheapest))>>gradeShift)
		if grade <= turn {
			c.open(q.server)
			return
		}
		q.next, heads[grade], best, worst = heads[grade], at+1, min(best, grade), max(worst, grade)
	}
	for at := range queued {
		file(int32(at), -1)
	}
	if c.needs <= fewNeeds {
		for grade := worst; grade >= best; grade-- {
			for link := heads[grade]; link != 0; link = queued[link-1].next {
				c.opened = append(c.opened, queued[link-1].server)
			}
		}
		return
	}
	for turn := best; turn <= worst; turn++ {
		for link := heads[turn]; link != 0; {
			at := link - 1
			link = queued[at].next
			file(at, turn)
		}
	}
}

// dropNeedless goes through the opened servers in order, and returns those that
// meet a need which no other still does.
func (c *Search) dropNeedless() []placement.ServerID {
	words, opened := c.words, c.opened
	c.later = slices.Grow(c.later[:0], len(opened)*words)[:len(opened)*words]
	for word := range words {
		sets, later, rest := c.sets[words+word:], c.later[min(word, len(c.later)):], uint64(0)
		for i := len(opened) - 1; i >= 0; i-- {
			later[i*words] = rest
			rest |= sets[int(opened[i])*words]
		}
	}
	var storage room
	kept, picked, n := storage[:words], slices.Grow(c.picked[:0], len(opened))[:len(opened)], 0
	for i, server := range opened {
		holds, later, alone := c.holds(server)[:len(kept)], c.later[i*words:][:len(kept)], uint64(0)
		for word := range kept {
			alone |= holds[word] &^ (kept[word] | later[word])
		}
		keep := uint64(int64(alone|-alone) >> 63) // all ones or none: a branch would be a coin toss
		for word := range kept {
			kept[word] |= holds[word] & keep
		}
		picked[n], n = c.servers[server], n+int(keep&1)
	}
	c.picked = picked
	return picked[:n]
}
