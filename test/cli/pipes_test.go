package cli

import (
	"errors"
	"net/http"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/testkit"
)

// unread returns a pipe whose reader has gone.
func unread(t *testing.T) *os.File {
	r, w, err := os.Pipe()
	must(t, errors.Join(err, r.Close()))
	t.Cleanup(func() { w.Close() })
	return w
}

func TestANodeOutlivesTheReaderOfItsLog(t *testing.T) {
	t.Parallel()
	clustertest.Reserve(t)
	sh, url := shell{t: t}, "http://"+testkit.Address(t)
	member := []string{"--dir", t.TempDir(), "--name", "a", "--identity", "pipes"}
	sh.run(append([]string{"init"}, member...)...)
	node := sh.command(t.Context(), append([]string{"store", "--members", "a=" + url, "--peers", "a=http://" + testkit.Address(t)}, member...)...)
	node.Stdout, node.Stderr = unread(t), unread(t)
	must(t, node.Start())
	// It logs several lines before it is ready.
	clustertest.Eventually(t, patience, func() error {
		resp, err := http.Get(url + "/readyz")
		if err != nil {
			return err
		}
		if resp.Body.Close(); resp.StatusCode != http.StatusOK {
			return errors.New(resp.Status)
		}
		return nil
	})
	must(t, errors.Join(node.Process.Signal(syscall.SIGTERM), node.Wait()))
}

func TestACommandWhoseOutputNobodyReadsEndsAsAPipelineExpects(t *testing.T) {
	t.Parallel()
	cmd := shell{t: t}.command(t.Context(), "version")
	cmd.Stdout = unread(t)
	err := cmd.Run()
	if exit, ok := errors.AsType[*exec.ExitError](err); !ok || exit.Sys().(syscall.WaitStatus).Signal() != syscall.SIGPIPE {
		t.Errorf("it ended with %v", err)
	}
}
