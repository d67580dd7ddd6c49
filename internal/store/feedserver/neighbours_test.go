package feedserver

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

func TestNeighboursAreFewMutualAndAnswerTheSameQueries(t *testing.T) {
	all := []Follower{
		{Name: "gateway", URL: "gateway", Kind: "gateway", Connected: true},
		{Name: "narrow", URL: "narrow", Kind: "router", Tables: []string{"t"}, Connected: true},
		{Name: "dead", URL: "dead", Kind: "router"},
	}
	for routers := 1; routers <= 40; routers++ {
		name := fmt.Sprint("router-", routers)
		all = append(all, Follower{Name: name, URL: name, Kind: "router", Connected: true})
		urls, _ := neighbours(slices.Clone(all), name)
		if len(urls) != min(routers-1, 6) {
			t.Fatalf("one of %d routers has the neighbours %q", routers, urls)
		}
		for _, other := range urls {
			if theirs, _ := neighbours(slices.Clone(all), other); !strings.HasPrefix(other, "router-") || !slices.Contains(theirs, name) {
				t.Errorf("%s has the neighbour %s, which has %q", name, other, theirs)
			}
		}
	}
}
