package clustertest

import (
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/tidemark/tidemark/internal/testkit"
)

// Release builds a released commit's program from the repository's history, for a package in test/.
func Release(t *testing.T, commit string) string {
	testkit.Slow(t)
	if exec.CommandContext(t.Context(), "git", "cat-file", "-e", commit+"^{commit}").Run() != nil {
		t.Skipf("needs git, and a clone that has commit %s", commit)
	}
	source, program := t.TempDir(), filepath.Join(t.TempDir(), "tidemark")
	archive := filepath.Join(t.TempDir(), "source.tar")
	for _, args := range [][]string{
		{"git", "-C", "../..", "archive", "-o", archive, commit},
		{"tar", "-C", source, "-xf", archive},
		{"go", "build", "-C", source, "-trimpath", "-buildvcs=false", "-o", program, "./cmd/tidemark"},
	} {
		if out, err := exec.CommandContext(t.Context(), args[0], args[1:]...).CombinedOutput(); err != nil {
			t.Fatalf("%q: %v\n%s", args, err, out)
		}
	}
	return program
}
