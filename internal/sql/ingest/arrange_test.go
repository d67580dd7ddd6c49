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
	"github.com/tidemark/tidemark/internal/sql/kafka"
	"github.com/tidemark/tidemark/internal/sql/mirror"
	"github.com/tidemark/tidemark/internal/sql/schema"
	"github.com/tidemark/tidemark/internal/sql/source"
	"github.com/tidemark/tidemark/internal/store/upgrade"
	"github.com/tidemark/tidemark/internal/testkit"
)

// loadingStore has no table, and its servers never finish a load.
func loadingStore(t *testing.T) *client.Store {
	member := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost {
			w.WriteHeader(http.StatusServiceUnavailable)
			fmt.Fprint(w, `{"error":"no server confirmed","code":"unconfirmed"}`)
			return
		}
		w.Header().Set(client.VersionHeader, "1")
		fmt.Fprintf(w, `{"version":1,"ready":true,"quorum":true,"format":%d,"digest":"0"}`, upgrade.Format8)
	}))
	t.Cleanup(member.Close)
	store := &client.Store{URLs: []string{member.URL}}
	mirror.AwaitLoads(store)
	return store
}

// A revert keeps segments that have been sealed since, but takes back the settings that came with them.
func TestRevertedSettingsAreMendedFromTheGrowingSegments(t *testing.T) {
	r := newRig(t, day)
	r.Store, r.sealers = loadingStore(t), map[string]*sealer{}
	r.table.settings = testkit.Must((&schema.Table{Columns: kafka.OwnColumns, Time: kafka.TimeColumn}).Replacing(nil))
	r.table.settings[settingTopic] = r.Topic
	r.Folder = testkit.Must(source.At(filepath.Dir(filepath.Dir(r.table.growing[0].Columns))))

	testkit.Check(r.propose(r.ctx))
	change := r.pending.Swap(nil)
	if change == nil || len(change.Ops) != 1 {
		t.Fatalf("it proposes %+v", change)
	}
	r.table.settings = change.Ops[0].Settings
	if mended := testkit.Must(schema.Of(r.table.settings)); mended.Place(day.Name) < 0 || mended.Time != day.Name {
		t.Errorf("the table becomes %+v", mended)
	}
	if err := r.propose(r.ctx); err != nil || r.pending.Load() != nil {
		t.Errorf("it then proposes %+v, %v", r.pending.Load(), err)
	}
}

// A new table starts at the records that Kafka will delete next, and its servers may need minutes to read on from there.
func TestABacklogIsSavedWhileServersStillReadIt(t *testing.T) {
	r := newRig(t, day)
	r.table, r.sealers, r.SealBytes = table{}, map[string]*sealer{}, 1
	r.Store = loadingStore(t)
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
