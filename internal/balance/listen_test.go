package balance

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/heat"
)

func TestAMemberOfAnOlderBuildStillGivesTheHeatAndIsAskedForNoMore(t *testing.T) {
	var ring heat.Ring
	ring.Add(time.Unix(1000, 0), "s0", heat.Report{Workers: 1, Each: 1}.Encode())
	var refused atomic.Int32
	store := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Query().Has("open") {
			refused.Add(1)
			http.Error(w, `{"code":"malformed","error":"unknown parameter"}`, http.StatusBadRequest)
			return
		}
		_, _ = w.Write(ring.After(time.Unix(1001, 0), 0)[0]) // The client's error would say so.
	}))
	defer store.Close()
	r := &runner{Options: Options{Store: &client.Store{URLs: []string{store.URL}}}}
	for range 3 {
		if seconds, err := r.askHeat(t.Context()); err != nil || len(seconds) != 1 {
			t.Fatalf("it got %v, and %v", seconds, err)
		}
	}
	if refused.Load() != 1 {
		t.Errorf("it was refused %d times", refused.Load())
	}
}
