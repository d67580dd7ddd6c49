package consensus

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/testkit"
)

// A folder in a file's place makes the step that writes it fail, which leaves what a crash there would.
func TestASeedThatIsCutShortLeavesTheEarlierOneOrTheNewOne(t *testing.T) {
	t.Parallel()
	for _, blocked := range []string{"seed.next-2000", recordFile, seedFile} {
		dir := t.TempDir()
		at := testkit.Must(OpenOffline(dir, "store-0", "identity"))
		testkit.Check(at.Seed(1000, 1000, strings.NewReader("1000")))
		path, saved := filepath.Join(dir, blocked), filepath.Join(t.TempDir(), "saved")
		existed := os.Rename(path, saved) == nil
		testkit.Check(os.Mkdir(path, 0o700))
		failed := at.Seed(2000, 2000, strings.NewReader("2000")) != nil
		testkit.Check(at.Close())
		if testkit.Check(os.Remove(path)); existed {
			testkit.Check(os.Rename(saved, path))
		}

		at = testkit.Must(OpenOffline(dir, "", ""))
		seed, found := at.OwnSeed()
		content, _ := os.ReadFile(seed.Path)
		if want := map[uint64]string{1000: "1000", 2000: "2000"}[at.Epoch]; !failed || !found || seed.FirstID != at.Epoch || string(content) != want {
			t.Errorf("cut short (%v) at %s, epoch %d has the seed %+v with %q", failed, blocked, at.Epoch, seed, content)
		}
		if left, _ := filepath.Glob(filepath.Join(dir, "*.next-*")); len(left) > 0 {
			t.Errorf("cut short at %s, it leaves %v", blocked, left)
		}
		testkit.Check(at.Close())
	}
}
