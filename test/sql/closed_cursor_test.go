package sql

import (
	"encoding/json"
	"fmt"
	"net/http"
	"testing"

	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/netx/httpx"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestAStreamStopsHoweverItsCursorEnds(t *testing.T) {
	s := newScene(t)
	for i := range 12 {
		s.write(fmt.Sprintf("wide/%d.parquet", i), fmt.Sprintf("SELECT range AS id FROM range(%d, %d)", i*5000, i*5000+5000))
	}
	s.sync("wide")
	s.check("SELECT count(*) FROM wide")
	running := func() int {
		response := testkit.Must(http.Get(s.cluster.Manifest().Routers[0].URL + "/v1/queries"))
		defer response.Body.Close()
		var listed struct{ Running []json.RawMessage }
		clustertest.Must(t, json.NewDecoder(response.Body).Decode(&listed))
		return len(listed.Running)
	}
	for _, ending := range []string{"CLOSE c", "COMMIT", "SELECT error('x')", "a hang-up"} {
		conn := connect(t, inDuckDBs(s.postgres()))
		for _, sql := range []string{"BEGIN", "DECLARE c CURSOR FOR " + export, "FETCH 10 FROM c"} {
			testkit.Must(conn.Exec(t.Context(), sql))
		}
		if running() == 0 {
			t.Fatal("the answer is not streamed")
		}
		if ending == "a hang-up" {
			clustertest.Must(t, conn.Close(t.Context()))
		} else {
			show(conn, ending)
		}
		clustertest.Eventually(t, httpx.StallTimeout/2, func() error {
			if count := running(); count > 0 {
				return fmt.Errorf("%d statements run after %s", count, ending)
			}
			return nil
		})
	}
}
