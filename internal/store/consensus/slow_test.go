package consensus_test

import (
	"log/slog"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"path"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/backoff"
	"github.com/tidemark/tidemark/internal/store/consensus"
	"github.com/tidemark/tidemark/internal/store/consensus/membertest"
	"github.com/tidemark/tidemark/internal/testkit"
)

// behindProxy puts a proxy before a member's peer port, which calls before with each request.
func behindProxy(t *testing.T, before func(*http.Request)) func(*consensus.Config) {
	return func(cfg *consensus.Config) {
		cfg.PeerListen = testkit.Address(t)
		proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: cfg.PeerListen})
		proxy.ErrorLog = slog.NewLogLogger(slog.DiscardHandler, slog.LevelDebug)
		server := http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			before(r)
			proxy.ServeHTTP(w, r)
		})}
		listener := testkit.Must(net.Listen("tcp", strings.TrimPrefix(cfg.Peers[cfg.Name], "http://")))
		go func() { _ = server.Serve(listener) }()
		t.Cleanup(func() { server.Close() })
	}
}

func TestAMemberRejoinsOthersThatAreSlowToAnswer(t *testing.T) {
	t.Parallel()
	var slow atomic.Bool
	delays := map[string]time.Duration{"report": 1500 * time.Millisecond, "admit": 3100 * time.Millisecond}
	s := newStore(t, 3, behindProxy(t, func(r *http.Request) {
		if slow.Load() {
			backoff.Sleep(r.Context(), delays[path.Base(r.URL.Path)])
		}
	}))
	s.write(0)
	follower := (s.leader(s.all()...) + 1) % 3
	s.stop(follower)
	slow.Store(true)
	s.start(follower)
	s.ready(follower)
	s.hasEverything(follower)
}

func TestAStoreOnASlowExternalEtcdHasALeader(t *testing.T) {
	t.Parallel()
	etcd := membertest.PlainEtcdThatTakes(t, 700*time.Millisecond)
	s := newStore(t, 1, func(cfg *consensus.Config) { cfg.Peers, cfg.External = nil, []string{etcd.URL} })
	s.write(s.leader(0))
}
