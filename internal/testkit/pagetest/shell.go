package pagetest

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/testkit"
)

// patience is there to end a hang, not to time anything.
const patience = 3 * time.Minute

// A Shell runs commands in a folder of its own, and keeps their variables from one to the next.
type Shell struct {
	t   *testing.T
	dir string
}

// New returns a shell whose folder is on the PATH, and has a link of each name to its target:
// the program, the cluster's folder, and whatever else the page has had its reader make.
func New(t *testing.T, links map[string]string) Shell {
	t.Helper()
	for _, program := range []string{"bash", "curl", "jq"} {
		if _, err := exec.LookPath(program); err != nil {
			t.Skip(err)
		}
	}
	s := Shell{t, t.TempDir()}
	for name, target := range links {
		testkit.Check(os.Symlink(testkit.Must(filepath.Abs(target)), filepath.Join(s.dir, name)))
	}
	testkit.Check(os.WriteFile(filepath.Join(s.dir, ".variables"), nil, 0o600))
	return s
}

// Run runs all of a page's examples, in order.
func (s Shell) Run(path string) {
	s.t.Helper()
	s.run(path, slices.Concat(s.read(path)...))
}

// RunFirst runs only a page's first example.
func (s Shell) RunFirst(path string) {
	s.t.Helper()
	s.run(path, s.read(path)[0])
}

func (s Shell) read(path string) [][]step {
	s.t.Helper()
	blocks := parse(string(testkit.Must(os.ReadFile(path))))
	if len(blocks) == 0 {
		s.t.Fatalf("%s has no example", path)
	}
	return blocks
}

// run repeats each command until it does what the page shows, since a reader types more slowly than
// changes spread. So a command on a page must be safe to repeat.
func (s Shell) run(path string, steps []step) {
	s.t.Helper()
	for _, step := range steps {
		for deadline := time.Now().Add(patience); ; time.Sleep(200 * time.Millisecond) {
			output, err := s.execute(step.command)
			if step.accepts(output, err != nil) {
				break
			}
			s.t.Logf("$ %s%s(%v)", step.command, output, err)
			if time.Now().After(deadline) {
				s.t.Fatalf("%s shows instead:\n%s", path, step.shown)
			}
		}
	}
}

func (s Shell) execute(command string) (string, error) {
	ctx, cancel := context.WithTimeout(s.t.Context(), patience)
	defer cancel()
	cmd := exec.CommandContext(ctx, "bash", "-ec", ". ./.variables; set -ao pipefail\n"+command+"export -p >.variables")
	cmd.Dir = s.dir
	// The race detector otherwise sleeps for a second at each exit.
	cmd.Env = []string{"PATH=" + s.dir + ":" + os.Getenv("PATH"), "HOME=" + s.dir, "GORACE=atexit_sleep_ms=0"}
	cmd.WaitDelay = patience
	output, err := cmd.CombinedOutput()
	return string(output), err
}
