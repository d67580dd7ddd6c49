package cli

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
)

// runIn runs a program that must succeed, and returns its output.
func runIn(t *testing.T, dir string, env []string, name string, args ...string) string {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), name, args...)
	var stderr strings.Builder
	cmd.Dir, cmd.Env, cmd.Stderr = dir, append(os.Environ(), env...), &stderr
	out, err := cmd.Output()
	if err != nil {
		t.Fatalf("%s %q: %v\n%s%s", name, args, err, out, &stderr)
	}
	return strings.TrimSpace(string(out))
}

// release builds and unpacks the release archive, and returns the program in it.
func release(t *testing.T) string {
	clustertest.Binary(t) // Ties the test's cached result to the source.
	clustertest.Reserve(t)
	dir := t.TempDir()
	archive := runIn(t, "../..", []string{"DIST=" + dir}, "deploy/release")
	runIn(t, dir, nil, "tar", "-xzf", archive)
	return filepath.Join(strings.TrimSuffix(archive, ".tar.gz"), "tidemark")
}

func TestTheReleaseArchiveRunsTheDemoFromAnyFolder(t *testing.T) {
	t.Parallel()
	program, elsewhere := release(t), t.TempDir()
	contains(t, program, "/tidemark-"+strings.Fields(runIn(t, elsewhere, nil, program, "version"))[1]+"-")
	runIn(t, filepath.Dir(program), nil, "bash", "-n", "completions/tidemark.bash")
	contains(t, runIn(t, elsewhere, nil, program, cobra.ShellCompRequestCmd, "lab", "fault", "re"), "rewind")
	runIn(t, elsewhere, nil, program, "demo")

	// The README's commands need the source. These settings reuse what the release compiled.
	runIn(t, filepath.Dir(program), []string{"CGO_ENABLED=0", "GOFLAGS=-trimpath"}, "go", "run", "./cmd/tidemark", "version")
}
