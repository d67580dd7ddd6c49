package cluster

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/testkit"
)

func TestANodeHasStoppedWhenPauseReturns(t *testing.T) {
	cmd := exec.CommandContext(t.Context(), "sleep", "600")
	testkit.Check(cmd.Start())
	t.Cleanup(func() { _ = cmd.Wait() }) // It is killed as the test ends.
	var n Node
	n.process.Store(&process{Process: cmd.Process})
	for range 200 {
		n.Pause()
		if stat := testkit.Must(os.ReadFile(fmt.Sprintf("/proc/%d/stat", cmd.Process.Pid))); !strings.Contains(string(stat), ") T ") {
			t.Fatalf("it still runs: %.40s", stat)
		}
		n.Resume()
	}
}
