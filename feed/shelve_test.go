package feed

import (
	"testing"

	"github.com/tidemark/tidemark/internal/feed/follower"
	"github.com/tidemark/tidemark/internal/protocol/logentry"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
)

func TestOldVersionsThatWaitForTheStoreHoldUpNoRecentOne(t *testing.T) {
	const recent = 100
	f := testkit.Must(New(Config{Identity: "store", Name: "router", Stores: []string{"http://127.0.0.1:1"}})) // It never runs, so no rebuild ends.
	f.recent.views = []*View{{state: follower.View{Position: logentry.Position{Version: recent}}}}
	for version := range placement.Version(recent + 1) {
		f.shelve(version, nil)
		f.shelve(version, []string{"t"})
	}
	if making := f.named.shelf.making; len(making) != mostMaking+1 || making[mostMaking].version != recent {
		t.Errorf("%d rebuilds are under way, and the last is of version %d", len(making), making[len(making)-1].version)
	}
}
