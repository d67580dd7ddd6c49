package routers

import (
	"testing"

	"github.com/tidemark/tidemark/internal/store/feedserver"
)

func TestAnEarlierMemberDoesNotHideARoutersBuild(t *testing.T) {
	seen := func(version uint64, connected bool, build string) Sighting {
		return Sighting{Follower: feedserver.Follower{Name: "r", Version: version, Connected: connected, Build: build}}
	}
	if got := Merge([]Sighting{seen(8, true, ""), seen(7, true, "new")})[0]; got.Build != "new" || got.Version != 8 {
		t.Errorf("through an earlier member and a later: %+v", got)
	}
	if got := Merge([]Sighting{seen(8, true, ""), seen(7, false, "new")})[0]; got.Build != "" {
		t.Errorf("a router that was rolled back keeps its last build: %+v", got)
	}
}
