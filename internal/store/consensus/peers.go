package consensus

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"runtime"
	"slices"
	"strings"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark/tidemark/internal/netx"
	"github.com/tidemark/tidemark/internal/netx/httpx"
)

// peerHandler serves the peer port: etcd's consensus traffic, and reports and
// admissions, which must work while etcd is stopped.
func (m *Member) peerHandler() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET "+reportPath, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Query().Get("from") == string(waiting) {
			m.knocked.Store(true)
		}
		httpx.JSON(w, http.StatusOK, m.report())
	})
	mux.HandleFunc("GET "+stampPath, m.serveStamp)
	mux.HandleFunc("GET "+seedPath, m.serveSeed)
	mux.HandleFunc("GET "+seedPath+detailPath, m.serveSeedDetail)
	mux.HandleFunc("POST "+admitPath, m.handleAdmit)
	for _, path := range []string{rafthttp.RaftPrefix, rafthttp.RaftPrefix + "/", "/members", "/version"} {
		mux.HandleFunc(path, m.handleRaft)
	}
	return m.cfg.Network.Guard(netx.Node, mux)
}

func (m *Member) handleRaft(w http.ResponseWriter, r *http.Request) {
	e := m.running()
	if e == nil {
		httpx.Error(w, http.StatusServiceUnavailable, errors.New("this member is not taking part yet"))
		return
	}
	isStream := strings.HasPrefix(r.URL.Path, rafthttp.RaftStreamPrefix)
	if isStream && r.Header.Get("X-PeerURLs") == "" {
		httpx.Error(w, http.StatusServiceUnavailable, errors.New("the caller does not screen its messages yet"))
		return
	}
	from, _ := types.IDFromString(r.Header.Get("X-Server-From")) // Absent from probes.
	if seat := e.Cluster().Member(from); seat != nil && m.cfg.Network.Gate().Wait(r.Context(), seat.Name) != nil {
		return
	}
	conn := http.NewResponseController(w)
	_ = conn.SetReadDeadline(time.Time{}) // A whole database may take minutes to arrive.
	interrupted := make(chan struct{})
	stop := context.AfterFunc(e.ctx, func() {
		_ = errors.Join(conn.SetReadDeadline(time.Now()), conn.SetWriteDeadline(time.Now()))
		close(interrupted)
	})
	defer func() {
		if !stop() {
			<-interrupted // conn must not be used after this handler returns.
		}
	}()
	if isStream {
		w = streamWriter{w, conn, e.ctx}
	}
	defer m.hangUpQuietly()
	e.peers.ServeHTTP(w, r)
}

// hangUpQuietly must be deferred. etcd panics with an error to close a connection,
// as when a message is for a seat that this member once had, and net/http would
// log each as a crash.
func (m *Member) hangUpQuietly() {
	switch cause := recover().(type) {
	case nil:
	case runtime.Error:
		panic(cause)
	case error:
		m.log.Debug("etcd refused a raft message", "cause", cause)
		panic(http.ErrAbortHandler)
	default:
		panic(cause)
	}
}

// applyCuts drops raft messages to and from members behind the cut gate. The
// gate cannot stall those connections itself, since etcd does the dialling.
func (m *Member) applyCuts(e *engine) {
	for _, seat := range e.Cluster().Members() {
		switch peer, known := e.transport.Get(seat.ID).(rafthttp.Pausable); {
		case !known:
		case m.cfg.Network.Gate().Cut(seat.Name):
			peer.Pause()
		default:
			peer.Resume()
		}
	}
}

// screen keeps from raft the messages that are unsafe for a member that may have
// forgotten something. It must come before start.
//
// The readers that etcd made as it loaded have been held up, and are replaced here. Peers also
// send nothing to a caller that gives no address of its own, so that is set only here.
func (e *engine) screen(p pass, log *slog.Logger) {
	if p.hears != nil {
		e.hears.Store(&p.hears)
	}
	e.releaseReaders()
	e.transport.RemoveAllPeers() // Each holds the receiver that it was made with.
	e.transport.URLs = e.Cfg.InitialPeerURLsMap[e.Cfg.Name]
	e.transport.Raft = selective{e, p.term, log}
	for _, seat := range e.Cluster().Members() {
		if seat.ID != e.MemberID() {
			e.transport.AddPeer(seat.ID, seat.PeerURLs)
		}
	}
}

type selective struct {
	*engine
	admittedIn uint64 // A term.
	log        *slog.Logger
}

func (s selective) Process(ctx context.Context, m *raftpb.Message) error {
	if only := s.hears.Load(); only != nil && !slices.Contains(*only, m.GetFrom()) {
		return nil
	}
	if m.GetType() == raftpb.MsgPreVote && s.passedOver.has(m.GetFrom()) {
		return nil
	}
	if m.GetType() != raftpb.MsgHeartbeat {
		s.sender.heard(m)
		return s.engine.Process(ctx, m)
	}
	// A heartbeat says to commit what its sender believes that this member holds, and
	// raft obeys unchecked. Only the leader that let the member in has checked that
	// belief. An earlier one's heartbeats may still be on their way.
	if m.GetTerm() < s.admittedIn {
		return nil
	}
	// An acknowledgement from before the member stopped may reach the leader after
	// that check. Raft would panic, where a new admission moves leadership.
	if last, _ := s.entries.LastIndex(); m.GetCommit() > last { // It never fails.
		s.log.Warn("the leader counts on entries that this member lacks; asking to be let in again", "had", m.GetCommit(), "has", last)
		s.cancel()
		return nil
	}
	s.heartbeat.Store(true)
	return s.engine.Process(ctx, m)
}

// streamWriter bounds each write, as etcd's own listener would. A write stuck
// on a lost connection would keep that peer's next connection from being used.
type streamWriter struct {
	http.ResponseWriter
	conn *http.ResponseController
	ctx  context.Context
}

func (s streamWriter) Write(p []byte) (int, error) {
	if err := errors.Join(s.conn.SetWriteDeadline(time.Now().Add(rafthttp.ConnWriteTimeout)), s.ctx.Err()); err != nil {
		return 0, err
	}
	return s.ResponseWriter.Write(p)
}

func (s streamWriter) Flush() {
	if s.ctx.Err() == nil {
		_ = s.conn.Flush() // The next write reports it.
	}
}
