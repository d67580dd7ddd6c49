package check

import (
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/test/sim/model"
)

// story has one row, which version 1 brought, with a copy on server a.
type story struct {
	*model.Model
	rows []*model.Row
	data *model.Data
	copy *model.Copy
}

func (s story) bring() *model.Write  { return s.Begin("bring", model.Intent{Brings: s.rows}) }
func (s story) delete() *model.Write { return s.Begin("delete", model.Intent{Deletes: s.rows}) }

// reads answers at versions 2, 3 and so on, with the row so many times.
func (s story) reads(times ...int) {
	for i, n := range times {
		s.Answered(model.Answer{Table: "t", Version: uint64(2 + i), Read: slices.Repeat(s.rows, n)})
	}
}

func (s story) readsNamed(named, version uint64, times int) {
	s.Answered(model.Answer{Table: "t", Named: named, Version: version, Read: slices.Repeat(s.rows, times)})
}

func (s story) lease(lasts time.Duration) {
	s.Leased(model.Lease{Version: 1, Until: time.Now().Add(lasts), Online: map[uint64][]model.Registration{7: {{Name: "a", ID: 1}}}})
}

// registers has routers see "a" under an id for a second.
func (s story) registers(id uint32) {
	s.Registered(1, []model.Registration{{Name: "a", ID: id}})
	time.Sleep(time.Second)
}

func TestEachViolationIsFoundAndItsLawfulTwinIsNot(t *testing.T) {
	refusal := errors.New("no")
	for _, c := range []struct {
		name string
		want Kind
		tell func(story)
	}{
		{"a row read once", "", func(s story) { s.reads(1, 1) }},
		{"a row read twice", ReadTwice, func(s story) { s.reads(1, 2) }},
		{"a row that never comes", Unread, func(s story) { s.reads(0) }},
		{"a row that goes", Unread, func(s story) { s.reads(1, 0) }},
		{"a row named as missing", "", func(s story) {
			s.Answered(model.Answer{Table: "t", Version: 2, Missing: []*model.Data{s.data}})
		}},
		{"a deletion", "", func(s story) { s.Committed(s.delete(), 3); s.reads(1, 0) }},
		{"a deletion that shows early", Unread, func(s story) { s.Committed(s.delete(), 3); s.reads(0, 0) }},
		{"a deletion that shows late", Unwritten, func(s story) { s.Committed(s.delete(), 3); s.reads(1, 1) }},
		{"a deletion that is undone", Unwritten, func(s story) { s.Committed(s.delete(), 3); s.reads(1, 0, 1) }},
		{"a refused deletion", Unread, func(s story) { s.Failed(s.delete(), refusal, true); s.reads(1, 0) }},
		{"open writes that show once", "", func(s story) { s.delete(); s.bring(); s.reads(1, 0, 1) }},
		{"an open write that shows twice", Unread, func(s story) { s.delete(); s.bring(); s.reads(1, 0, 1, 0) }},
		{"a repeat with the same version", "", func(s story) { w := s.delete(); s.Committed(w, 2); s.Committed(w, 2) }},
		{"a repeat with another version", CommittedTwice, func(s story) { w := s.delete(); s.Committed(w, 2); s.Committed(w, 3) }},
		{"a repeat that is refused", Denied, func(s story) { w := s.delete(); s.Committed(w, 2); s.Failed(w, refusal, true) }},
		{"a router that goes back", Behind, func(s story) { s.reads(1, 1); s.reads(1) }},
		{"a router that claims to be fresh", Behind, func(s story) { s.Answered(model.Answer{Fresh: time.Now()}) }},
		{"a stream's row past the progress", "", func(s story) {
			s.NewStreamRow("u", 0, time.Now().Add(time.Second))
			s.Answered(model.Answer{Table: "u", Version: 2, Progress: time.Now()})
		}},
		{"a stream's row within the progress", Unread, func(s story) {
			s.NewStreamRow("u", 0, time.Now())
			s.Answered(model.Answer{Table: "u", Version: 2, Progress: time.Now()})
		}},
		{"an unload of the last copy", LastCopy, func(s story) { s.Unload(s.copy) }},
		{"an unload beside another copy", "", func(s story) { s.Load("b", 7, s.data); s.Unload(s.copy) }},
		{"an unload of both copies at once", LastCopy, func(s story) { s.Unload(s.Load("b", 7, s.data)); s.Unload(s.copy) }},
		{"an unload after a deletion", "", func(s story) { s.Committed(s.delete(), 2); s.Unload(s.copy) }},
		{"an unload under a lease", LeasedCopy, func(s story) { s.Load("b", 7, s.data); s.lease(time.Second); s.Unload(s.copy) }},
		{"a lease after an unload", LeasedCopy, func(s story) { s.Load("b", 7, s.data); s.Unload(s.copy); s.lease(time.Second) }},
		{"an unload after a lease", "", func(s story) { s.Load("b", 7, s.data); s.lease(0); s.Unload(s.copy) }},
		{"an unload by a retired server that has returned", "", func(s story) {
			s.Load("b", 7, s.data)
			s.lease(time.Minute)
			s.registers(1)
			s.registers(2)
			s.Unload(s.copy)
		}},
		{"an unload by a server that is retired later", LeasedCopy, func(s story) {
			s.Load("b", 7, s.data)
			s.lease(time.Minute)
			s.Unload(s.copy)
			s.registers(1)
			s.registers(2)
		}},
		{"an earlier version that was named", "", func(s story) { s.reads(1, 1); s.readsNamed(2, 2, 1) }},
		{"another version than was named", Unfixed, func(s story) { s.readsNamed(2, 3, 1) }},
		{"a named version with a later deletion", Unread, func(s story) { s.Committed(s.delete(), 3); s.reads(1, 0); s.readsNamed(2, 2, 0) }},
		{"a retirement with the last copy", LastCopy, func(s story) { s.Dismiss("a retirement", "a", time.Now()) }},
		{"an unload beside a stopped server", LastServedCopy, func(s story) {
			s.Serve(s.Load("b", 7, s.data), false)
			time.Sleep(time.Minute)
			s.Unload(s.copy)
		}},
	} {
		t.Run(c.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := story{Model: model.New()}
				s.rows = []*model.Row{s.NewRow("t", 0)}
				s.data = s.Seal("t", "s", s.rows)
				s.copy = s.Load("a", 7, s.data)
				s.Committed(s.bring(), 1)
				time.Sleep(time.Second)
				s.Listed(1, map[uint64][]string{7: {"a"}})
				c.tell(s)
				if got := All(s.Record()); len(got) > 1 || append(got, Violation{})[0].Kind != c.want {
					t.Errorf("got %v, want %q", got, c.want)
				}
			})
		})
	}
}
