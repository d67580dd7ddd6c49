package sim

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/netx"
	"github.com/tidemark/tidemark/internal/store/consensus/peers"
	"github.com/tidemark/tidemark/internal/store/write/intake"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/test/sim/traffic"
	"github.com/tidemark/tidemark/test/sim/world"
)

// waitFollowers asks the first member, as another would, to wait until its followers serve a version.
func waitFollowers(t *testing.T, w *world.World, version uint64, patience time.Duration) error {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	url := fmt.Sprint(w.Store.URLs[0], peers.Prefix, intake.RoutersPath, "?version=", version)
	request := testkit.Must(http.NewRequestWithContext(ctx, http.MethodGet, url, nil))
	request.Header.Set("Tidemark-Addressee", w.Store.Identity+"/"+w.Members[0].Name)
	reply, err := w.Network("peer").HTTPClient(netx.Stores).Do(request)
	if err != nil {
		return err
	}
	defer reply.Body.Close()
	if reply.StatusCode != http.StatusOK {
		return errors.New(reply.Status)
	}
	return nil
}

func TestWaitFollowersReturnsOnlyOnceTheyServeTheVersion(t *testing.T) {
	world.Run(t, world.Config{Members: 1}, func(t *testing.T, w *world.World) {
		writer, router := traffic.NewWriter(w, "writer"), w.Routers[0]
		write := func(n int) uint64 {
			testkit.Must(writer.Add("clicks", fmt.Sprint("s", n), "a"))
			return w.Model.Head()
		}
		w.Net.Delay(router.Name, 50*time.Millisecond) // So each write is acknowledged before the router has it.
		time.Sleep(3 * time.Second)
		if err := waitFollowers(t, w, w.Model.Head()+1, 5*time.Second); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("for a version that does not exist: %v", err)
		}
		var version uint64
		for n := range 20 {
			if version = write(n); router.Version() >= version {
				t.Fatalf("the router has version %d with no wait", version)
			}
			if err := waitFollowers(t, w, version, time.Second); err != nil || router.Version() != version {
				t.Fatalf("waited for version %d, and the router has %d: %v", version, router.Version(), err)
			}
		}
		router.Kill()
		if err := waitFollowers(t, w, write(20), 5*time.Second); err != nil {
			t.Fatal(err)
		}
		if all := testkit.Must(w.Store.Cluster(t.Context())).Routers; len(all) != 1 || all[0].Connected || all[0].Version != version {
			t.Errorf("a router that has left is listed as %+v", all)
		}
	})
}
