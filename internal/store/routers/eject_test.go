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
	if r.URL.Host == "stopping" {
		return &http.Response{StatusCode: http.StatusServiceUnavailable, Body: http.NoBody}, nil
	}
	if r.URL.Path != "/readyz" {
		*o = append(*o, r.URL.Host)
	}
	return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, nil
}

type fleet = []feedserver.Follower

func ready(routers int) (all fleet) {
	for i := range routers {
		all = append(all, feedserver.Follower{Name: fmt.Sprint("r", i), URL: fmt.Sprint("http://r", i), Kind: "router", Connected: true, Ready: true, LastSeen: time.Now()})
	}
	return all
}

func ejector(t *testing.T, after time.Duration, all fleet, sent *orders) *Ejector {
	logger := slog.New(slog.DiscardHandler)
	return &Ejector{After: after, Book: Open(t.TempDir(), func() fleet { return all }, logger), Client: &http.Client{Transport: sent}, Logger: logger}
}

func TestANewLeaderEjectsNoRouterWhileTheLastOnesOrderMayBeOnItsWay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var got orders
		ejector(t, time.Second, ready(3), &got).Consider(t.Context(), "r0", 7, 2*time.Second, time.Hour)
		time.Sleep(3 * time.Second)
		ejector(t, time.Second, ready(3), &got).Consider(t.Context(), "r1", 7, 2*time.Second, 2*time.Second)
		synctest.Wait()
		if !slices.Equal(got, orders{"r0"}) {
			t.Errorf("%v of three were ejected", got)
		}
	})
}

func TestOnlyRoutersThatCanBeSparedAreEjected(t *testing.T) {
	for name, c := range map[string]struct {
		routers int
		after   time.Duration
		alter   func(fleet)
		want    orders
	}{
		"by default":               {3, 0, nil, nil},
		"before its time":          {3, time.Minute, nil, nil},
		"of two":                   {2, time.Second, nil, nil},
		"of three":                 {3, time.Second, nil, orders{"r0"}},
		"of nineteen":              {19, time.Second, nil, orders{"r0"}},
		"of thirty":                {30, time.Second, nil, orders{"r0", "r1", "r2"}},
		"another is dead":          {5, time.Second, func(f fleet) { f[4].Connected = false }, nil},
		"another is stopping":      {5, time.Second, func(f fleet) { f[4].URL = "http://stopping" }, nil},
		"its stand-in is stopping": {40, time.Second, func(f fleet) { f[3].Zone, f[9].Zone, f[9].URL, f[0].Kind = "a", "a", "http://stopping", "gateway" }, orders{"r1", "r2"}},
		"one is returning":         {5, time.Second, func(f fleet) { f[2].Ready = false }, orders{"r2"}},
		"a zone of two":            {30, time.Second, func(f fleet) { f[0].Zone, f[1].Zone = "a", "a" }, orders{"r0", "r2", "r3"}},
		"the only gateway":         {5, time.Second, func(f fleet) { f[0].Kind = "gateway" }, orders{"r1"}},
		"no router of stock":       {5, time.Second, func(f fleet) { f[0].Kind = "" }, orders{"r1"}},
	} {
		synctest.Test(t, func(t *testing.T) {
			all := ready(c.routers)
			if c.alter != nil {
				c.alter(all)
			}
			var got orders
			e := ejector(t, c.after, all, &got)
			for _, slow := range all[:min(4, len(all))] {
				e.Consider(t.Context(), slow.Name, 7, 2*time.Second, time.Hour)
				synctest.Wait()
			}
			if !slices.Equal(got, c.want) {
				t.Errorf("%s: %v were ejected, want %v", name, got, c.want)
			}
		})
	}
}
