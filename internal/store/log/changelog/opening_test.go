package changelog_test

import (
	"testing"

	"github.com/tidemark/tidemark/internal/protocol/logentry"
	"github.com/tidemark/tidemark/internal/store/consensus/membertest"
	"github.com/tidemark/tidemark/internal/store/log/changelog"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestTheLogTellsItsOwnPositionsFromOthersWhereAStintOpens(t *testing.T) {
	f := newFixture(t)
	f.append(1, 10)
	var known logentry.Ancestry
	for range 2 {
		f.Log = changelog.Open(f.etcd, membertest.Identity)
		for range 3 {
			f.append(30, 10)
			known = testkit.Must(f.Ancestry(t.Context(), known))
		}
	}
	for name, a := range map[string]logentry.Ancestry{"step by step": known, "at once": testkit.Must(f.Ancestry(t.Context(), logentry.Ancestry{}))} {
		for version := uint64(1); version <= 181; version++ {
			if a.Judge(f.at(int(version)), a.Mark(1)) != logentry.Kept || a.Judge(logentry.Genesis("other", version), a.Mark(1)) != logentry.Parted {
				t.Fatalf("read %s, version %d is misjudged", name, version)
			}
		}
	}
}
