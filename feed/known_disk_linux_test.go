package feed_test

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/tidemark/tidemark/feed"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestAFollowerStartsOnADiskThatHangs(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	dir := t.TempDir()
	floor := filepath.Join(dir, "floor")
	testkit.Check(syscall.Mkfifo(floor, 0o600))
	opened := make(chan error, 1)
	go func() {
		_, err := feed.New(feed.Config{Name: "r", Identity: "test", Stores: []string{"http://127.0.0.1:0"}, Dir: dir})
		opened <- err
	}()
	// This waits for the follower to open the pipe. Its read then hangs until the pipe is closed.
	pipe := testkit.Must(os.OpenFile(floor, os.O_WRONLY, 0))
	testkit.Check(os.Remove(floor))
	time.Sleep(11 * time.Second) // Longer than a feed waits for its disk as it stops.
	hung := len(opened) == 0
	testkit.Check(pipe.Close())
	testkit.Check(<-opened)
	testkit.KnownBug(t, "a follower whose disk hangs does not start", hung)
}
