package store_test

import (
	"context"
	"encoding/json"
	"net/http"
	"os/exec"
	"sync"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/backoff"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
)

// Before its first version a store has no format and no date, and a write can name no base.
func TestNoReadShowsAStoreBeforeItsFirstVersion(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Stores: 1})
	member := c.Node("store:0")
	member.Kill()
	clustertest.Must(t, member.Wipe())
	clustertest.Must(t, exec.Command(c.Binary(), "init", "--dir", member.Dir, "--name", member.Name, "--identity", c.Identity()).Run())
	ctx, cancel := context.WithTimeout(t.Context(), clustertest.Patience)
	defer cancel()
	var readers sync.WaitGroup
	for range 8 {
		readers.Go(func() {
			var state client.Upgrade
			// The Go client would wait too long between attempts to be among the first.
			for backoff.Sleep(ctx, time.Millisecond) && !readOnce(member.URL+"/v1/upgrade", &state) {
			}
			if state.Version == 0 || !state.Finished {
				t.Errorf("the first read gave %+v", state)
			}
		})
	}
	if err := member.Start(); err != nil {
		t.Error(err)
		cancel()
	}
	readers.Wait()
}

func readOnce(url string, into any) bool {
	reply, err := http.Get(url)
	if err != nil {
		return false
	}
	defer reply.Body.Close()
	return reply.StatusCode == http.StatusOK && json.NewDecoder(reply.Body).Decode(into) == nil
}
