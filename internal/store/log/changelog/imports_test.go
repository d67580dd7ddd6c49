package changelog_test

import (
	"strconv"
	"testing"

	"github.com/tidemark/tidemark/internal/store/consensus/membertest"
	"github.com/tidemark/tidemark/internal/store/log/changelog"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestRefusedFilesDisplaceNoImportThatBegan(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	member := membertest.Start(t, membertest.Configs(t, 1)[0])
	membertest.WaitReady(t, member)
	log := changelog.Open(member.Client(), membertest.Identity)
	began, refused := changelog.OpenImport{Job: "a"}, changelog.OpenImport{Job: "b", Refused: true}
	testkit.Check(log.SaveImport(t.Context(), "began", began))
	for i := range 1001 {
		testkit.Check(log.SaveImport(t.Context(), strconv.Itoa(i), refused))
	}
	for file, want := range map[string]changelog.OpenImport{"began": began, "0": {}, "1": refused, "1000": refused} {
		if got := testkit.Must(log.OpenImport(t.Context(), file)); got != want {
			t.Errorf("file %s has the record %+v, want %+v", file, got, want)
		}
	}
}
