package cover

import (
	"math"
	"slices"

	"github.com/tidemark/tidemark/placement"
)

// A candidate waits in the list of its grade. Links count from 1.
type candidate struct {
	server     int32
	set, worth uint32
	weight     float32
}

// fewNeeds is up to where it is as good to open every server and drop the least
// worthy first, which is less work than opening the worthiest one by one.
const fewNeeds = 32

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

// openByWorth opens the server that meets the most new needs for its cost, over
// and over. Worth only falls, so it is counted again only in a round where the
// last count is near the best. The loops that see most servers take no branch.
func (c *Search) openByWorth() {
	queued, met := c.queued, set(c.met[:c.words])
	c.due = slices.Grow(c.due[:0], len(queued))[:len(queued)]
	best, forced, few := uint32(0), len(c.opened), c.needs <= fewNeeds
	for i := range queued {
		best = max(best, queued[i].recount(met, c.sets))
	}
	for best > 0 {
		bar, n, due := max(best, near+1)-near, 0, c.due
		best = 0
		for i := range queued {
			worth := queued[i].worth
			below := uint32(int32(worth-bar) >> 31)
			due[n], n, best = int32(i), n+1+int(int32(below)), max(best, worth&below)
		}
		if due = due[:n]; few {
			for _, i := range due {
				c.opened, queued[i].worth = append(c.opened, queued[i].server), 0
			}
			continue
		}
		n = 0
		for _, i := range due {
			worth := queued[i].recount(met, c.sets)
			below := uint32(int32(worth-bar) >> 31)
			due[n], n, best = i, n+1+int(int32(below)), max(best, worth&below)
		}
		for k, i := range due[:n] {
			if q := &queued[i]; k == 0 || q.recount(met, c.sets) >= bar {
				c.open(q.server)
				q.worth = 0
			} else {
				best = max(best, q.worth)
			}
		}
	}
	if few {
		slices.Reverse(c.opened[forced:])
	}
}

const near = 1 << 20

func (q *candidate) recount(met set, sets []uint64) uint32 {
	q.worth = math.Float32bits(float32(met.countLacking(sets[q.set:])) * q.weight)
	return q.worth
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
