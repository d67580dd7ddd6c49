package sql

import (
	"fmt"
	"net/http"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestAServerThatCanStartNoWorkerCostsNoAnswerAndIsDownUntilItCan(t *testing.T) {
	t.Parallel()
	s := sceneOn(t, cluster.Options{})
	for n := range 8 {
		s.write(fmt.Sprintf("t/%d.parquet", n), "SELECT range AS n FROM range(10)")
	}
	s.sync("t")
	s.check("SELECT sum(n) FROM t")
	server := s.cluster.Node("server:0")
	probeGives := func(want int) error {
		response := testkit.Must(http.Get(server.URL + "/readyz"))
		defer response.Body.Close()
		if response.StatusCode != want {
			return fmt.Errorf("/readyz gives %s", response.Status)
		}
		return nil
	}
	clustertest.Eventually(t, clustertest.Patience, func() error { return probeGives(http.StatusOK) })
	var usual unix.Rlimit
	testkit.Check(unix.Prlimit(server.PID(), unix.RLIMIT_STACK, nil, &usual))
	testkit.Check(unix.Prlimit(server.PID(), unix.RLIMIT_STACK, &unix.Rlimit{Cur: 1, Max: usual.Max}, nil))
	clustertest.Eventually(t, clustertest.Patience, func() error {
		killChildren(server.PID())
		s.check("SELECT sum(n) FROM t") // The scan needs no worker once it has the column.
		s.check("SELECT median(n) FROM t")
		return probeGives(http.StatusServiceUnavailable)
	})
	testkit.Check(unix.Prlimit(server.PID(), unix.RLIMIT_STACK, &usual, nil))
	clustertest.Eventually(t, clustertest.Patience, func() error { return probeGives(http.StatusOK) })
}
