package clustertest

import (
	"fmt"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/gofrs/flock"

	"github.com/tidemark/tidemark/internal/testkit"
)

// coresPerCluster is what a small cluster needs under the race detector for
// its heartbeats and elections to keep time.
const coresPerCluster = 2

// holders has the name of each test of this process that holds a share.
var holders sync.Map

// Reserve waits for a share of the machine, and holds it until the test ends.
// go test runs packages as separate processes, so the shares are file locks.
//
// A test holds one share however many clusters it and its subtests start:
// waiting for a second while holding the first could wait for ever.
func Reserve(t testing.TB) {
	t.Helper()
	testkit.Slow(t)
	name := t.Name()
	for above := name; ; above = above[:strings.LastIndex(above, "/")] {
		if _, held := holders.Load(above); held {
			return
		}
		if !strings.Contains(above, "/") {
			break
		}
	}
	// A quarter of the machine is left for the builds, and for the tests that take no share.
	shares := max(1, runtime.NumCPU()*3/4/coresPerCluster)
	dir, err := sharedDir(fmt.Sprint("shares-", shares))
	Must(t, err)
	// Only the test at the head of the queue polls. Otherwise a test that has
	// just ended hands its share to its successor, and the rest starve.
	head := flock.New(filepath.Join(dir, "queue"))
	Must(t, head.Lock())
	defer head.Close()
	for i := 0; ; i++ {
		lock := flock.New(filepath.Join(dir, fmt.Sprint(i%shares)))
		got, err := lock.TryLock()
		Must(t, err)
		if got {
			holders.Store(name, true)
			t.Cleanup(func() {
				holders.Delete(name)
				_ = lock.Close()
			})
			return
		}
		if (i+1)%shares == 0 {
			time.Sleep(50 * time.Millisecond)
		}
	}
}
