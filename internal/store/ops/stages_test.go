package ops_test

import (
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/store/upgrade"
	"github.com/tidemark/tidemark/placement"
)

func TestAgeTiersWaitForTheUpgradeAndBarWhatDoesNotGoWithThem(t *testing.T) {
	const tiered = `{"op":"add","table":"t","segment":"s","replicas":["a"]},{"op":"table","table":"t","settings":{"age_tiers":"hot:3:7d,cold:2"}}`
	says := func(s *scenario, command, want string) {
		t.Helper()
		if got := s.run(command); !strings.Contains(got, want) {
			t.Errorf("%s gives %q, want %q", command, got, want)
		}
	}
	before := &scenario{head: upgrade.EmptyIn(upgrade.Format6, 0), nextID: 1}
	before.setServer(placement.Server{Name: "a", Alive: true})
	says(before, tiered, "the setting age_tiers")

	s := newScenario()
	says(s, tiered, "table t map[age_tiers:hot:3:7d,cold:2]")
	says(s, `{"op":"table","table":"t","settings":{"policy":"strict_groups"}}`, "remove one of the two")
	says(s, `{"op":"table","table":"t","settings":{"require_tier":"hot"}}`, "add it there")
}
