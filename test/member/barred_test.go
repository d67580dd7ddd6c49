package member_test

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
)

func TestARestoreWithNoCertificateDoesNotPassOverTheRouters(t *testing.T) {
	s := newScene(t, clustertest.Options{Stores: 1, TLS: true})
	file, member := s.backup(), s.members[0]
	s.add()
	s.must(s.WaitVersion(s.patient(), s.latest))
	member.Kill()
	out, err := exec.CommandContext(s.patient(), s.Binary(), "restore", file, "--dir", member.Dir).CombinedOutput()
	if err == nil || !strings.Contains(string(out), "--tls-dir") {
		t.Errorf("restore gave %v:\n%s", err, out)
	}
}
