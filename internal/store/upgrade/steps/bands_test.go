package steps

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/store/upgrade"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
)

func TestATableWithGroupsGetsBandsAfterItsData(t *testing.T) {
	for want, settings := range map[string]placement.Attrs{
		"map[group_band:1d group_band_from:1970-01-01T01:00:01Z group_size:4]": {"group_size": "4"},
		"map[group_band:off group_size:4]":                                     {"group_size": "4", "group_band": "off"},
		"map[group_size:4 policy:strict_groups]":                               {"group_size": "4", "policy": "strict_groups"},
		"map[replicas:2]":                                                      {"replicas": "2"},
	} {
		head := testkit.Must(placement.Empty(0).Seal(&placement.Delta{
			Facts:   []placement.Fact{upgrade.FactOf(upgrade.Format6)},
			Servers: []placement.Server{{Name: "a"}},
			Tables:  []placement.TableDelta{{Name: "t", Settings: settings, Put: []placement.Segment{{ID: 1, Name: "s", End: time.Hour.Milliseconds(), Online: []placement.ServerID{0}}}}},
		}))
		if got := fmt.Sprint(testkit.Must(head.Seal(Migrate(head, upgrade.Format7, time.Now()))).Table("t").Settings()); got != want {
			t.Errorf("%v became %s, want %s", settings, got, want)
		}
	}
}
