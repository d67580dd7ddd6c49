package member_test

import (
	"encoding/json"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/store/backup"
)

// leaveUnequal stops every member, and wipes the one that it does not return. Of
// the other two, only ahead has the last change.
func (s *scene) leaveUnequal() (ahead, behind *cluster.Node) {
	lost, others := s.leader()
	ahead, behind = others[0], others[1]
	s.hasEverything()
	behind.Kill()
	s.add(lost)
	kill(ahead, lost)
	s.wipe(lost)
	return ahead, behind
}

func TestRecoverRefusesWhileAMemberWillNotSayHowLongItsLogIs(t *testing.T) {
	s := newScene(t, clustertest.Options{TLS: true})
	ahead, behind := s.leaveUnequal()
	s.start(ahead)
	s.givesReason(ahead, "tidemark recover")
	writer := filepath.Join(filepath.Dir(s.Network().Config().TLSDir), "writer")
	for _, credentials := range [][]string{{"--tls-dir", writer}, nil} {
		out, err := exec.CommandContext(s.patient(), s.Binary(), append([]string{"recover", "--dir", behind.Dir}, credentials...)...).CombinedOutput()
		if err == nil || !strings.Contains(string(out), ahead.Name) || !strings.Contains(string(out), "--tls-dir") {
			t.Fatalf("with %v, recover gave %v:\n%s", credentials, err, out)
		}
	}
}

func TestMemberWithALongerLogDoesNotFollowARecoveryThatMissedIt(t *testing.T) {
	s := newScene(t, clustertest.Options{})
	ahead, behind := s.leaveUnequal()
	if report := s.newEpoch("recover", "--dir", behind.Dir, "--overrule", "--no-roll-forward"); report.Unasked[ahead.PeerURL] == "" {
		t.Errorf("the report does not name %s as not compared: %v", ahead.Name, report.Unasked)
	}
	s.start(behind, ahead)
	s.givesReason(behind, ahead.Name+" has a longer log")
	ahead.Kill()
	s.recoverAlone(ahead)
	s.start(ahead)
	s.add(ahead, behind)
	s.hasEverything()
}

func TestRecoveryCanBeRepeated(t *testing.T) {
	s := newScene(t, clustertest.Options{})
	ahead, behind := s.leaveUnequal()
	s.recoverAlone(ahead, "--no-roll-forward")
	s.recoverAlone(ahead, "--no-roll-forward", founders(behind))
	s.start(ahead)
	s.givesReason(ahead, "must be up to start the restored store")
	s.fails(ahead.Name+" has a longer log", "recover", "--dir", behind.Dir)
	s.start(behind)
	s.add(ahead, behind)
	s.hasEverything()
}

func TestRepeatedRecoveryKeepsWhatTheFirstTookFromARouter(t *testing.T) {
	s := newScene(t, clustertest.Options{})
	ahead, behind := s.leaveUnequal()
	s.wipe(ahead)
	s.must(s.WaitVersion(s.patient(), s.latest))
	s.recoverAlone(behind, "--routers", urls(s.Nodes(cluster.Router)))
	s.wipe(s.Nodes(cluster.Router)...)
	s.recoverAlone(behind, founders(ahead))
	s.start(append(s.Nodes(cluster.Router), behind, ahead)...)
	s.add(behind)
	s.hasEverything()
}

func TestDryRunGivesItsReportAndTheRefusal(t *testing.T) {
	s := newScene(t, clustertest.Options{})
	file, first := s.backup(), s.members[0]
	first.Kill()
	s.add(s.members[1:]...)
	out, err := s.tidemark("restore", file, "--dir", first.Dir, "--dry-run", "--json")
	if err == nil || !strings.Contains(err.Error(), "still has a quorum") {
		t.Errorf("the dry run gave %v", err)
	}
	var report backup.Report
	if err := json.Unmarshal([]byte(out), &report); err != nil || report.ServersAsked != 2 {
		t.Errorf("its report is %q: %v", out, err)
	}
}
