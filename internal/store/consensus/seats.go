package consensus

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
)

// This file is who the members are, as each must know while its etcd is stopped:
// a comparison of logs is only as good as its count of the members.

// seats is the set of members. At step 0 it has never been changed, and the
// flags give it. Later steps are written to etcd, and each member keeps the
// latest that it has heard of in its folder. A value is never modified.
type seats struct {
	Step    uint64             `json:"step"`
	Members map[string]Address `json:"members,omitempty"` // With the one that moves.
	Move    *move              `json:"move,omitempty"`
}

// move is a member that is joining or leaving. Until the next step, it may or
// may not have a vote.
type move struct {
	Name  string `json:"name"`
	ID    uint64 `json:"id,string"` // The raft id.
	Joins bool   `json:"joins"`
}

func (mv *move) String() string {
	if mv.Joins {
		return "adding " + mv.Name
	}
	return "removing " + mv.Name
}

func (s *seats) includes(name string) bool {
	_, listed := s.Members[name]
	return listed || s.Step == 0
}

// after returns the step that follows once the move has been made.
func (s *seats) after() *seats {
	next := &seats{Step: s.Step + 1, Members: maps.Clone(s.Members)}
	if !s.Move.Joins {
		delete(next.Members, s.Move.Name)
	}
	return next
}

// compare is [compare] for these seats, of which there are size. While a member
// moves, the logs must be enough both with it and without it.
func (s *seats) compare(size int, stopped []report) (*verdict, string) {
	stopped = filter(stopped, func(r report) bool { return s.includes(r.Name) })
	if s.Move != nil {
		others := filter(stopped, func(r report) bool { return r.Name != s.Move.Name })
		if v, why := compare(size-1, others); v == nil {
			return nil, why
		}
	}
	return compare(size, stopped)
}

// outsider says why a member that has no seat waits.
func outsider(name string) string {
	return fmt.Sprintf("%s is not one of the store's members. If it is new, run `tidemark member add`; if it has been removed, stop it", name)
}

// Names returns every member's name, and a channel that is closed when they change.
func (m *Member) Names() ([]string, <-chan struct{}) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.Sorted(maps.Keys(m.addresses)), m.seatsChanged
}

// adopt takes up seats that are later than the member's own. They are on its
// disk before any report shows them. Only one goroutine at a time calls it.
func (m *Member) adopt(s *seats) error {
	if s == nil || s.Step <= m.report().Seats.Step {
		return nil
	}
	if err := m.sit(s, m.directory()); err != nil {
		return err
	}
	m.log.Info("the store's members have changed", "members", slices.Sorted(maps.Keys(s.Members)), "step", s.Step)
	return nil
}

// sit makes s the member's seats. An address that is known already is kept, since
// a replacement changes addresses without a new step.
func (m *Member) sit(s *seats, known map[string]Address) error {
	addresses := maps.Clone(known)
	maps.DeleteFunc(addresses, func(name string, _ Address) bool { return name != m.cfg.Name && !s.includes(name) })
	for name, a := range s.Members {
		addresses[name] = cmp.Or(addresses[name], a.on(m.cfg.Network))
	}
	err := m.folder.update(func(r *record) {
		r.Peers = peerURLs(addresses)
		if s.Step > 0 {
			r.Format, r.Seats = resizedFormat, s
		}
	})
	if err != nil {
		return err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.self.Seats, m.addresses = s, addresses
	close(m.seatsChanged)
	m.seatsChanged = make(chan struct{})
	return nil
}

func peerURLs(addresses map[string]Address) map[string]string {
	urls := map[string]string{}
	for name, a := range addresses {
		urls[name] = a.PeerURL
	}
	return urls
}
