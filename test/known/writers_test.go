package known

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestARefusedChangeIsNotCommittedByAnAttemptWithNoNumber(t *testing.T) {
	c := start(t, 0)
	attempt := func() int {
		const body = `{"id":"once","ops":[{"op":"add","table":"t","segment":"s","replicas":["ext"]}]}`
		resp, err := c.HTTP().Post(c.Node("store:0").URL+"/v1/changes", "application/json", strings.NewReader(body))
		clustertest.Must(t, err)
		defer resp.Body.Close()
		return resp.StatusCode
	}
	// The writer's second attempt arrives first, and is refused for the unknown server.
	if status := attempt(); status != http.StatusBadRequest {
		t.Fatalf("the retry got %d", status)
	}
	clustertest.Apply(t, c, client.Op{Op: client.OpServer, Server: "ext", State: client.Up})
	late := attempt()
	if late >= http.StatusInternalServerError {
		t.Fatalf("the late attempt got %d", late)
	}
	testkit.KnownBug(t, "an attempt that was held up commits after its retry was refused", late == http.StatusOK)
}

func TestARepeatChangesNothingAfterItsVersionHasLeftTheLog(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Stores: 1, Servers: 1, StoreFlags: []string{"--log-keep=5"}})
	segment := client.Segment{Table: "t", Name: "s"}
	send := func() uint64 {
		version, err := c.Store().Apply(t.Context(), client.Change{ID: "once", Ops: []client.Op{add(segment)}})
		clustertest.Must(t, err)
		return version
	}
	first := send()
	if again := send(); again != first {
		t.Fatalf("a prompt repeat gave version %d, and the change %d", again, first)
	}
	dropped := clustertest.Apply(t, c, client.Op{Op: client.OpDrop, Segment: segment})
	var filler int
	clustertest.Eventually(t, clustertest.Patience, func() error {
		filler++
		clustertest.Apply(t, c, add(client.Segment{Table: "filler", Name: fmt.Sprint(filler)}))
		log, err := c.Store().Log(t.Context(), dropped)
		if gone, ok := errors.AsType[*client.Error](err); ok && gone.StatusCode == http.StatusGone {
			return nil
		}
		clustertest.Must(t, err)
		return errors.Join(errors.New("the log has not been trimmed"), log.Close())
	})
	testkit.KnownBug(t, "an id is forgotten with the log, so a very late repeat brings back a dropped segment", send() > dropped)
}
