package sql

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestAStreamIsNotMovedToAServerThatSeesAnotherFileAndNoBookmark(t *testing.T) {
	f := newFeed(t)
	read := f.head()
	file := testkit.Must(os.OpenFile(f.path("_streams/0"), os.O_APPEND|os.O_WRONLY, 0))
	testkit.Must(file.WriteString(`{"n":1,"tenant":0}` + "\n"))
	testkit.Check(file.Close())
	clustertest.Eventually(t, clustertest.Patience, func() error {
		if f.head() == read {
			return errors.New("no version has recorded the first row")
		}
		return nil
	})
	f.save("_rotated/0", []byte(streamHeader+`{"n":2,"tenant":0}`+"\n"))
	testkit.Check(os.Remove(f.link(1)))
	testkit.Check(os.Symlink(f.path("_rotated"), f.link(1)))

	servers, segment := f.cluster.Nodes(cluster.Server), f.growing("live", 0, 0)
	move := client.Op{Op: client.OpMove, Segment: client.Segment{Table: "live", Name: segment.Name}, From: servers[0].Name, To: servers[1].Name}
	// The record is no change that a guarded writer must hear of.
	change := testkit.Must(json.Marshal(client.Change{Ops: []client.Op{move}, IfVersion: &read}))
	// The Go client would repeat it for as long as the load fails.
	resp := testkit.Must(http.Post(f.cluster.Store().URLs[0]+"/v1/changes", "application/json", bytes.NewReader(change)))
	defer resp.Body.Close()
	if body := string(testkit.Must(io.ReadAll(resp.Body))); !strings.Contains(body, "it loaded other data") {
		t.Errorf("got %s", body)
	}
}
