package sql

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/testkit"
)

// killChildren ends a gateway's workers.
func killChildren(pid int) {
	for _, file := range testkit.Must(filepath.Glob("/proc/[0-9]*/status")) {
		if status, _ := os.ReadFile(file); strings.Contains(string(status), fmt.Sprintf("\nPPid:\t%d\n", pid)) {
			_ = unix.Kill(testkit.Must(strconv.Atoi(filepath.Base(filepath.Dir(file)))), unix.SIGKILL) // It may have ended.
		}
	}
}

func TestAGatewayThatCanStartNoWorkerIsOutUntilItCan(t *testing.T) {
	t.Parallel()
	c := start(t, cluster.Options{Stores: 1, Routers: 2, Servers: 1})
	url, pid := c.Manifest().Gateways[0].URL, c.Node("router:0").PID()
	probeGives := func(want int) error {
		response := testkit.Must(http.Get(url + "/readyz"))
		defer response.Body.Close()
		if response.StatusCode != want {
			return fmt.Errorf("/readyz gives %s", response.Status)
		}
		return nil
	}
	var usual unix.Rlimit
	testkit.Check(unix.Prlimit(pid, unix.RLIMIT_STACK, nil, &usual))
	testkit.Check(unix.Prlimit(pid, unix.RLIMIT_STACK, &unix.Rlimit{Cur: 1, Max: usual.Max}, nil)) // No new program gets far on that.
	clustertest.Eventually(t, clustertest.Patience, func() error {
		if testkit.Must(post(url, map[string]any{"sql": "SELECT 1"})).Status == "complete" {
			killChildren(pid)
		}
		return probeGives(http.StatusServiceUnavailable)
	})
	testkit.Check(unix.Prlimit(pid, unix.RLIMIT_STACK, &usual, nil))
	clustertest.Eventually(t, clustertest.Patience, func() error { return probeGives(http.StatusOK) })
}
