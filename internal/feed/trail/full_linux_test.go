package trail

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
)

func TestAFullDiskPushesNoStepOutOfATrail(t *testing.T) {
	trail := New(t.TempDir())
	trail.origins.budget = 64 << 10
	s := put(trail, placement.Empty(0), "kept", 1)
	trail.Served(s)
	testkit.Check(trail.Flush())
	aside := filepath.Join(t.TempDir(), "aside")
	for range 40 {
		if trail.origins.current == "" {
			t.Fatal("it gave up a file to which nothing was written, and each new one takes from the budget")
		}
		path := filepath.Join(trail.dir, trail.origins.current)
		testkit.Check(os.Rename(path, aside))
		testkit.Check(os.Symlink("/dev/full", path))
		s = put(trail, s, fmt.Sprint("lost at ", s.Version()), 1)
		trail.Served(s)
		if trail.Flush() == nil {
			t.Fatal("the disk is not full")
		}
		testkit.Check(os.Rename(aside, path))
	}
	trail.Served(put(trail, s, "after", 1))
	has(t, trail, trail.WriteOrigins, "1 kept", "42 after")
}
