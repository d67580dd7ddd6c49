package scatter

import (
	"time"

	"github.com/tidemark/tidemark/placement"
)

// The requests of a query form a forest, which is what counts each segment once.
// A reply is a sum that cannot be taken apart, so it is counted whole or not at
// all, and each request has only two ways to be covered:
//
//	asked A{1 2 3}            A replies, lacking 3        A fails, or is outrun
//	  hedged B{1} C{2 3}  →   A counts, B and C do not;   B and C count, A does not
//	                          its child is now D{3}
//
// The invariant: a request's own counted reply, its live children and its
// stranded ids partition its ids.
type call[R any] struct {
	server  placement.ServerID
	ids     []placement.SegmentID
	kind    Kind
	state   callState
	covered coverage
	part    uint8 // in Run.parts

	parent, child, sibling int // indexes into tree.calls, or none

	// spread is set once other replicas have been sought for the ids; stranded
	// holds those that found none.
	spread   bool
	stranded []placement.SegmentID

	erred     bool // its server tried it and failed
	broke     bool // it failed by its connection, and its server may be asked once more
	full      bool // its server had no room for it
	outlasted bool // hedging it has been found to be of no use
	trial     bool // it is the first to its server after a rest
	triesLink bool // it is the first to its server since a lag was last believed
	misleads  bool // its time is not learnt from; see choice.Cost.Misleads
	joined    bool // it is pieces that were cut in vain
	final     bool // its result has been handed to a stream's caller
	probe     bool // it is only to be timed, and is outside the forest

	sentAt   time.Time
	wait     time.Duration // for a worker, if its server has said that there is one
	expected float32       // nanoseconds with a worker
	took     time.Duration // with a worker, once it is answered
	result   R
	progress int64 // see Report
}

const none = -1

type callState uint8

const (
	held callState = iota // a piece that waits for room on a server
	queued
	sent
	replied
	lacking // replied without some segments, where a part of a reply cannot be used
	failed
	moved   // its children take its place
	dropped // its reply is no longer wanted
)

func (s callState) pending() bool { return s <= sent }

// coverage is how a call and its descendants stand. A root's changes only from open.
type coverage uint8

const (
	open  coverage = iota // a reply could still add something
	whole                 // every id has a reply
	short                 // some id has none, and nothing is left to try
)

type tree[R any] struct {
	calls []call[R]
	// open and short count the roots with that coverage.
	open, short int
}

func (t *tree[R]) reset() {
	clear(t.calls)
	t.calls, t.open, t.short = t.calls[:0], 0, 0
}

func (t *tree[R]) add(parent int, kind Kind, server placement.ServerID, ids []placement.SegmentID) int {
	i := len(t.calls)
	t.calls = append(t.calls, call[R]{server: server, ids: ids, kind: kind, state: queued, parent: parent, child: none, sibling: none})
	if parent == none {
		t.open++
		return i
	}
	t.calls[i].part = t.calls[parent].part
	t.calls[i].sibling, t.calls[parent].child = t.calls[parent].child, i
	return i
}

// dropChildren forgets the other way of covering call i, replies included.
func (t *tree[R]) dropChildren(i int) {
	c := &t.calls[i]
	for j := c.child; j != none; j = t.calls[j].sibling {
		t.calls[j].state = dropped
		t.dropChildren(j)
	}
	c.child, c.stranded, c.spread = none, nil, false
}

// settle brings the coverage from call i up to its root in line with the states.
// It calls outrun for a call that its hedges have beaten.
func (t *tree[R]) settle(i int, outrun func(*call[R])) {
	for ; i != none; i = t.calls[i].parent {
		c := &t.calls[i]
		below := whole
		if len(c.stranded) > 0 {
			below = short
		}
		for j := c.child; j != none; j = t.calls[j].sibling {
			switch t.calls[j].covered {
			case open:
				return
			case short:
				below = short
			}
		}
		if c.state.pending() {
			if !c.spread || below != whole {
				return
			}
			c.state = dropped
			outrun(c)
		}
		c.covered = below
		if c.parent == none && below == short {
			t.short++
		}
	}
	t.open--
}

// lineage appends the servers of call i and its ancestors: every one that has
// been asked for its ids on the way here, and was not just busy. Those that were
// full are left out if askFull is set, since they may be the only sound replicas. A request
// that broke may never have reached its server.
func (t *tree[R]) lineage(servers []placement.ServerID, i int, askFull bool) []placement.ServerID {
	for ; i != none; i = t.calls[i].parent {
		if c := &t.calls[i]; c.state != moved && !c.broke && (!askFull || !c.full) {
			servers = append(servers, c.server)
		}
	}
	return servers
}

// isFirstTry reports whether call i is the first to have been asked for its ids, though
// it may have been moved.
func (t *tree[R]) isFirstTry(i int) bool {
	return !t.hasAncestor(i, func(c *call[R]) bool { return c.state != moved })
}

func (t *tree[R]) hasAncestor(i int, matches func(*call[R]) bool) bool {
	for i = t.calls[i].parent; i != none; i = t.calls[i].parent {
		if matches(&t.calls[i]) {
			return true
		}
	}
	return false
}

// reopen asks a server for the ids that call i, or one that descends from it, found no replica for.
// It reports whether there were any. The first i must be open.
func (t *tree[R]) reopen(i int, server placement.ServerID) (asked bool) {
	for j := t.calls[i].child; j != none; j = t.calls[j].sibling {
		asked = t.reopen(j, server) || asked
	}
	if ids := t.calls[i].stranded; len(ids) > 0 {
		t.calls[i].stranded = nil
		t.add(i, Again, server, ids)
		asked = true
	}
	if asked {
		t.calls[i].covered = open
	}
	return asked
}

// raced returns the nearest ancestor of call i that is still awaited, or none, and the
// kind of the requests that were sent to race it.
func (t *tree[R]) raced(i int) (int, Kind) {
	for ; t.calls[i].parent != none; i = t.calls[i].parent {
		if parent := t.calls[i].parent; t.calls[parent].state == sent {
			return parent, t.calls[i].kind
		}
	}
	return none, First
}

// uncovered returns the ids that end at this call with no reply, and why.
func (c *call[R]) uncovered() ([]placement.SegmentID, Reason) {
	switch {
	case c.state == replied || c.state == lacking:
		return c.stranded, NotHeld
	case c.state == failed:
		return c.stranded, ServerFailed
	case c.state == dropped:
		return nil, ""
	case c.spread:
		return c.stranded, Timeout
	default:
		return c.ids, Timeout
	}
}
