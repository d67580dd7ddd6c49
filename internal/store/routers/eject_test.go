package routers

import (
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/internal/store/feedserver"
)

// orders records which routers are ejected. None of them ever reports that it was.
type orders []string

func (o *orders) RoundTrip(r *http.Request) (*http.Response, error) {
	*o = append(*o, r.URL.Host)
	return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, nil
}

func TestOnlyRoutersThatCanBeSparedAreEjected(t *testing.T) {
	type fleet = []feedserver.Follower
	for name, c := range map[string]struct {
		routers int
		after   time.Duration
		alter   func(fleet)
		want    orders
	}{
		"by default":         {3, 0, nil, nil},
		"before its time":    {3, time.Minute, nil, nil},
		"of two":             {2, time.Second, nil, nil},
		"of three":           {3, time.Second, nil, orders{"r0"}},
		"of nineteen":        {19, time.Second, nil, orders{"r0"}},
		"of thirty":          {30, time.Second, nil, orders{"r0", "r1", "r2"}},
		"another is dead":    {5, time.Second, func(f fleet) { f[4].Connected = false }, nil},
		"one is returning":   {5, time.Second, func(f fleet) { f[2].Ready = false }, orders{"r2"}},
		"a zone of two":      {30, time.Second, func(f fleet) { f[0].Zone, f[1].Zone = "a", "a" }, orders{"r0", "r2", "r3"}},
		"the only gateway":   {5, time.Second, func(f fleet) { f[0].Kind = "gateway" }, orders{"r1"}},
		"no router of stock": {5, time.Second, func(f fleet) { f[0].Kind = "" }, orders{"r1"}},
	} {
		synctest.Test(t, func(t *testing.T) {
			var all fleet
			for i := range c.routers {
				all = append(all, feedserver.Follower{Name: fmt.Sprint("r", i), URL: fmt.Sprint("http://r", i), Kind: "router", Connected: true, Ready: true, LastSeen: time.Now()})
			}
			if c.alter != nil {
				c.alter(all)
			}
			var got orders
			logger := slog.New(slog.DiscardHandler)
			e := Ejector{After: c.after, Book: Open(t.TempDir(), func() fleet { return all }, logger), Client: &http.Client{Transport: &got}, Logger: logger}
			for _, slow := range all[:min(4, len(all))] {
				e.Consider(t.Context(), slow.Name, 7, 2*time.Second)
				synctest.Wait()
			}
			if !slices.Equal(got, c.want) {
				t.Errorf("%s: %v were ejected, want %v", name, got, c.want)
			}
		})
	}
}
