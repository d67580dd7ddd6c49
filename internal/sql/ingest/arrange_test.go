package ingest

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/sql/mirror"
	"github.com/tidemark/tidemark/internal/store/upgrade"
	"github.com/tidemark/tidemark/internal/testkit"
)

// A new table starts at the records that Kafka will delete next, and its servers may need minutes to read on from there.
func TestABacklogIsSavedWhileServersStillReadIt(t *testing.T) {
	member := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost {
			w.WriteHeader(http.StatusServiceUnavailable)
			fmt.Fprint(w, `{"error":"no server confirmed","code":"unconfirmed"}`)
			return
		}
		w.Header().Set(client.VersionHeader, "1")
		fmt.Fprintf(w, `{"version":1,"ready":true,"quorum":true,"format":%d,"digest":"0"}`, upgrade.Format7)
	}))
	defer member.Close()
	r := newRig(t, day)
	r.table, r.sealers, r.SealBytes = table{}, map[string]*sealer{}, 1
	r.Store = &client.Store{URLs: []string{member.URL}}
	mirror.AwaitLoads(r.Store)
	r.topic.Produce(0, first, second)

	starting, started := context.WithCancel(r.ctx)
	if err := r.arrange(starting); !mirror.MayPassLater(err) {
		t.Fatalf("the table was made with %v", err)
	}
	started() // That of `up` ends too, once it is ready.
	if len(r.sealers) != 1 {
		t.Fatalf("it has %d sealers", len(r.sealers))
	}
	clustertest.Eventually(t, clustertest.Patience, func() error {
		if files := testkit.Must(filepath.Glob(r.Folder.URI("0-0-to-2-*.parquet"))); len(files) != 1 {
			return fmt.Errorf("it has saved %v", files)
		}
		return nil
	})

	// Once the segment is listed, the same sealer goes on, since another would find nothing to read.
	listed := r.proposed[0]
	early := r.sealers[listed.name]
	r.table.growing, r.proposed = []growing{listed}, nil
	if err := r.employSealers(r.ctx); err != nil || r.sealers[listed.name] != early {
		t.Errorf("the sealer was replaced, or says %v", err)
	}
}
