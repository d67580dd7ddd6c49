package roster

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/protocol/holdings"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
)

func TestAServerCanSayWhatTheLastVersionShowsOnIt(t *testing.T) {
	run(t, 2, func(t *testing.T, g *rig) {
		want := func(when string, shown holdings.Digest) {
			t.Helper()
			time.Sleep(2 * holdings.BeatEvery)
			reply := httptest.NewRecorder()
			g.servers[0].holder.Handler().ServeHTTP(reply, httptest.NewRequestWithContext(t.Context(), http.MethodGet, client.HoldingsPath, nil))
			var got holdings.Summary
			testkit.Check(json.Unmarshal([]byte(reply.Header().Get(holdings.SummaryHeader)), &got))
			if want := (holdings.Summary{Version: g.version(), Shown: shown}); got != want {
				t.Errorf("%s, it has %+v, want %+v", when, got, want)
			}
		}
		stage := func(change placement.TableDelta) {
			change.Name = placement.StagedName(table)
			g.write(func(*placement.Snapshot) *placement.Delta {
				return &placement.Delta{Tables: []placement.TableDelta{change}}
			})
		}
		g.put("own", 0)
		var own holdings.Digest
		own.Add(g.segment("own").ID)
		want("after its own change", own)
		g.put("other", 1)
		want("after another server's", own)
		stage(placement.TableDelta{Take: true, Settings: placement.Attrs{}})
		want("while what it keeps may be only staged", holdings.Digest{})
		stage(placement.TableDelta{Drop: true})
		want("once nothing is staged", own)
	})
}
