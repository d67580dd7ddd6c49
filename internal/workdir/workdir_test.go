package workdir

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/tidemark/tidemark/internal/testkit"
)

const inChild = "WORKDIR_TEST_CHILD"

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

func TestAFolderStaysWhileItsProcessLivesAndGoesOnceThatIsKilled(t *testing.T) {
	if os.Getenv(inChild) != "" {
		d := testkit.Must(New())
		defer d.Remove()
		fmt.Println(d.Path)
		testkit.Must(io.ReadAll(os.Stdin))
		return
	}
	t.Setenv("TMPDIR", t.TempDir())
	unlocked := testkit.Must(os.MkdirTemp("", "tidemark-sync-")) // as the last release makes it
	child := exec.CommandContext(t.Context(), testkit.Must(os.Executable()), "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), inChild+"=1")
	stdin, stdout := testkit.Must(child.StdinPipe()), testkit.Must(child.StdoutPipe())
	defer stdin.Close()
	if err := child.Start(); err != nil {
		t.Fatal(err)
	}
	folder := strings.TrimSpace(testkit.Must(bufio.NewReader(stdout).ReadString('\n')))
	testkit.Must(os.MkdirTemp(folder, "spill"))

	testkit.Must(New()).Remove()
	if !exists(folder) {
		t.Fatal("the folder of a running process was removed")
	}
	_ = child.Process.Kill()
	_ = child.Wait()
	testkit.Must(New()).Remove()
	if left := testkit.Must(os.ReadDir(os.TempDir())); len(left) != 1 || !exists(unlocked) {
		t.Errorf("TMPDIR has %v, and should have only %s", left, unlocked)
	}
}

func TestNoSweepTakesAFolderThatIsBeingMade(t *testing.T) {
	t.Setenv("TMPDIR", t.TempDir())
	var all sync.WaitGroup
	for range 8 {
		all.Go(func() {
			for range 100 {
				d := testkit.Must(New())
				sweep()
				if err := os.WriteFile(filepath.Join(d.Path, "file"), nil, 0o600); err != nil {
					t.Error(err)
				}
				d.Remove()
			}
		})
	}
	all.Wait()
}
