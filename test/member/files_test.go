package member_test

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
)

var shortLog = []string{"--log-keep=4"}

func checkpointOf(m *cluster.Node) string { return filepath.Join(m.Dir, "etcd", "checkpoint") }

// trimToFiles adds segments until the log has been trimmed behind the members' files.
// What was there before is then in those files alone.
func (s *scene) trimToFiles() {
	s.t.Helper()
	before := s.latest
	clustertest.Eventually(s.t, clustertest.Patience, func() error {
		s.add()
		leader, _ := s.leader()
		if trimmed := clustertest.Metric(s.t, s.Cluster, leader, "tidemark_store_log_trimmed_version"); uint64(trimmed) <= before {
			return fmt.Errorf("the log is trimmed to version %v, not past %d", trimmed, before)
		}
		return nil
	})
}

func TestAMemberFetchesTheCheckpointThatItLacks(t *testing.T) {
	harms := map[string]func(*cluster.Node) error{
		"lost file": func(m *cluster.Node) error {
			m.Kill()
			return os.Remove(checkpointOf(m))
		},
		"torn file": func(m *cluster.Node) error {
			m.Kill()
			return os.Truncate(checkpointOf(m), 100)
		},
	}
	for name, damage := range damages {
		harms[name] = damage
	}
	for name, harm := range harms {
		t.Run(name, func(t *testing.T) {
			s := newScene(t, clustertest.Options{TLS: name == "empty", StoreFlags: shortLog})
			s.trimToFiles()
			// In the end, every file is one that was fetched.
			for _, m := range s.members {
				s.must(harm(m))
				s.start(m)
				s.must(m.WaitReady(s.patient()))
			}
			kill(s.members...)
			s.start(s.members...)
			s.add()
			s.hasEverything()
		})
	}
}

func TestTheLastDiskRecoversAStoreWhoseCheckpointIsInFiles(t *testing.T) {
	s := newScene(t, clustertest.Options{StoreFlags: shortLog})
	s.trimToFiles()
	survivor, rest := s.leader()
	kill(s.members...)
	s.wipe(rest...)

	// Without its file the disk has too little, and must not pass for an empty store.
	away := filepath.Join(t.TempDir(), "checkpoint")
	s.must(os.Rename(checkpointOf(survivor), away))
	s.fails("copy another's etcd/checkpoint", "recover", "--dir", survivor.Dir)
	s.must(os.Rename(away, checkpointOf(survivor)))

	s.recoverAlone(survivor, "--no-roll-forward")
	s.start(s.members...)
	s.add()
	s.hasEverything()
	s.trimToFiles() // The new epoch moves to files in its turn.
	kill(s.members...)
	s.start(s.members...)
	s.add()
	s.hasEverything()
}

// notAllReady matches the refusals of a change of members during an election, or while one is slow to answer.
var notAllReady = regexp.MustCompile("every other member must be ready|not part of a working quorum")

// onceAllAreReady repeats a command while it gets such a refusal. Any other error ends the test.
func (s *scene) onceAllAreReady(args ...string) {
	s.t.Helper()
	clustertest.Eventually(s.t, clustertest.Patience, func() error {
		_, err := s.tidemark(args...)
		if err != nil && !notAllReady.MatchString(err.Error()) {
			s.t.Fatal(err)
		}
		return err
	})
}

func TestNewMembersTakeOverACheckpointInFilesFromAllTheOld(t *testing.T) {
	s := newScene(t, clustertest.Options{StoreFlags: shortLog})
	s.trimToFiles()
	added := s.startNewcomers("store-3", "store-4", "store-5")
	for _, n := range added {
		s.onceAllAreReady("member", "add", n.name, "--url", n.url, "--peer-url", n.peerURL, "--stores", s.members[0].URL)
	}
	for _, m := range s.members {
		s.onceAllAreReady("member", "remove", m.Name, "--stores", added[0].url)
		s.must(m.Wipe())
	}
	for _, n := range added {
		s.countsMembers(n.url, 3)
		if got := s.listed(&cluster.Node{URL: n.url}, table); len(got) != len(s.segments) {
			t.Errorf("%s lists %d segments, want %d", n.name, len(got), len(s.segments))
		}
	}
}
