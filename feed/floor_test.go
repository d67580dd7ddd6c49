package feed_test

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/tidemark/tidemark/feed"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestAFollowerDoesNotStartWithoutAFloorThatItCannotRead(t *testing.T) {
	t.Parallel()
	f := newForked(t, false)
	f.stop()
	f.rewind()
	floor := filepath.Join(f.cfg.Dir, "floor")
	testkit.Check(os.Rename(floor, floor+".kept"))
	testkit.Check(os.Symlink("floor", floor)) // A loop fails for root too.
	_, err := feed.New(feed.Config{Name: "r", Identity: f.store.Identity, Stores: f.store.URLs(), Dir: f.cfg.Dir})
	if !errors.Is(err, syscall.ELOOP) {
		t.Fatalf("New gave %v, want the error of the read", err)
	}

	testkit.Check(os.Rename(floor+".kept", floor))
	f.restart()
	f.staysBehind()
}
