package operator

import (
	"slices"
	"sync"
	"time"

	"github.com/tidemark/tidemark/client"
)

// A story stops at a step that fails, if later ones build on it. Each uses new
// names, so a request that was given up and commits late harms no other story.

// entrust puts a segment's only copy on a real server, and then tries to leave
// it to an external one. The segment stays for good, since a copy that is
// wrongly given up goes only after the grace period.
func (w *worker) entrust() error {
	external, holder := w.external(), w.Servers[0] // Always the same, so that the others can be drained.
	state := []client.State{client.Up, client.Down}[w.r.IntN(2)]
	s := w.segment(w.table("entrusted"), 10*w.count.Load(), holder)
	if w.change(client.Op{Op: client.OpServer, Server: external, State: state}, put(s)) == 0 {
		return nil
	}
	switch w.r.IntN(5) {
	case 0:
		s.Replicas, s.Offline = nil, []string{external}
		w.change(put(s))
	case 1:
		w.change(move(s, holder, external))
	case 2:
		w.change(w.relist(s, external))
	case 3: // In two steps.
		w.change(w.relist(s, holder, external))
		s.Replicas = []string{external}
		w.change(put(s))
	case 4: // The real copy is a second one, and that is reverted.
		s = w.segment(s.Table, *s.Start, external)
		if w.change(put(s)) == 0 {
			return nil
		}
		if copied := w.change(w.relist(s, external, holder)); copied != 0 {
			w.undo(copied)
		}
	}
	w.askFor(s)
	return nil
}

// revert replaces two segments and changes a setting or a server, and takes that
// back while another writer, or a returning replica, may be touching the same things.
func (w *worker) revert() error {
	table := w.table("reverted")
	a, b, merged := w.segment(table, 0, w.some(2)...), w.segment(table, 10, w.some(2)...), w.segment(table, 0, w.some(3)...)
	declare := func(state client.State) client.Op {
		return client.Op{Op: client.OpServer, Server: w.idle(), State: state}
	}
	if w.change(put(a), put(b), set(table, "x_owner", w.fresh("first")), declare(client.Up)) == 0 {
		return nil
	}
	defer w.clear(a, b, merged)
	if !w.basic() && w.r.IntN(3) == 0 { // Other data under the same name, with as many rows.
		merged.Name, merged.Rows, merged.Content = a.Name, a.Rows, w.fresh("content-")
	}
	output := merged
	output.Table = ""
	mistake := client.Op{Op: client.OpReplace, Segment: client.Segment{Table: table}, Drop: []string{a.Name, b.Name}, Add: []client.Segment{output}}
	later := move(merged, merged.Replicas[0], w.other(merged))
	ops := []client.Op{mistake}
	switch w.r.IntN(3) {
	case 0:
		ops = append(ops, set(table, "x_owner", w.fresh("mistaken")))
		later = set(table, "x_owner", w.fresh("later"))
	case 1:
		ops = append(ops, declare(client.Draining))
		later = declare(client.Down)
	}
	version := w.change(ops...)
	if version == 0 {
		return nil
	}
	w.linger(time.Second)
	var racing sync.WaitGroup
	switch w.r.IntN(4) {
	case 0:
		w.change(later)
	case 1, 2:
		racing.Go(func() { w.change(later) })
		w.linger(2 * time.Millisecond)
	}
	w.undo(version)
	racing.Wait()
	w.ask(client.Query{Table: table})
	return nil
}

// clear drops those of the segments that are there.
func (w *worker) clear(segments ...client.Segment) {
	for _, s := range segments {
		w.change(drop(s))
	}
}

func (w *worker) drain() error {
	w.drainAWhile(w.some(1)[0], func() { w.linger(time.Second) })
	w.linger(2 * time.Second)
	return nil
}

// reimport imports a table, then later forms of its file, and reverts some of those.
func (w *worker) reimport() error {
	table := w.table(w.fresh("imported"))
	var lines []client.Segment
	for round := 0; round < 12 && !w.timeIsUp(); round++ {
		// The history has the last slice, so this round edits a copy.
		lines = slices.DeleteFunc(slices.Clone(lines), func(client.Segment) bool { return w.r.IntN(8) == 0 })
		for i := range lines {
			switch w.r.IntN(8) {
			case 0:
				lines[i].Replicas = w.some(2)
			case 1:
				lines[i].Rows++
			case 2:
				if !w.basic() {
					lines[i].Content = w.fresh("content-")
				}
			}
		}
		for len(lines) < 20 {
			lines = append(lines, w.segment(table, 10*w.r.Int64N(20), w.some(2+w.r.IntN(2))...))
		}
		version := w.importWithin(lines, requestTimeout)
		if version == 0 || w.r.IntN(4) == 0 && w.undo(version) == 0 {
			break
		}
		w.ask(client.Query{Table: table})
		w.linger(time.Second)
	}
	w.change(client.Op{Op: client.OpDropTable, Segment: client.Segment{Table: table}})
	return nil
}

// upsert gives a partition an old segment on two servers and a new one on only
// one of those, so that under strict_groups only that one may answer for either.
func (w *worker) upsert() error {
	table, servers := w.table("upserts"), w.some(3)
	whole := servers[0]
	old, recent := w.segment(table, 0, whole, servers[1]), w.segment(table, 10, whole, servers[2])
	old.Partition = new(int32(w.count.Add(1)))
	recent.Partition = old.Partition
	policy := []string{"strict_groups", "strict_groups", "strict_groups", "balanced", "fewest_servers"}[w.r.IntN(5)]
	if w.change(put(old), put(recent), set(table, "policy", policy)) == 0 {
		return nil
	}
	defer w.clear(old, recent)
	look := func() {
		w.linger(300 * time.Millisecond)
		w.askFor(old)
		w.ask(client.Query{Table: table, Partitions: []int32{*old.Partition}})
	}
	look()
	switch w.r.IntN(4) {
	case 0:
		w.drainAWhile(whole, look)
	case 1: // No server is left with the whole partition.
		w.change(move(recent, whole, w.other(client.Segment{Replicas: servers})))
	case 2: // A second one gets it.
		w.change(w.relist(recent, servers...))
		w.drainAWhile(whole, look)
	}
	look()
	return nil
}
