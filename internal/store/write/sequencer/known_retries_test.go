package sequencer

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/tidemark/tidemark/internal/testkit"
)

func TestASlowLoadWithNoContentCommitsThoughEachRetryHasANewVersion(t *testing.T) {
	commits := func(rereads bool) (committed bool) {
		synctest.Test(t, func(t *testing.T) {
			s := NewRig(t).s
			s.writers = map[string]*writer{}
			s.run("slow b 7s")
			read := s.history.Extent().Head
			for try := 0; try < 5 && !committed; try++ {
				s.run(fmt.Sprintf(`send other {"op":"add","table":"u","segment":"%d","replicas":["a"]}`, try))
				if rereads {
					read = s.history.Extent().Head
				}
				out := s.run(fmt.Sprintf(`body w {"if_version":%d,"ops":[{"op":"add","table":"t","segment":"s","replicas":["b"]}]}`, read))
				out += s.run("wait 8s")
				if committed = strings.Contains(out, "w: version"); !committed && !strings.Contains(out, "w: unconfirmed") {
					t.Fatalf("try %d gave %s", try, out)
				}
			}
		})
		return committed
	}
	if !commits(false) {
		t.Fatal("retries with one if_version never commit")
	}
	testkit.KnownBug(t, "each new if_version starts a slow load with no content again", !commits(true))
}
