package router

import (
	"bytes"
	"encoding/binary"
	"runtime"
	"slices"
	"strconv"

	"github.com/go-faster/jx"

	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
)

// namesAtOnce is how much of one server's list is written before others get a turn.
const namesAtOnce = 4096

// writeRoute writes a route's plan and addresses.
func (j *job) writeRoute(w *jx.Writer) {
	p, snapshot := j.scatter.Scratch, j.scatter.Snapshot()
	prefetchServers(p, snapshot)
	if !j.writeHalves(w) {
		j.writeAssignments(w, p)
		j.writeNeeds(w, j.body.Table, p)
	}
	w.RawStr(`,"addresses":{`)
	for a, assignment := range p.Assignments {
		// A server may be asked by both halves of a hybrid table.
		if len(p.Halves) > 0 && slices.ContainsFunc(p.Assignments[:a], func(earlier plan.Assignment) bool { return earlier.Server == assignment.Server }) {
			continue
		}
		server, _ := snapshot.Server(assignment.Server)
		comma(w, a)
		w.FieldStart(server.Name)
		w.Str(server.Address)
	}
	w.ObjEnd()
}

func (j *job) writeAssignments(w *jx.Writer, p *plan.Plan) {
	snapshot := j.scatter.Snapshot()
	w.RawStr(`,"plan":{`)
	for a, assignment := range p.Assignments {
		server, _ := snapshot.Server(assignment.Server)
		comma(w, a)
		w.FieldStart(server.Name)
		w.ArrStart()
		for from := 0; from < len(assignment.IDs); from += namesAtOnce {
			to := min(from+namesAtOnce, len(assignment.IDs))
			comma(w, from)
			if j.body.ByID {
				writeIDs(w, assignment.IDs[from:to])
			} else {
				writeNames(w, p, a, from, to)
			}
			j.scatter.Yield()
			if !j.spill() {
				return
			}
		}
		w.ArrEnd()
	}
	w.ObjEnd()
}

// writeNeeds writes what each server must hold besides its assignment, if the route asks for that.
func (j *job) writeNeeds(w *jx.Writer, table string, p *plan.Plan) {
	if !j.body.Needs || !p.Strict {
		return
	}
	snapshot := j.scatter.Snapshot()
	needs := p.Needs(snapshot.Table(table))
	var names map[placement.SegmentID]string
	if !j.body.ByID {
		names = needs.Names(snapshot.Table(table))
	}
	w.RawStr(`,"needs":{`)
	for a, assignment := range p.Assignments {
		server, _ := snapshot.Server(assignment.Server)
		comma(w, a)
		w.FieldStart(server.Name)
		w.ArrStart()
		if ids := needs.Of(assignment.IDs); j.body.ByID {
			writeIDs(w, ids)
		} else {
			for i, id := range ids {
				comma(w, i)
				w.Str(names[id])
			}
		}
		w.ArrEnd()
		j.scatter.Yield()
		if !j.spill() {
			return
		}
	}
	w.ObjEnd()
}

// prefetchServers has the cache misses for the servers' names and addresses overlap.
func prefetchServers(p *plan.Plan, snapshot *placement.Snapshot) {
	var sum byte
	for _, assignment := range p.Assignments {
		if server, _ := snapshot.Server(assignment.Server); server.Address != "" {
			sum += server.Name[0] + server.Address[0]
		}
	}
	runtime.KeepAlive(sum)
}

// writeIDs writes strings, since an id can pass 2^53.
func writeIDs(w *jx.Writer, ids []placement.SegmentID) {
	for i, id := range ids {
		comma(w, i)
		w.Buf = append(strconv.AppendUint(append(w.Buf, '"'), id, 10), '"')
	}
}

// writeNames writes some of an assignment's names as they are, and again only if one
// turns out to need escaping.
func writeNames(w *jx.Writer, p *plan.Plan, a, from, to int) {
	start, names := len(w.Buf), to-from
	w.Buf = append(p.AppendSomeNames(append(w.Buf, '"'), a, from, to, `","`), '"')
	if plain(w.Buf[start:], 2*names) {
		return
	}
	w.Buf = w.Buf[:start]
	var name []byte
	for i := range names {
		comma(w, i)
		name = p.AppendName(name[:0], a, from+i)
		w.ByteStr(name)
	}
}

// plain reports whether s has just so many quotes, and nothing else that a JSON string must escape.
func plain(s []byte, quotes int) bool {
	const spaces, highs = 0x2020202020202020, 0x8080808080808080
	if bytes.Count(s, []byte{'"'}) != quotes || bytes.IndexByte(s, '\\') >= 0 {
		return false
	}
	var below uint64 // A byte's top bit is set if it, or one before it, is below a space.
	for ; len(s) >= 32; s = s[32:] {
		a, b, c, d := le.Uint64(s), le.Uint64(s[8:]), le.Uint64(s[16:]), le.Uint64(s[24:])
		below |= (a-spaces)&^a | (b-spaces)&^b | (c-spaces)&^c | (d-spaces)&^d
	}
	for _, b := range s {
		below |= uint64((b - ' ') &^ b)
	}
	return below&highs == 0
}

var le = binary.LittleEndian
