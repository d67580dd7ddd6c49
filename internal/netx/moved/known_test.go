package moved_test

import (
	"log/slog"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/internal/netx/moved"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestAnAddedMemberStandsInBeforeADataServerIsMarkedDown(t *testing.T) {
	const deadline = 2 * time.Second
	synctest.Test(t, func(t *testing.T) {
		var now atomic.Pointer[world]
		now.Store(&world{members: "abc"})
		direct := &http.Client{Transport: transport(func(r *http.Request) (*http.Response, error) { return now.Load().serve(r, &now) })}
		c := moved.Follow(t.Context(), direct, "store", []string{"http://a", "http://b", "http://c"}, slog.New(slog.DiscardHandler))
		hasStandIn := func() bool {
			resp := testkit.Must(c.Do(testkit.Must(http.NewRequestWithContext(t.Context(), http.MethodGet, "http://a", nil))))
			defer resp.Body.Close()
			return resp.Header.Get("Reached") != "a"
		}
		time.Sleep(time.Second / 2) // So that the fault falls between two probes.
		now.Store(&world{members: "abcdefg"})
		time.Sleep(time.Minute)

		now.Store(&world{members: "abcdefg", hung: "abc"})
		time.Sleep(deadline)
		late := !hasStandIn()
		time.Sleep(time.Minute)
		if !hasStandIn() {
			t.Fatal("no member ever stands in")
		}
		testkit.KnownBug(t, "an added member stands in for a silent one only after seconds, in which a data server has no link to the quorum", late)
	})
}
