package consensus

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.uber.org/zap"

	"github.com/tidemark/tidemark/internal/netx/httpx"
)

// This file is how a member returns while a quorum is running.
//
// The leader commits a barrier while the member's etcd is stopped. The barrier,
// and so all before it, is then on a majority that does not include the member.
// Whatever it forgot, every majority now holds somebody who remembers, which
// makes it no more than a slow follower. It keeps its id, so the set of voters
// never changes and there is no half-done replacement to recover from.

const (
	barrierKey   = "/tidemark-member/barrier"
	admitTimeout = 3 * time.Second
)

type admitRequest struct {
	Identity string `json:"identity"`
	Epoch    uint64 `json:"epoch"`
	Name     string `json:"name"`
	PeerURL  string `json:"peer_url"`
	Log      logEnd `json:"log"`
}

type admission struct {
	ID        uint64             `json:"id,string"` // If it is not the log's, the log is of a replaced member.
	Term      uint64             `json:"term"`      // The leader's.
	Addresses map[string]Address `json:"addresses"`
}

func (m *Member) askAdmission(ctx context.Context, leader, self report) (a admission, err error) {
	ctx, cancel := context.WithTimeout(ctx, admitTimeout+m.patienceAt(leader.At))
	defer cancel()
	req := admitRequest{self.Identity, self.Epoch, self.Name, m.cfg.Peers[self.Name], self.Log}
	if err := call(ctx, m.clientOf(leader.Name), leader.At+admitPath, req, &a); err != nil {
		return a, err
	}
	m.learn(a.Addresses)
	return a, nil
}

// startAfresh gives an admitted member with no data an empty log under its id.
func (m *Member) startAfresh(id uint64, leader string) error {
	cluster, err := etcdserver.GetClusterFromRemotePeers(zap.NewNop(), []string{m.directory()[leader].PeerURL}, m.clientOf(leader).Transport)
	if err != nil {
		return fmt.Errorf("asking %s for the cluster's id: %w", leader, err)
	}
	return createRaftLog(m.folder.path(etcdDir), id, uint64(cluster.ID()))
}

// learn takes in the addresses of known members. Only [Member.sit] changes who they are.
func (m *Member) learn(addresses map[string]Address) {
	known, moved := m.directory(), maps.Clone(addresses)
	maps.DeleteFunc(moved, func(name string, a Address) bool {
		was, found := known[name]
		return !found || name == m.cfg.Name || a.URL == "" || a == was
	})
	if len(moved) == 0 {
		return
	}
	// A recovery asks the members where the folder says that they are.
	err := m.folder.update(func(r *record) {
		r.Peers = maps.Clone(r.Peers)
		overwrite(r.Peers, peerURLs(moved))
	})
	if err != nil {
		m.log.Warn("cannot save the members' new addresses", "error", err)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	overwrite(m.addresses, moved)
}

// overwrite is [maps.Copy], but adds no name.
func overwrite[V any](dst, src map[string]V) {
	for name, v := range src {
		if _, found := dst[name]; found {
			dst[name] = v
		}
	}
}

func (m *Member) handleAdmit(w http.ResponseWriter, r *http.Request) {
	var req admitRequest
	if !httpx.Decode(w, r, 1<<16, &req) {
		return
	}
	ctx, cancel := context.WithTimeout(r.Context(), admitTimeout)
	defer cancel()
	a, err := m.admit(ctx, req)
	if err != nil {
		httpx.Error(w, http.StatusServiceUnavailable, err)
		return
	}
	httpx.JSON(w, http.StatusOK, a)
}

func (m *Member) admit(ctx context.Context, req admitRequest) (admission, error) {
	e := m.running()
	if e == nil || req.Identity != m.cfg.Identity || req.Epoch != e.epoch {
		return admission{}, errors.New("not running that store")
	}
	// Asked first as well, so that a refused member's retries write nothing.
	if _, err := m.seatOf(e, req); err != nil {
		return admission{}, err
	}
	// A delete goes through the raft log like any write, even over the quota. It needs no sound
	// database, and the member that asks may be the one that can settle a dispute.
	if _, err := m.unguarded.client().Delete(ctx, barrierKey); err != nil {
		return admission{}, errors.New("no quorum has committed a barrier")
	}
	// It may have been replaced before the barrier, which has now been applied here.
	id, err := m.seatOf(e, req)
	if err != nil {
		return admission{}, err
	}
	status := e.raft.Status()
	progress, leading := status.Progress[id]
	if !leading {
		return admission{}, errors.New("no longer the leader")
	}
	// A leader never sends again what a follower has acknowledged, and tells it
	// to commit that far. If the member's log is not known to hold as much, only
	// a new leader, which starts with no such record, can repair it.
	// The index alone would pass an old log whose tail has since been overwritten.
	holdsAll := req.Log.ID == id && req.Log.LastTerm == status.GetTerm() && req.Log.LastIndex >= progress.Match
	if progress.Match > 0 && !holdsAll {
		m.log.Warn("a member came back without entries that it had acknowledged", "returning", req.Name,
			"had", progress.Match, "has", req.Log.LastIndex)
		return admission{}, errors.Join(errors.New("its disk is old or empty, so leadership moves first"), e.handOver(ctx, id))
	}
	return admission{id, status.GetTerm(), m.directory()}, nil
}

func (m *Member) seatOf(e *engine, req admitRequest) (id uint64, err error) {
	seat := e.member(req.Name)
	if seat == nil || urlOn(m.cfg.Network, seat.PeerURLs[0]) != req.PeerURL {
		return 0, fmt.Errorf("the store has no member %s at %s; run `tidemark member add` for a new one, or `tidemark member replace` to move one", req.Name, req.PeerURL)
	}
	return uint64(seat.ID), nil
}
