package changelog_test

import (
	"slices"
	"testing"

	"github.com/tidemark/tidemark/internal/protocol/logentry"
	"github.com/tidemark/tidemark/internal/store/consensus/membertest"
	"github.com/tidemark/tidemark/internal/store/log/changelog"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestEachProcessThatAppendsBeginsAStint(t *testing.T) {
	f := newFixture(t)
	f.append(2, 10)
	known := testkit.Must(f.Ancestry(t.Context(), logentry.Ancestry{}))
	f.Log = changelog.Open(f.etcd, membertest.Identity)
	f.append(2, 10)
	f.append(1, large)
	elsewhere := logentry.Ancestry{Stints: []logentry.Position{logentry.Genesis("other", 3)}}
	for name, from := range map[string]logentry.Ancestry{"nothing": {}, "an earlier read": known, "another history": elsewhere} {
		got := testkit.Must(f.Ancestry(t.Context(), from))
		// An append that times out may begin one more, at version 5.
		if got.Through != 5 || len(got.Stints) < 2 || !slices.Equal(got.Stints[:2], []logentry.Position{f.at(1), f.at(3)}) {
			t.Errorf("from %s: %+v", name, got)
		}
		if got.Mark(2) != known.Mark(2) || got.Mark(3).Stint == got.Mark(2).Stint || got.Mark(4).Stint != got.Mark(3).Stint {
			t.Errorf("from %s, the marks do not follow the stints: %+v", name, got)
		}
	}
}
