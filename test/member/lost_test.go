package member_test

import (
	"testing"

	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
)

func TestRecoverDoesNotTakeASilentMemberForALostOne(t *testing.T) {
	s := newScene(t, clustertest.Options{})
	ahead, behind := s.leaveUnequal()
	s.fails("--lost", "recover", "--dir", behind.Dir, "--no-roll-forward")

	wiped := lost(s.membersBut(ahead, behind)...)
	s.fails("no answer from "+ahead.Name+",", "recover", "--dir", behind.Dir, wiped)
	s.fails("no answer from "+ahead.Name+",", "recover", "--dir", behind.Dir, wiped, "--dry-run")

	s.start(behind)
	s.givesReason(behind, "tidemark recover")
	s.newEpoch("recover", "--dir", ahead.Dir, wiped, "--no-roll-forward")
	s.start(ahead)
	s.add(ahead, behind)
	s.hasEverything()
}
