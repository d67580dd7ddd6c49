package bulk

import (
	"math"
	"slices"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/testkit"
)

func switchOff(name, server string) client.Op {
	return client.Op{Op: client.OpReplica, Segment: client.Segment{Table: "t", Name: name}, Server: server, State: client.Offline}
}

// onTwo has a segment on servers x and y.
func onTwo(t *testing.T) *rowModel {
	m := newRowModel(t.TempDir())
	op := putOn("x", "t", "a", "1")
	op.Replicas = []string{"x", "y"}
	m.apply(op)
	return m
}

func (m *rowModel) expectOnline(t *testing.T, want ...string) {
	t.Helper()
	if got := m.listing()[0].Replicas; !slices.Equal(got, want) {
		t.Errorf("it is online on %q, want %q", got, want)
	}
}

func TestARevertLeavesNoSegmentOnlyItsSwitchedOffReplica(t *testing.T) {
	m := onTwo(t)
	m.apply(switchOff("a", "y"))
	m.apply(client.Op{Op: client.OpMove, Segment: client.Segment{Table: "t", Name: "a"}, From: "x", To: "z"})
	moved := m.History.Extent().Head
	m.apply(client.Op{Op: client.OpRetireServer, Server: "x"})
	if done := testkit.Must(m.Revert(t.Context(), client.Revert{From: moved, To: moved})); done.Kept != 1 {
		t.Errorf("the revert gave %+v", done)
	}
	m.expectOnline(t, "z")
}

func TestNewURIsUndoNoChoiceOfServersOnceTheBaseHasLeftTheLog(t *testing.T) {
	m := onTwo(t)
	options := client.ImportOptions{Base: m.History.Extent().Head}
	m.apply(switchOff("a", "y"))
	m.History.Trim(0, math.MaxInt64)
	testkit.Check(m.run(t, `{"table":"t","segment":"a","content":"1","uri":"new","replicas":["x","y"]}`, options))
	m.expectOnline(t, "x")
	if got := m.listing()[0].URI; got != "new" {
		t.Errorf("its uri is %q", got)
	}
}

func TestARevertNamesAServerThatWasDeclaredAgainAsKept(t *testing.T) {
	m := newRowModel(t.TempDir())
	state := func(s client.State) client.Op { return client.Op{Op: client.OpServer, Server: "x", State: s} }
	first := m.History.Extent().Head + 1
	for _, op := range []client.Op{state(client.Down), state(client.Up), {Op: client.OpRetireServer, Server: "x"}, state(client.Down)} {
		m.apply(op)
	}
	if done := testkit.Must(m.Revert(t.Context(), client.Revert{From: first, To: first + 3})); !slices.Equal(done.KeptNames, []string{"server x"}) {
		t.Errorf("the revert gave %+v", done)
	}
}
