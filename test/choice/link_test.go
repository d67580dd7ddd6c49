package choice_test

import (
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
)

func TestAServerBehindASlowLinkIsAvoidedUntilThatIsMended(t *testing.T) {
	t.Parallel()
	s := start(t, clustertest.Options{ServerFronts: true}, table("t", 12, a, b, c)...)
	// usesA reports whether the server was asked, and whether it alone was.
	usesA := func() (asked, alone bool) {
		plan := s.complete(taking("t", 2)).Plan
		return plan[a] != nil, plan[a] != nil && len(plan) == 1
	}
	inUse := func() bool {
		_, alone := usesA()
		return alone
	}
	s.until("the server is used", inUse)
	s.repeat(4, taking("t", 2)) // With these, the server is heard from all the while.
	mend, err := s.server(0).Lag(100 * time.Millisecond)
	clustertest.Must(t, err)
	for seen, queries := 0, 0; seen < 30 && queries < 200; queries++ {
		if asked, _ := usesA(); asked {
			seen++
		}
	}

	began, requests := time.Now(), 0
	for range 400 {
		if asked, _ := usesA(); asked {
			requests++
		}
	}
	// One request a second tries the link. A few more hedge others, if this machine is busy.
	if took := time.Since(began); requests > 8+int(took.Seconds()) {
		t.Errorf("%d of 400 queries in %v went to the slow link", requests, took)
	}
	t.Log(requests, "of 400 queries asked it")
	clustertest.Must(t, mend())
	for range 10 {
		s.until("the server is used again", inUse)
	}
}

func TestNoQueryIsRefusedOnConnectionsThatOutlivedTheirServersPower(t *testing.T) {
	t.Parallel()
	s := start(t, clustertest.Options{ServerFronts: true}, append(table("t", 2, a, b), append(table("a", 1, a), table("b", 1, b)...)...)...)
	for round := range 6 {
		s.complete(taking("a", 0))
		s.complete(taking("b", 0))
		clustertest.Must(t, s.server(0).Forget())
		clustertest.Must(t, s.server(1).Forget())
		if round == 5 {
			s.server(1).Kill()
		}
		s.complete(taking("t", 0))
	}
}
