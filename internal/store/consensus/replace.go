package consensus

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/client/pkg/v3/types"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"

	"github.com/tidemark/tidemark/internal/backoff"
)

// This file gives a stopped member's seat to one of the same name at a new address.
//
// That takes two changes of raft's voters, and between them the voters lack a member.
// A move (resize.go) counts the members by the voters, so it must not begin then.
// A replacement therefore first reserves the new voter's id. The reservation is open
// until raft has seen that id, so nothing has to be cleared afterwards.

// reservedPrefix and a member's name is the key of the id last reserved for it.
const reservedPrefix = "/tidemark-member/reserved/"

// stoppedAfter is how long a member must be silent before its seat is given away. A stopped
// process is known at once, by its closed port, so only a machine that is gone takes this long.
const stoppedAfter = 10 * time.Second

// replace removes the seat and adds another under a new id, which shuts out
// the old machine should it wake. The new seat votes from the start: a quorum
// of the others is needed with it or without it, so a learner would gain nothing.
func (m *Member) replace(ctx context.Context, req seatRequest) error {
	if err := req.check(m.cfg.Network); err != nil {
		return err
	}
	addresses := m.directory()
	old, known := addresses[req.Name]
	if !known {
		return fmt.Errorf("the store has no member named %q", req.Name)
	}
	for name, a := range addresses {
		if name != req.Name && (a.PeerURL == req.PeerURL || a.URL == req.URL) {
			return fmt.Errorf("that address is in use by %s", name)
		}
	}
	for _, r := range surveyWithin(ctx, stoppedAfter, m.report(), map[string]string{req.Name: old.PeerURL}, m.clientOf) {
		switch runs := r.Name == req.Name && r.State == running; {
		case runs && old == req.Address && r.Leader != "": // It has its seat there, as after an earlier run.
			return nil
		case runs:
			return fmt.Errorf("%s is still running at %s: stop it first", r.Name, old.URL)
		}
	}
	e := m.running()
	if e == nil {
		return ErrNoQuorum
	}
	id, err := m.reserve(ctx, e, req.Name)
	if err != nil {
		return err
	}
	seat := votingSeat(id, req.Name, req.Address)
	ctx, cancel := context.WithTimeout(ctx, 4*slowestCall)
	defer cancel()
	// Raft may drop a change of voters, so each step is judged by its effect.
	for limit := voterChangeLimit(); ; backoff.Sleep(ctx, heartbeat) {
		current := e.member(req.Name)
		switch seated := current != nil && current.ID == id; {
		case seated && current.PeerURLs[0] == req.PeerURL:
			m.learn(map[string]Address{req.Name: req.Address})
			return nil
		case seated || e.IsIDRemoved(uint64(id)):
			return fmt.Errorf("another command has changed %s meanwhile: see `tidemark member list`", req.Name)
		case ctx.Err() != nil:
			return fmt.Errorf("the replacement did not finish, and can be run again: %w", errors.Join(ctx.Err(), err))
		case current != nil:
			if err = e.LinearizableReadNotify(ctx); err != nil {
				continue
			}
			err = limit.Try(ctx, func(ctx context.Context) error {
				_, err := e.RemoveMember(ctx, uint64(current.ID))
				return err
			})
		default:
			err = limit.Try(ctx, func(ctx context.Context) error {
				_, err := e.AddMember(ctx, seat)
				return err
			})
		}
	}
}

func newSeatID(name string) types.ID { return membership.NewMember(name, nil, rand.Text(), nil).ID }

func votingSeat(id types.ID, name string, at Address) membership.Member {
	return membership.Member{
		ID:             id,
		RaftAttributes: membership.RaftAttributes{PeerURLs: []string{at.PeerURL}},
		Attributes:     membership.Attributes{Name: name, ClientURLs: []string{at.URL}},
	}
}

// reserve returns the id of the member's next seat. Commands that overlap get the same one, so raft seats only one.
// It waits out an election, since the member that has just stopped may have led.
func (m *Member) reserve(ctx context.Context, e *engine, name string) (types.ID, error) {
	ctx, cancel := context.WithTimeout(ctx, 2*slowestCall)
	defer cancel()
	var err error
	for ; ctx.Err() == nil; backoff.Sleep(ctx, heartbeat) {
		var r roll
		if r, err = m.readRoll(ctx, e); err != nil {
			continue
		}
		switch id, open := r.reserved[name]; {
		case !r.seats.includes(name):
			return 0, fmt.Errorf("the store has no member named %q", name)
		case r.seats.Move != nil && r.seats.Move.Name == name:
			return 0, fmt.Errorf("the store is still %s", r.seats.Move)
		case open:
			return id, nil
		}
		id := newSeatID(name)
		// A full store may need this member back before its quota can be raised. No move can begin in it either.
		if err = m.putIf(ctx, reservedPrefix+name, id.String(), r.unchanged...); err == nil || errors.Is(err, rpctypes.ErrNoSpace) {
			return id, nil
		}
	}
	return 0, fmt.Errorf("the replacement did not begin, and can be run again: %w", errors.Join(ctx.Err(), err))
}

// roll is what a command must know before it changes the members.
type roll struct {
	seats    *seats
	reserved map[string]types.ID // The open reservations, by name.
	// unchanged holds until another command begins, or a move ends.
	unchanged []clientv3.Cmp
}

// readRoll reads from a quorum, after which raft's voters are current too.
func (m *Member) readRoll(ctx context.Context, e *engine) (roll, error) {
	s, revision, err := m.readSeats(ctx)
	if err != nil {
		return roll{}, err
	}
	got, err := m.client.Get(ctx, reservedPrefix, clientv3.WithPrefix())
	if err != nil {
		return roll{}, err
	}
	r := roll{seats: s, reserved: map[string]types.ID{}, unchanged: []clientv3.Cmp{
		seatsAreOf(revision),
		clientv3.Compare(clientv3.ModRevision(reservedPrefix), "<", got.Header.Revision+1).WithPrefix(),
	}}
	for _, kv := range got.Kvs {
		id, err := types.IDFromString(string(kv.Value))
		if err != nil {
			return roll{}, fmt.Errorf("%s: %w", kv.Key, err)
		}
		if e.Cluster().Member(id) == nil && !e.IsIDRemoved(uint64(id)) {
			r.reserved[strings.TrimPrefix(string(kv.Key), reservedPrefix)] = id
		}
	}
	return r, nil
}
