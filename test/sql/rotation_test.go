package sql

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/protocol/holdings"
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
	_, err := f.cluster.Store().Apply(t.Context(), client.Change{Ops: []client.Op{move}, IfVersion: &read})
	if !strings.Contains(fmt.Sprint(err), holdings.OtherData) {
		t.Errorf("got %v", err)
	}
}
