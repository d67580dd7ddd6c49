package member_test

import (
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestRecoverTakesNoLongerHistoryFromARouterThatNeverSawTheStoreGoBack(t *testing.T) {
	s := newScene(t, clustertest.Options{Stores: 1})
	_, err := s.tidemark(s.fork(true, true)...)
	if err != nil && !strings.Contains(err.Error(), "another history") {
		t.Fatal(err)
	}
	testkit.KnownBug(t, "recover takes a router's longer history, of another stint, in place of one that its disk committed", err == nil)
}
