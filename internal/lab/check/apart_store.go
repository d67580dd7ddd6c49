package check

import (
	"hash/maphash"
	"slices"
	"sync"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/check/model"
	"github.com/tidemark/tidemark/internal/lab/check/recording"
	"github.com/tidemark/tidemark/internal/lab/stub/receipt"
)

// TableSum stands for a table's placement at a version. Sums compare only within one process.
type TableSum struct {
	Version uint64
	sum     uint64
}

var sumSeed = maphash.MakeSeed()

// Add counts one line, in any order.
func (t *TableSum) Add(s client.Segment) { t.add(s.Name, model.ContentOf(s), s.Replicas, s.Offline) }

func (t *TableSum) add(name string, content model.Content, online, offline []string) {
	line := struct {
		name    string
		content model.Content
		servers [2]uint64
	}{name: name, content: content}
	for i, servers := range [][]string{online, offline} {
		for _, server := range servers {
			line.servers[i] += maphash.String(sumSeed, server)
		}
	}
	t.sum += maphash.Comparable(sumSeed, line)
}

// Store checks that the log has each acknowledged write, and that it leads to final, which is the store's
// placement afterwards, by table. The writes may add, put, drop and replace segments, and set their replicas.
func (a Apart) Store(writes []recording.Write, final map[string]TableSum) (Found, error) {
	var mu sync.Mutex
	want := map[string]TableSum{}
	c, log, err := a.open(map[receipt.Name]bool{}, func(segments []client.Segment) {
		var sum TableSum
		for _, s := range segments {
			sum.Add(s)
		}
		mu.Lock()
		defer mu.Unlock()
		want[segments[0].Table] = sum
	})
	if err != nil {
		return Found{}, err
	}
	for table, s := range c.model.Segments() {
		sum := want[table]
		if state := s.At(final[table].Version); state != nil {
			sum.add(s.Name, state.Content, serverNames(state.Replicas), serverNames(state.Offline))
		}
		want[table] = sum
	}
	for table, sum := range want {
		if got := final[table]; got.sum != sum.sum || got.Version < a.Base || got.Version > c.model.Head {
			c.flag(Durable, "table %s at version %d is not what the log leads to", table, got.Version)
		}
	}

	logged := map[string]uint64{}
	for _, line := range log {
		c.noteDonors(line)
		if line.ID != "" && len(line.Put)+len(line.Remove) > 0 {
			if logged[line.ID] != 0 {
				c.flag(Durable, "change %s is in the log twice", line.ID)
			}
			logged[line.ID] = line.Version
		}
	}
	var marks []mark
	for _, w := range writes {
		marks = append(marks, mark{w.Done, w.Version})
	}
	acks := newTimeline(marks)
	for _, w := range writes {
		switch {
		case w.Rejected && logged[w.ID] != 0:
			c.flag(Durable, "change %s was refused, yet is version %d", w.ID, logged[w.ID])
		case w.Version == 0:
		case w.Version <= a.Base || w.Version > c.model.Head || log[w.Version-a.Base-1].ID != w.ID:
			c.flag(Durable, "change %s was acknowledged as version %d, and the log does not have it there", w.ID, w.Version)
		case w.Version <= acks.before(w.Sent).version:
			c.flag(Durable, "change %s got version %d after a later one was acknowledged", w.ID, w.Version)
		case slices.ContainsFunc(w.Ops, func(op client.Op) bool { return !c.took(op, w.Version, acks.before(w.Sent).version) }):
			c.flag(Durable, "version %d does not do what change %s says", w.Version, w.ID)
		}
	}
	return c.found(), nil
}

// took reports whether the version shows the effect of an op that was sent after version since.
func (c *checker) took(op client.Op, version, since uint64) bool {
	at := func(name string) *model.State { return c.model.Segment(op.Table, name).At(version) }
	gone, there := op.Drop, op.Add
	switch op.Op {
	case client.OpDrop:
		gone = []string{op.Name}
	case client.OpReplace:
	default:
		there = []client.Segment{op.Segment}
	}
	for _, s := range there {
		state := at(s.Name)
		if state == nil || op.Op != client.OpReplicas && state.Content != model.ContentOf(s) {
			return false
		}
		ref, want := client.SegmentRef{Table: op.Table, Name: s.Name}, listingOf(s)
		want.Content = state.Content
		if got := c.stateAt(ref, version); !sameListing(want, got) && !c.inherited(ref, want, got, since, version) {
			return false
		}
	}
	return !slices.ContainsFunc(gone, func(name string) bool { return at(name) != nil })
}

func serverNames(servers []*model.Server) (names []string) {
	for _, s := range servers {
		names = append(names, s.Name)
	}
	slices.Sort(names)
	return names
}
