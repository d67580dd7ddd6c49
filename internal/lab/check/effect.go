package check

import (
	"fmt"
	"maps"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/check/model"
	"github.com/tidemark/tidemark/internal/lab/check/recording"
)

// listing is a segment as ops see it. A nil listing is no segment.
type listing struct {
	model.Content
	online map[string]bool // For every server listed.
	picked bool            // An op has left its servers to the store.
}

func (c *checker) stateAt(ref client.SegmentRef, version uint64) *listing {
	state := c.model.Segment(ref.Table, ref.Name).At(version)
	if state == nil {
		return nil
	}
	l := &listing{Content: state.Content, online: map[string]bool{}}
	for _, s := range state.Replicas {
		l.online[s.Name] = true
	}
	for _, s := range state.Offline {
		l.online[s.Name] = false
	}
	return l
}

func listingOf(s client.Segment) *listing {
	l := &listing{Content: model.ContentOf(s), online: map[string]bool{}}
	for _, server := range s.Replicas {
		l.online[server] = true
	}
	for _, server := range s.Offline {
		l.online[server] = false
	}
	return l
}

func (l *listing) String() string {
	if l == nil {
		return "absent"
	}
	return fmt.Sprintf("%.200v on %v", l.Content, l.online)
}

// sameData ignores where the replicas are.
func sameData(a, b *listing) bool { return a == b || a != nil && b != nil && a.Content == b.Content }

// sameListing ignores which replicas are online, since reports decide that.
func sameListing(a, b *listing) bool {
	if a != nil && a.picked {
		return sameData(a, b) && len(b.online) > 0
	}
	return sameData(a, b) && (a == nil || maps.EqualFunc(a.online, b.online, func(bool, bool) bool { return true }))
}

// effect is what a change's ops should make of the version before it.
type effect struct {
	*checker
	before   uint64
	segments map[client.SegmentRef]*listing
	servers  map[string]client.State
	settings map[setting]string
}

// setting names one setting of one table.
type setting struct{ table, name string }

func (e *effect) setSettings(table string, values map[string]string) {
	for name, value := range values {
		e.settings[setting{table, name}] = value
	}
}

// checkEffect runs the ops on the version before line, and compares.
func (c *checker) checkEffect(w *recording.Write, line client.LogLine) {
	e := effect{c, line.Version - 1, map[client.SegmentRef]*listing{}, map[string]client.State{}, map[setting]string{}}
	complain := func(format string, args ...any) {
		c.flag(Durable, "change %s at version %d: %s", w.ID, line.Version, fmt.Sprintf(format, args...))
	}
	for i, op := range w.Ops {
		known, valid := e.run(op)
		if !known {
			return // An op from a later build.
		} else if !valid {
			complain("op %d (%s %s) was not valid there", i, op.Op, op.Name)
			return
		}
	}
	// Whatever else the line mentions must be as it was.
	for _, ref := range line.Remove {
		e.get(ref)
	}
	for _, s := range line.Put {
		e.get(client.SegmentRef{Table: s.Table, Name: s.Name})
	}
	for ref, want := range e.segments {
		got := c.stateAt(ref, line.Version)
		if !sameListing(want, got) && !c.inherited(ref, want, got, c.acks.before(w.Sent).version, line.Version) {
			complain("%s should be %+v, and the log has %+v", ref.Name, want, got)
		} else if want != nil {
			for server, online := range want.online {
				if !online && got.online[server] && tookOffline(w, ref, server) {
					complain("%s is still online on %s", ref.Name, server)
				}
			}
		}
	}
	for s, want := range e.settings {
		// The history has no settings from before it began, so only a line that has some can be judged.
		if got, logged := line.Settings[s.table]; logged && got[s.name] != want {
			complain("%s of %s is %q, not %q", s.name, s.table, got[s.name], want)
		}
	}
	for name, want := range e.servers {
		server := c.model.Server(name)
		// A server that is not running stays down whatever is said of it.
		if server == nil || server.At(line.Version).State != want && !c.mayBeDead(server, line.Version) {
			complain("%s is not %s", name, want)
		}
	}
}

func (c *checker) mayBeDead(server *model.Server, version uint64) bool {
	when := c.committed(version)
	return server.At(version).State == client.Down && c.schedule.nodes[server.Name].troubled.meets(when.from, when.to)
}

func tookOffline(w *recording.Write, ref client.SegmentRef, server string) bool {
	for _, op := range w.Ops {
		if op.Op == client.OpReplica && op.State == client.Offline && op.Name == ref.Name && op.Table == ref.Table && op.Server == server {
			return true
		}
	}
	return false
}

func (e *effect) get(ref client.SegmentRef) *listing {
	l, ok := e.segments[ref]
	if !ok {
		l = e.stateAt(ref, e.before)
		e.segments[ref] = l
	}
	return l
}

// put reports whether the name was free.
func (e *effect) put(table string, s client.Segment) bool {
	ref := client.SegmentRef{Table: table, Name: s.Name}
	free := e.get(ref) == nil
	e.askOffline(table, s.Name, s.Offline...)
	e.segments[ref] = listingOf(s)
	e.segments[ref].picked = len(s.Replicas)+len(s.Offline) == 0
	return free
}

// drop reports whether there was such a segment.
func (e *effect) drop(table, name string) bool {
	ref := client.SegmentRef{Table: table, Name: name}
	was := e.get(ref)
	e.segments[ref] = nil
	return was != nil
}

func (e *effect) run(op client.Op) (known, valid bool) {
	switch op.Op {
	case client.OpAdd, client.OpPut:
		valid = e.put(op.Table, op.Segment) || op.Op == client.OpPut
	case client.OpDrop:
		valid = e.drop(op.Table, op.Name)
	case client.OpReplace:
		valid = true
		for _, name := range op.Drop {
			valid = e.drop(op.Table, name) && valid
		}
		for _, s := range op.Add {
			valid = e.put(op.Table, s) && valid
		}
	case client.OpMove:
		if l := e.get(client.SegmentRef{Table: op.Table, Name: op.Name}); l != nil {
			_, valid = l.online[op.From]
			delete(l.online, op.From)
			l.online[op.To] = true
		}
	case client.OpReplicas:
		if l := e.get(client.SegmentRef{Table: op.Table, Name: op.Name}); l != nil {
			valid = true
			clear(l.online)
			for _, server := range op.Replicas {
				l.online[server] = true
			}
		}
	case client.OpReplica:
		if l := e.get(client.SegmentRef{Table: op.Table, Name: op.Name}); l != nil {
			valid, l.online[op.Server] = true, op.State == client.Online
		}
		if op.State == client.Offline {
			e.askOffline(op.Table, op.Name, op.Server)
		}
	case client.OpServer:
		valid = true
		if op.State != "" {
			e.servers[op.Server] = op.State
		}
	case client.OpTable:
		valid = true
		e.setSettings(op.Table, op.Settings)
	default:
		return false, false
	}
	return true, valid
}
