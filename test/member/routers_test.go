package member_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
)

func TestRestoreRollsForwardFromARouterThatHasRestarted(t *testing.T) {
	s := newScene(t, clustertest.Options{})
	file, router, first := s.backup(), s.Node("router:0"), s.members[0]
	s.wipe(s.Nodes(cluster.Router)...)
	s.add()
	s.start(router) // It saves its first placement at once.
	clustertest.Eventually(t, clustertest.Patience, func() error {
		_, err := os.Stat(filepath.Join(router.Dir, "checkpoint"))
		return err
	})
	s.wipe(s.members...)
	router.Kill()
	s.start(router)
	clustertest.Eventually(t, clustertest.Patience, func() error {
		status, err := router.Status(t.Context())
		if err == nil && status.Ready {
			err = fmt.Errorf("it is ready without a store: %+v", status)
		}
		return err
	})
	if report := s.newEpoch("restore", file, "--dir", first.Dir, "--name", first.Name, "--routers", router.URL); report.Using < s.latest {
		t.Fatalf("after version %d, the report is %+v", s.latest, report)
	}
	s.start(s.All()...)
	s.add()
	s.hasEverything()
	if view, err := s.Store().CurrentCluster(t.Context()); err != nil || view.Date == 0 {
		t.Errorf("the backup's date was lost, so retention has stopped: %v", err)
	}
}

func TestRestoreRefusesWhileARouterWithLaterChangesIsTooBusyToSendThem(t *testing.T) {
	s := newScene(t, clustertest.Options{})
	file := s.backup()
	status, err := s.members[0].Status(t.Context())
	s.must(err)
	kill(s.All()...)
	busy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/status" {
			fmt.Fprintf(w, `{"name":"busy","identity":%q,"version":1000}`, status.Identity)
		} else {
			http.Error(w, "already sending 4 checkpoints", http.StatusTooManyRequests)
		}
	}))
	defer busy.Close()
	s.fails("has served version 1000", "restore", file, "--dir", s.members[0].Dir, "--routers", busy.URL)
	s.newEpoch("restore", file, "--dir", s.members[0].Dir, "--routers", busy.URL, "--no-roll-forward")
}

func TestRecoverAsksTheRoutersThatItsFolderKnows(t *testing.T) {
	s := newScene(t, clustertest.Options{})
	for _, member := range s.members {
		clustertest.Eventually(t, clustertest.Patience, func() error {
			_, err := os.Stat(filepath.Join(member.Dir, "routers.json"))
			return err
		})
	}
	ahead, behind := s.leaveUnequal()
	s.wipe(ahead)
	s.must(s.WaitVersion(s.patient(), s.latest))
	if report := s.recoverAlone(behind); report.Using < s.latest {
		t.Fatalf("after version %d, the report is %+v", s.latest, report)
	}
}
