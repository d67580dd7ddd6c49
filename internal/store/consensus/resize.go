package consensus

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/tidemark/tidemark/internal/backoff"
)

// This file adds or removes one member while the store runs.
//
//  1. Any member checks the request, and writes seats that announce the move.
//  2. The leader waits until every member that stays has those on its disk.
//  3. It changes raft's voters, then writes the seats that follow.
//
// Step 2 waits for all of them, not a quorum. Then only a member with an old disk
// can believe in older voters, and it finds nobody to agree with it. A move is
// never called off, so a leader that wakes from a pause can only repeat step 3.

const (
	seatsKey   = "/tidemark-member/seats"
	seatsEvery = 100 * time.Millisecond
	// With fewer, one member's old disk could pass for a whole quorum.
	fewestSeats, mostSeats = 3, 7
	// resizeTimeout is how long a command waits, mostly for a new member to be filled.
	resizeTimeout = 10 * time.Minute
)

// voterChangeLimit bounds the tries of a change of voters. Raft drops one that follows another too closely, without a word.
func voterChangeLimit() *backoff.Limit {
	return &backoff.Limit{Shortest: time.Second, Longest: slowestCall}
}

// readSeats returns the seats in etcd, and the revision that wrote them.
func (m *Member) readSeats(ctx context.Context, options ...clientv3.OpOption) (s *seats, revision int64, err error) {
	got, err := m.client.Get(ctx, seatsKey, options...)
	s = new(seats)
	if err != nil || len(got.Kvs) == 0 {
		return s, 0, err
	}
	return s, got.Kvs[0].ModRevision, json.Unmarshal(got.Kvs[0].Value, s)
}

func seatsAreOf(revision int64) clientv3.Cmp {
	return clientv3.Compare(clientv3.ModRevision(seatsKey), "=", revision)
}

// writeSeats replaces the seats, if what they were decided by is unchanged.
func (m *Member) writeSeats(ctx context.Context, s *seats, unchanged ...clientv3.Cmp) error {
	value, err := json.Marshal(s)
	if err != nil {
		return err
	}
	return m.putIf(ctx, seatsKey, string(value), unchanged...)
}

func (m *Member) putIf(ctx context.Context, key, value string, unchanged ...clientv3.Cmp) error {
	wrote, err := m.client.Txn(ctx).If(unchanged...).Then(clientv3.OpPut(key, value)).Commit()
	if err == nil && !wrote.Succeeded {
		return errors.New("another command is changing the members")
	}
	return err
}

// followSeats copies the seats from etcd to the folder and, on the leader,
// carries out their move. Whatever fails is tried again on the next round.
func (m *Member) followSeats(e *engine) {
	defer m.publish(func(r *report) { r.SeatsApplied = 0 })
	for limit := voterChangeLimit(); e.ctx.Err() == nil; backoff.Sleep(e.ctx, seatsEvery) {
		s, revision, err := m.readSeats(e.ctx, clientv3.WithSerializable())
		if err != nil {
			continue // There is no leader.
		}
		if err := m.adopt(s); err != nil {
			m.log.Error("could not record the store's members", "cause", err)
			backoff.Sleep(e.ctx, time.Second)
			continue
		}
		m.publish(func(r *report) { r.SeatsApplied = s.Step })
		if _, self := m.Leader(); self && s.Move != nil {
			behind := filter(m.survey(e.ctx), func(r report) bool { return r.Name != s.Move.Name && !r.hasApplied(e.epoch, s.Step) })
			if err := limit.Try(e.ctx, func(ctx context.Context) error { return m.carryOut(ctx, e, s, revision, behind) }); err != nil {
				m.log.Debug("the members have not changed yet", "move", s.Move, "cause", err)
			}
		}
	}
}

// carryOut takes the next step of the move. The members that are behind have not heard of it yet.
func (m *Member) carryOut(ctx context.Context, e *engine, s *seats, revision int64, behind []report) (err error) {
	switch seated := e.Cluster().Member(types.ID(s.Move.ID)) != nil; {
	case seated == s.Move.Joins:
		return m.writeSeats(ctx, s.after(), seatsAreOf(revision))
	case len(behind) > 0:
		return fmt.Errorf("%s must hear of it first", names(behind))
	case s.Move.Joins:
		_, err = e.AddMember(ctx, votingSeat(types.ID(s.Move.ID), s.Move.Name, s.Members[s.Move.Name]))
	case s.Move.Name == m.cfg.Name:
		err = e.handOver(ctx, 0) // The others would otherwise wait for an election.
	default:
		_, err = e.RemoveMember(ctx, s.Move.ID)
	}
	return err
}

// resize adds the member, or removes it, and returns once that is done. Asked
// again, it only waits.
func (m *Member) resize(ctx context.Context, req seatRequest, joins bool) error {
	e := m.running()
	if e == nil {
		return ErrNoQuorum
	}
	step, err := m.announce(ctx, e, req, joins)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, resizeTimeout)
	defer cancel()
	// Others' reports show the end even to a member that has just removed itself.
	done := func(r report) bool {
		return r.hasApplied(e.epoch, step) && r.Waiting == "" && !r.Loading && (r.Name == req.Name) == joins
	}
	for !slices.ContainsFunc(m.survey(ctx), done) {
		if !backoff.Sleep(ctx, seatsEvery) {
			return errors.New("the change has begun, and ends by itself once every member runs: see `tidemark member list`")
		}
	}
	return nil
}

// announce writes the seats that begin the move, and returns the step that ends it.
func (m *Member) announce(ctx context.Context, e *engine, req seatRequest, joins bool) (step uint64, err error) {
	ctx, cancel := context.WithTimeout(ctx, 3*slowestCall) // Two reads, then a survey and a write, which take half as long.
	defer cancel()
	roll, err := m.readRoll(ctx, e)
	was := roll.seats
	switch {
	case err != nil:
		return 0, err
	case was.Move != nil && was.Move.Name == req.Name && was.Move.Joins == joins:
		return was.Step + 1, nil
	case was.Move != nil:
		return 0, fmt.Errorf("the store is still %s, which takes every other member running", was.Move)
	case len(roll.reserved) > 0:
		return 0, fmt.Errorf("the store is still replacing %s. If that command was interrupted, stop the member and run `tidemark member replace` again",
			strings.Join(slices.Sorted(maps.Keys(roll.reserved)), ", "))
	}
	// Raft's voters are current. The flags may not be.
	next := &seats{Step: was.Step + 1, Members: map[string]Address{}, Move: &move{Name: req.Name, Joins: joins}}
	known := m.directory()
	for _, seat := range e.Cluster().Members() {
		next.Members[seat.Name] = Address{known[seat.Name].URL, seat.PeerURLs[0]}.on(m.cfg.Network)
	}
	switch seat := e.member(req.Name); {
	case joins && seat != nil && next.Members[req.Name] == req.Address:
		return was.Step, nil
	case joins && seat != nil:
		return 0, fmt.Errorf("%s is a member at another address: to move it, run `tidemark member replace`", req.Name)
	case joins:
		if err := m.checkNewcomer(req, next.Members); err != nil {
			return 0, err
		}
		next.Members[req.Name] = req.Address
		next.Move.ID = uint64(newSeatID(req.Name))
	case seat == nil:
		return 0, fmt.Errorf("the store has no member named %q: it is already gone, as after an earlier run that was interrupted, or the name is misspelt. See `tidemark member list`", req.Name)
	default:
		next.Move.ID = uint64(seat.ID)
	}
	if with := len(next.Members); with-1 < fewestSeats || with > mostSeats {
		return 0, fmt.Errorf("a running store can only be changed between %d and %d members. For fewer, restore a backup with new flags", fewestSeats, mostSeats)
	}
	asked := peerURLs(next.Members)
	if !joins {
		delete(asked, req.Name) // It may be silent, and has no say.
	}
	for _, r := range surveyWithin(ctx, slowestCall, m.report(), asked, m.clientOf) {
		if err := next.Move.allows(r, e.epoch); err != nil {
			return 0, err
		}
	}
	m.log.Info("changing the store's members", "move", next.Move)
	return next.Step + 1, m.writeSeats(ctx, next, roll.unchanged...)
}

func (m *Member) checkNewcomer(req seatRequest, members map[string]Address) error {
	for name, a := range members {
		if a.URL == req.URL || a.PeerURL == req.PeerURL {
			return fmt.Errorf("that address is in use by %s", name)
		}
	}
	return errors.Join(checkName("member name", req.Name), req.check(m.cfg.Network))
}

// allows says why the move must not begin while a member is as it reports.
func (mv *move) allows(r report, epoch uint64) error {
	switch moves := r.Name == mv.Name; {
	case moves && !mv.Joins:
		return nil // It may be dead.
	case moves && (r.State != waiting || r.Epoch != epoch || !r.Log.blank()):
		// A voter that never starts would leave the store one fault from stopping.
		return fmt.Errorf("start %s first, with an empty folder and without init. It is now %s: %s", r.Name, r.State, r.Waiting)
	case moves && r.Peers[r.Name] != r.At: // It would ask to be let in under that URL, and be refused for good.
		return fmt.Errorf("%s has the peer URL %s in its own flags: give that in --peer-url, or restart it with %s", r.Name, r.Peers[r.Name], r.At)
	case !moves && (r.State != running || r.Waiting != ""):
		return fmt.Errorf("every other member must be ready, and %s is %s: %s", r.Name, r.State, r.Waiting)
	case !moves && r.Loading:
		return fmt.Errorf("every other member must be ready, and %s is loading its placement", r.Name)
	}
	return nil
}
