package api

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/tidemark/tidemark/client"
)

func TestADoubtfulParameterIsRefusedAndNeverGuessed(t *testing.T) {
	a := &API{Config: Config{Registerer: prometheus.NewRegistry()}, logLimit: rate.NewLimiter(0, 0)}
	a.metrics = newMetrics(a)
	var got client.ImportOptions
	endpoint := a.serve("POST /v1/import", func(c call) (err error) {
		got, err = c.importOptions()
		return err
	}, []string{"prune", "dry_run", "external", "force"})
	ask := func(query string) int {
		w := httptest.NewRecorder()
		endpoint.ServeHTTP(w, httptest.NewRequest(http.MethodPost, "/v1/import?"+query, nil))
		return w.Code
	}
	for _, query := range []string{"prune=&force=", "prune=true&dry_run=true;", "prune=true&dry_run=%", "dry_run=false&dry_run=true", "prune=yes"} {
		if status := ask(query); status != http.StatusBadRequest {
			t.Errorf("?%s got %d, and was read as %+v", query, status, got)
		}
	}
	if status := ask("prune&force=false&dry_run=true"); status != http.StatusOK || !got.Prune || got.Force || !got.DryRun {
		t.Errorf("sound parameters got %d, and were read as %+v", status, got)
	}
}
