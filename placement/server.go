package placement

import (
	"fmt"
	"maps"
	"slices"
)

// ServerID is a server's number. Ids are dense and never reused.
type ServerID uint32

// State says whether a server takes queries.
type State uint8

// A server's states.
const (
	// Up takes queries.
	Up State = iota
	// Draining is the second choice. It takes retries, hedges, and first
	// requests for segments whose other servers are down, failing or slow.
	Draining
	// Down takes none.
	Down
)

var stateNames = [...]string{Up: "up", Draining: "draining", Down: "down"}

// String returns "up", "draining" or "down".
func (s State) String() string {
	if s > Down {
		return fmt.Sprintf("State(%d)", uint8(s))
	}
	return stateNames[s]
}

// ParseState is the inverse of [State.String].
func ParseState(name string) (State, error) {
	for s := Up; s <= Down; s++ {
		if stateNames[s] == name {
			return s, nil
		}
	}
	return Down, fmt.Errorf("state %q is not up, draining or down", name)
}

// Attrs are a server's labels or a table's settings. They are carried and
// digested whether or not this build knows a key, so builds that know
// different keys agree on every digest. Attrs read from a snapshot are shared
// and must not be modified.
type Attrs map[string]string

// Server is a data server. It is held once in a snapshot, so losing a server
// is one small change however many segments it has.
type Server struct {
	ID            ServerID
	Name, Address string
	// Declared is what an operator said, and Alive what the store observes. See also [Server.Unheard].
	Declared State
	Alive    bool
	// External servers never register, so Alive does not apply to them.
	External bool
	Attrs    Attrs
}

// State combines what was declared with what is observed.
func (s Server) State() State {
	if !s.Alive && !s.External {
		return Down
	}
	return s.Declared
}

// serverList is immutable. Servers change rarely, so a change copies it whole.
type serverList struct {
	byID   []*Server // nil where there is none
	states []State   // by id, so that planning reads one byte a server
	byName map[string]ServerID
	sum    uint64
}

func (l *serverList) has(id ServerID) bool { return int(id) < len(l.byID) && l.byID[id] != nil }

// with retires some servers and then adds or replaces others.
func (l *serverList) with(put []Server, retire []ServerID) (*serverList, error) {
	if len(put)+len(retire) == 0 {
		return l, nil
	}
	next := &serverList{slices.Clone(l.byID), slices.Clone(l.states), maps.Clone(l.byName), l.sum}
	for _, id := range retire {
		if !next.has(id) {
			return nil, fmt.Errorf("%w: retiring unknown server %d", ErrInvalid, id)
		}
		next.remove(id)
	}
	for _, s := range put {
		if err := next.put(s); err != nil {
			return nil, fmt.Errorf("%w: server %q: %w", ErrInvalid, s.Name, err)
		}
	}
	return next, nil
}

func (l *serverList) remove(id ServerID) {
	l.sum -= hashServer(l.byID[id])
	delete(l.byName, l.byID[id].Name)
	l.byID[id], l.states[id] = nil, Down
}

func (l *serverList) put(s Server) error {
	if err := checkName(s.Name); err != nil {
		return err
	}
	if s.ID > MaxServerID {
		return fmt.Errorf("id %d is over %d", s.ID, MaxServerID)
	}
	if s.Declared > Down {
		return fmt.Errorf("unknown state %d", s.Declared)
	}
	if l.has(s.ID) {
		l.remove(s.ID)
	}
	if other, taken := l.byName[s.Name]; taken {
		return fmt.Errorf("the name belongs to server %d", other)
	}
	for len(l.byID) <= int(s.ID) {
		l.byID, l.states = append(l.byID, nil), append(l.states, Down)
	}
	s.Attrs = maps.Clone(s.Attrs)
	l.byID[s.ID], l.states[s.ID], l.byName[s.Name] = &s, s.State(), s.ID
	l.sum += hashServer(&s)
	return nil
}
