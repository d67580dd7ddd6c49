package plan_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
)

func TestAgeTiersAreReadOrRefusedWithTheReason(t *testing.T) {
	for settings, want := range map[string]string{
		"hot:3:7d,cold:2":                       "3 [{hot 3 168h0m0s} {cold 2 0s}]",
		"a:1:1h,a:2:2d,b:3 replicas=9":          "1 [{a 1 1h0m0s} {a 2 48h0m0s} {b 3 0s}]",
		"hot:3:7d,cold:2 require_tier=cold,hot": "3 [{hot",
		"hot:3:7d":                              "with no age",
		"hot:3,cold:2":                          "must be TIER:REPLICAS:AGE",
		"hot:3:7d,":                             "the last stage",
		":3:7d,cold:2":                          "must be TIER:REPLICAS:AGE",
		"hot:0:7d,cold:2":                       `the count "0"`,
		"hot:3:7,cold:2":                        `the age "7"`,
		"a:3:7d,b:2:168h,c:1":                   "a greater age",
		strings.Repeat("a:1:1h,", 8) + "b:1":    "over 8 stages",
		"hot:3:7d,cold:2 policy=strict_groups":  "remove one",
		"hot:3:7d,cold:2 replicas=all":          "remove one",
		"hot:3:7d,cold:2 require_zone=local":    "use prefer_zone=local",
		"hot:3:7d,cold:2 require_tier=hot":      `tier "cold", which require_tier bars`,
	} {
		attrs := placement.Attrs{}
		for setting := range strings.FieldsSeq("age_tiers=" + settings) {
			key, value, _ := strings.Cut(setting, "=")
			attrs[key] = value
		}
		targets, err := plan.ReadTargets(attrs)
		stages, _ := plan.ReadStages(attrs)
		if got := fmt.Sprint(targets.Replicas, " ", stages, " ", err); !strings.Contains(got, want) {
			t.Errorf("%s gives %s, want %s", settings, got, want)
		}
	}
}
