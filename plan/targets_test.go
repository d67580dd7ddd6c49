package plan_test

import (
	"testing"
	"time"

	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
)

func TestARetentionPeriodMustNameHoursOrDays(t *testing.T) {
	for text, want := range map[string]time.Duration{
		"1h": time.Hour, "90d": 2160 * time.Hour, "36500d": 876000 * time.Hour,
		"": 0, "30": 0, "6m": 0, "0d": 0, "-1d": 0, "+1d": 0, "1.5d": 0, "d": 0, "1d12h": 0, "36501d": 0, "4294967295d": 0,
	} {
		got, err := plan.ReadTargets(placement.Attrs{plan.SettingRetention: text})
		if got.Retention != want || (err != nil) != (want == 0) {
			t.Errorf("%q gave %v, %v; want %v", text, got.Retention, err, want)
		}
	}
}

func TestATableOnEveryServerHasNoGroups(t *testing.T) {
	for other, value := range map[string]string{"group_size": "2", "policy": "strict_groups", "require_tier": "hot"} {
		if err := plan.CheckSettings(placement.Attrs{"replicas": "all", other: value}); (err == nil) != (other == "require_tier") {
			t.Errorf("with %s: got %v", other, err)
		}
	}
}
