package ops_test

import (
	"fmt"
	"maps"
	"testing"

	"github.com/tidemark/tidemark/placement"
)

// dropShared adds a segment to a registered and an external server, and drops it.
func (s *scenario) dropShared(t *testing.T, table, segment string) {
	t.Helper()
	s.must(t, fmt.Sprintf(`{"op":"add","table":%q,"segment":%q,"replicas":["a","x"]}`, table, segment),
		fmt.Sprintf(`{"op":"drop","table":%q,"segment":%q}`, table, segment))
}

func TestADropLogsNoLabelsInProportionToTheTables(t *testing.T) {
	s := newScenario()
	s.must(t, declareX)
	labels := func() placement.Attrs {
		x, _ := s.head.ServerByName("x")
		return x.Attrs
	}
	const tables = 500
	logged := 0 // A version that changes a server's record has all of its labels.
	for _, segment := range []string{"first", "second"} {
		for table := range tables {
			was := labels()
			if s.dropShared(t, fmt.Sprint("t", table), segment); !maps.Equal(was, labels()) {
				logged += len(labels())
			}
		}
	}
	if logged == 0 || logged > 2*tables {
		t.Errorf("%d drops logged %d labels", 2*tables, logged)
	}
}

func TestEveryEntrustedTableIsProtectedHoweverManyThereAre(t *testing.T) {
	s := newScenario()
	s.must(t, declareX)
	for table := range 100 {
		s.dropShared(t, fmt.Sprint("t", table), "s")
	}
	s.dropShared(t, "t", "s")
	s.must(t, `{"op":"server","server":"y","state":"up"}`, `{"op":"retire_server","server":"x"}`, addOn("s", `"y"`))
	s.wantRetiring(t, "a", "s")
}
