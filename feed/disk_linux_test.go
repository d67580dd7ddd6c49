package feed_test

import (
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/tidemark/tidemark/feed"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestAFollowerStartsInAFolderThatItCannotWrite(t *testing.T) {
	t.Chdir(t.TempDir())
	testkit.Check(os.Mkdir("trail", 0o755))
	testkit.Check(os.Chmod(".", 0o555))
	defer func() { testkit.Check(os.Chmod(".", 0o755)) }()
	opened := make(chan error)
	go func() {
		runtime.LockOSThread()      // The thread ends with this goroutine.
		_ = syscall.Setfsuid(65534) // Modes do not bind root. Any other user stays as it is.
		_, err := feed.New(feed.Config{Name: "r", Identity: "test", Stores: []string{"http://unused"}, Dir: "."})
		opened <- err
	}()
	if err := <-opened; err != nil {
		t.Error(err)
	}
}

func TestADiskThatHangsStopsNeitherTheFeedNorItsShutdown(t *testing.T) {
	store, dir := newStore(t), t.TempDir()
	floor := filepath.Join(dir, "floor")
	f := followPrepared(t, store, feed.Config{Dir: dir}, func(f *feed.Feed) { f.WaitForDisk(time.Millisecond) })
	f.reach(store)
	// To open a pipe for writing waits for a reader.
	testkit.Check(syscall.Mkfifo(floor+".hung", 0o600))
	testkit.Check(os.Rename(floor+".hung", floor))
	store.Put("clicks", "a")
	head := f.reach(store).Snapshot.Version()
	f.until("a floor to write", func(s feed.Stats) bool { return s.Floor == head })

	stopped := make(chan struct{})
	go func() { f.stop(); close(stopped) }()
	select {
	case <-stopped:
	case <-time.After(patience):
		t.Error("Run waits for the disk")
	}
	reader := testkit.Must(os.OpenFile(floor, os.O_RDWR, 0))
	defer reader.Close()
	f.AwaitDisk()
}
