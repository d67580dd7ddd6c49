package sim

import (
	"os"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/netx/httpx"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/test/sim/world"
)

// takeClientsShare opens files until only the reserve is left. They stand for
// the connections of waiting writers, since simulated ones take no descriptor.
func takeClientsShare(limit int) (release func()) {
	var files []*os.File
	// A few more are taken, since members close files of their own meanwhile.
	for last := 0; last < limit-httpx.Reserve()*7/8; last = int(files[len(files)-1].Fd()) {
		files = append(files, testkit.Must(os.Open(os.DevNull)))
	}
	return func() {
		for _, f := range files {
			testkit.Check(f.Close())
		}
	}
}

func TestMembersReachEachOtherWhileClientsHaveTheirWholeShareOfDescriptors(t *testing.T) {
	const limit = 1024
	world.Run(t, world.Config{Descriptors: limit}, func(t *testing.T, w *world.World) {
		// Only members make calls from here on.
		w.Routers[0].Kill()
		for _, s := range w.Servers() {
			s.Kill()
		}
		time.Sleep(10 * time.Second)
		if n := httpx.TurnedAway(); n > 0 {
			t.Fatalf("with descriptors to spare, %d connections were turned away", n)
		}

		defer takeClientsShare(limit)()
		late := w.Client("late")
		if reply, err := late.HTTP.Get(late.URLs[0] + "/v1/status"); err == nil {
			reply.Body.Close()
			t.Fatal("one client too many was let in")
		}
		time.Sleep(time.Second)
		before := httpx.TurnedAway()
		time.Sleep(5 * time.Second)
		testkit.KnownBug(t, "members turn each other's calls away, as they do clients'", httpx.TurnedAway() > before)
	})
}
