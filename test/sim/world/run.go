package world

import (
	"context"
	"flag"
	"log/slog"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
	_ "unsafe" // For go:linkname.

	"github.com/tidemark/tidemark/internal/feed/bootclock"
	"github.com/tidemark/tidemark/internal/testkit"
)

var showLogs = flag.Bool("logs", false, "print the log of every simulated node")

const (
	inChild = "TIDEMARK_SIMULATION"
	// stuckAfter is in real time. The simulated clock stops for good if a goroutine sleeps with a mutex that another wants.
	stuckAfter = 10 * time.Minute
)

// etcd's watches wait on this channel, which never closes. It is made outside the
// bubble, so the wait would keep the clock from moving. A nil one does not.
//
//go:linkname neverDone go.etcd.io/etcd/client/v3.valCtxCh
var neverDone chan struct{}

// Run plays a scenario in a new world, and fails the test for any violation that the scenario has not taken by [World.Violations].
//
// It runs the test again in a process of its own, so call it once in a test or subtest, and do everything inside scenario.
// Pools and the boot clock belong to a process, and two bubbles cannot share them.
func Run(t *testing.T, cfg Config, scenario func(t *testing.T, w *World)) {
	testkit.Slow(t)
	if os.Getenv(inChild) == "" {
		t.Parallel()
		runChild(t)
		return
	}
	if !*showLogs {
		slog.SetDefault(slog.New(slog.DiscardHandler))
	}
	if cfg.Descriptors > 0 {
		testkit.Check(syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: cfg.Descriptors, Max: cfg.Descriptors}))
	}
	neverDone = nil
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(time.Date(2027, 1, 4, 12, 0, 0, 0, time.UTC)))
		bootclock.Simulate()
		w := newWorld(t, cfg)
		defer func() {
			w.stop()
			if t.Failed() || testing.Verbose() {
				t.Log("trace:\n" + w.Model.Trace())
			}
		}()
		w.start()
		scenario(t, w)
		for _, v := range w.Violations() {
			t.Error("violation:", v)
		}
	})
}

func runChild(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), stuckAfter)
	defer cancel()
	args := []string{"-test.run=^" + strings.ReplaceAll(regexp.QuoteMeta(t.Name()), "/", "$/^") + "$"}
	flag.Visit(func(f *flag.Flag) {
		if !strings.HasPrefix(f.Name, "test.") {
			args = append(args, "-"+f.Name+"="+f.Value.String())
		}
	})
	if testing.Verbose() {
		args = append(args, "-test.v")
	}
	child := exec.CommandContext(ctx, testkit.Must(os.Executable()), args...)
	// With GOGC set, members leave the collector's pace alone. One thread is quickest, since little happens at once.
	child.Env = append(os.Environ(), inChild+"=1", "GOGC=400", "GOMAXPROCS=1", "TMPDIR="+t.TempDir())
	child.Cancel = func() error { return child.Process.Signal(syscall.SIGQUIT) } // It then prints its goroutines.
	output, err := child.CombinedOutput()
	t.Logf("%s", output)
	if err != nil || strings.Contains(string(output), "no tests to run") {
		t.Errorf("the simulation failed: %v", err)
	}
}
