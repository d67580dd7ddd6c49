package gateway

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/sql/split"
	"github.com/tidemark/tidemark/internal/sql/tenant"
	"github.com/tidemark/tidemark/placement"
)

func TestAPartThatIsRefusedBesideOthersIsSentOnceMoreAndCountedOnce(t *testing.T) {
	const parts = 3
	for _, c := range []struct {
		refused, sent int64
		want          string
	}{{refused: parts - 1, sent: 2*parts - 1}, {refused: 100, sent: parts + 1, want: Overloaded}} {
		var sent atomic.Int64
		var together sync.WaitGroup
		together.Add(parts)
		router := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			n := sent.Add(1)
			if n <= parts {
				together.Done()
				together.Wait()
			}
			w.Header().Set("Content-Type", "application/json")
			reply := `{"status":"complete","version":0,"segments":1}`
			if n <= c.refused {
				w.WriteHeader(http.StatusTooManyRequests)
				reply = `{"status":"refused","reason":"overloaded"}`
			}
			_, _ = io.WriteString(w, reply)
		}))
		t.Cleanup(router.Close)
		a := attempt{
			Gateway:   &Gateway{toRouter: client.Router{URL: router.URL, HTTP: router.Client()}},
			Statement: Statement{Grant: tenant.Everything()}, snapshot: new(placement.Snapshot),
		}
		var all []*split.Part
		for range parts {
			all = append(all, &split.Part{Table: &split.Table{Name: "t"}})
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		got := ""
		if refusal := refusalOf(a.gather(ctx, nil, all)); refusal != nil {
			got = refusal.Reason
		}
		cancel()
		if got != c.want || sent.Load() != c.sent || got == "" && a.answer.Segments != parts {
			t.Errorf("%+v: got %q after %d requests, with %d segments", c, got, sent.Load(), a.answer.Segments)
		}
	}
}

func TestARefusalForSizeKeepsItsCauseAndAdvisesOnlyWhatSQLCanDo(t *testing.T) {
	a := attempt{Gateway: &Gateway{}, Statement: Statement{Grant: tenant.Everything()}, snapshot: new(placement.Snapshot)}
	_, err := a.sendBy(t.Context(), &split.Part{Table: &split.Table{Name: "t"}}, nil, func(context.Context, client.RouteQuery) (answer client.Answer, _ error) {
		answer.Status, answer.Reason, answer.Error = client.Refused, TooLarge, `they are over 9 bytes; one with no merge may have "stream":true`
		return answer, nil
	})
	if got := refusalOf(err); got.Reason != TooLarge || got.Message != "they are over 9 bytes; read fewer rows or columns, such as with a narrower range" {
		t.Errorf("got %+v", got)
	}
}
