package bulk

import (
	"cmp"
	"slices"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/store/log/history"
	"github.com/tidemark/tidemark/internal/store/log/lines"
	"github.com/tidemark/tidemark/internal/store/ops"
	"github.com/tidemark/tidemark/internal/store/write/premise"
	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
)

// undoer works out the ops of a revert, on one head.
type undoer struct {
	head  *placement.Snapshot
	run   *run
	from  uint64         // The run's first version.
	later *premise.Later // Read up to head.
	name  lines.Names
	// partial and otherRows are as in [client.Revert].
	partial, otherRows bool

	servers, segments, tables []unit
	switches                  []switchBack

	// early and late have, by table, the settings that each part of a large revert carries if it relabels
	// segments: before the revert's own settings are in, and afterwards.
	early, late map[string]undoOp

	declared   map[string]bool // Servers brought back.
	sizes      map[string]int  // The change in each table's.
	renumbered map[string]bool // Tables that get back segments with partitions.
	keptNew    map[string]bool // Tables that keep data which the run gave them.
	described  map[string]bool // Tables that get back a setting which describes their data.
	parted     error           // Why the revert needs force for a hybrid table, if it does.
	kept       int
	keptNames  []string
	returning  segmentsByTable // All whose data comes back.
	dropped    []history.Ref   // All whose names go.
	// settled has the names whose data the run changed, and that need no op. A writer who changes one blocks others.
	settled []history.Ref
	// keptData and undone are what the run did to the segments that the revert keeps, and to the others.
	keptData, undone trade
}

func (u *undoer) keep(name string) {
	u.kept++
	if len(u.keptNames) < maxKeptNames {
		u.keptNames = append(u.keptNames, name)
	}
}

// needsForce judges what no single change of the revert can show.
func (u *undoer) needsForce() error {
	for _, table := range sortedKeys(u.sizes) {
		size := u.head.Table(table).Len()
		if err := ops.CheckShrink(table, size, size+u.sizes[table]); err != nil {
			return err
		}
	}
	return cmp.Or(u.parted, u.checkRivals(u.head))
}

// undoServers leaves servers that the run declared, which do no harm. Of those
// that it retired it brings back external ones; others must register again.
func (u *undoer) undoServers() {
	for _, id := range sortedKeys(u.run.before.Servers) {
		old := u.run.before.Servers[id]
		if old == nil {
			continue
		}
		now, exists := u.head.ServerByName(old.Name)
		op, needed := u.serverOp(*old, now, exists)
		switch {
		case !needed:
		case u.later.Has(premise.Server(old.Name)), exists && now.ID != id, !exists && !old.External:
			u.keep("server " + old.Name)
		default:
			u.declared[old.Name] = true
			u.servers = append(u.servers, unit{undoWith(op)})
		}
	}
}

// serverOp sets back only the fields that the run changed. A server that has
// registered since may have brought other labels, which are not the run's doing.
func (u *undoer) serverOp(old, now placement.Server, exists bool) (op client.Op, needed bool) {
	left, edited := u.run.servers[old.ID]
	edited = edited && now.ID == old.ID // One that was declared again has nothing of the first.
	undo := func(field func(placement.Server) string) *string {
		if exists && (field(now) == field(old) || (edited && field(left) == field(old))) {
			return nil
		}
		needed = true
		return new(field(old))
	}
	op = client.Op{Op: client.OpServer, Server: old.Name}
	op.Zone = undo(func(s placement.Server) string { return s.Attrs["zone"] })
	op.Tier = undo(func(s placement.Server) string { return s.Attrs["tier"] })
	if state := undo(func(s placement.Server) string { return s.Declared.String() }); state != nil {
		op.State = client.State(*state)
	}
	// An op cannot take an address away, and a server that registers gives its own.
	if old.Address != "" && (!exists || now.External) {
		if address := undo(func(s placement.Server) string { return s.Address }); address != nil {
			op.Address = *address
		}
	}
	return op, needed
}

// undoing is what one segment needs in order to be as it was.
type undoing struct {
	ref    history.Ref
	op     undoOp
	growth int // Of its table.
	// blocked means that it is no longer as the run left it, or cannot be put back.
	blocked bool
	// moved means that it has the right data, and a writer has since chosen its servers.
	moved bool
}

func (u *undoer) undoSegments() {
	for _, together := range u.run.loneByVersion() {
		u.undoSwitches(together)
	}
	for _, group := range u.run.groups() {
		var todo []undoing
		broken := false
		for _, ref := range group {
			step, needed := u.undoSegment(ref, u.run.before.Segments[ref])
			// One that needs nothing can still block the others, if a writer has put it back.
			broken = broken || step.blocked
			if needed {
				todo = append(todo, step)
			} else if _, changed := u.run.filled[ref]; changed && !step.blocked {
				u.settled = append(u.settled, ref)
			}
		}
		var together unit
		for _, step := range todo {
			if step.blocked || step.moved || (broken && !u.partial) {
				u.keep(step.ref.Table + "/" + step.ref.Name)
				u.keptData.add(u.keptTrade(step.ref))
				u.keptNew[step.ref.Table] = u.keptNew[step.ref.Table] || u.run.filled[step.ref]
				continue
			}
			u.undone.add(u.run.tradeOf(step.ref))
			together = append(together, step.op)
			if old := u.run.before.Segments[step.ref]; old != nil && !step.op.moves {
				u.returning.addOne(step.ref.Table, old)
			} else if old == nil {
				u.dropped = append(u.dropped, step.ref)
			}
			u.sizes[step.ref.Table] += step.growth
			if step.op.renumbers {
				u.renumbered[step.ref.Table] = true
			}
		}
		if len(together) > 0 {
			u.segments = append(u.segments, together)
		}
	}
}

func (u *undoer) undoSegment(ref history.Ref, old *placement.Segment) (step undoing, needed bool) {
	now, exists := u.head.Table(ref.Table).Lookup(ref.Name)
	step = undoing{ref: ref, blocked: u.later.Has(premise.Segment(ref.Table, ref.Name))}
	if old == nil {
		step.op = undoWith(client.Op{Op: client.OpDrop, Segment: client.Segment{Table: ref.Table, Name: ref.Name}})
		step.growth = -1
		// If a writer has taken it away, its rows may live on in another, so it is named as kept.
		return step, exists || step.blocked
	}
	line := u.wanted(ref.Table, *old)
	want := ops.LineOf(ref.Table, old, line.Replicas, line.Offline)
	if exists && want.Holds(u.head, &now) {
		return step, false
	}
	if len(line.Replicas)+len(line.Offline) == 0 || len(line.Replicas) == 0 && len(old.Online)+len(old.Offline) > len(old.Disabled) {
		step.blocked = true // Every server that it could be read on is gone.
	}
	step.op = undoWith(client.Op{Op: client.OpPut, Segment: line})
	step.op.was = want.Was
	step.op.moves = exists && now.ID == old.ID
	step.op.renumbers = old.Partition != placement.NoPartition && (!step.op.moves || now.Partition != old.Partition)
	step.op.relabels = step.op.moves && step.op.renumbers
	step.moved = step.op.moves && u.later.Has(premise.Replicas(ref.Table, ref.Name, old.ID))
	// A table that the revert makes strict again has plain moves, which are all in before its settings are.
	if step.op.moves && plan.IsStrict(u.head.Table(ref.Table).Settings()) {
		step.op.strict = true
		if op, needed := widened(lines.Asked(ref.Table, now, u.name), line.Replicas); needed {
			step.op.widen = &undoOp{kind: op.Op, table: op.Table, encoded: encode(op), was: want.Was, uncounted: true}
		}
	}
	if !exists {
		step.growth = 1
		step.op.returns = true
	}
	return step, true
}

// wanted is the line that a writer had asked for, less servers that are gone.
func (u *undoer) wanted(table string, s placement.Segment) client.Segment {
	line := lines.Asked(table, s, u.name)
	gone := func(name string) bool {
		_, exists := u.head.ServerByName(name)
		return !exists && !u.declared[name]
	}
	line.Replicas = slices.DeleteFunc(line.Replicas, gone)
	line.Offline = slices.DeleteFunc(line.Offline, gone)
	return line
}
