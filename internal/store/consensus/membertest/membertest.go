// Package membertest runs store members inside a test's own process.
package membertest

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/store/consensus"
	"github.com/tidemark/tidemark/internal/testkit"
)

// Identity is that of every store made here.
const Identity = "test"

// hangTimeout is there to end a hang, not to time anything.
const hangTimeout = time.Minute

func freeURLs(t testing.TB, n int) (urls []string) {
	for range n {
		urls = append(urls, "http://"+testkit.Address(t))
	}
	return urls
}

// Configs returns the settings of a new store's members, store-0 onwards, with
// their folders initialised and free loopback ports. Nothing is started.
func Configs(t testing.TB, size int) []consensus.Config {
	t.Helper()
	clustertest.Reserve(t) // Or dozens of stores start at once, and their elections cannot keep time.
	members, peers := map[string]string{}, map[string]string{}
	configs, urls := make([]consensus.Config, size), freeURLs(t, 2*size)
	for i := range configs {
		name := fmt.Sprintf("store-%d", i)
		members[name], peers[name] = urls[i], urls[size+i]
		configs[i] = consensus.Config{
			Name: name, Dir: t.TempDir(), Identity: Identity, Members: members, Peers: peers,
			Logger: slog.New(slog.NewTextHandler(t.Output(), nil)).With("member", name),
		}
		if err := consensus.Init(configs[i].Dir, name, Identity); err != nil {
			t.Fatal(err)
		}
	}
	return configs
}

// Start starts a member, which is closed when the test ends if not before.
func Start(t testing.TB, cfg consensus.Config) *consensus.Member {
	t.Helper()
	m, err := consensus.Start(t.Context(), cfg)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = m.Close() })
	return m
}

// WaitReady fails the test unless each member becomes ready.
func WaitReady(t testing.TB, members ...*consensus.Member) {
	t.Helper()
	for _, m := range members {
		select {
		case <-m.Ready():
		case <-time.After(hangTimeout):
			t.Fatalf("a member is still not ready: %s", m.Waiting())
		}
	}
}

// Single returns the ready member of a new store that has only one.
func Single(t testing.TB) *consensus.Member {
	t.Helper()
	m := Start(t, Configs(t, 1)[0])
	WaitReady(t, m)
	return m
}
