package plan

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/tidemark/tidemark/placement"
)

// checkRouting validates each setting of hybrid tables and requirements by itself.
func checkRouting(settings placement.Attrs) error {
	if zone, set := settings[SettingRequireZone]; set && !isLabel(zone) {
		return fmt.Errorf("%s %q is not %q or the name of a zone", SettingRequireZone, zone, LocalZone)
	}
	if list, set := settings[SettingRequireTier]; set {
		tiers := strings.Split(list, ",")
		if len(tiers) > maxTiers || slices.ContainsFunc(tiers, func(tier string) bool { return !isLabel(tier) }) {
			return fmt.Errorf("%s %q is not 1 to %d tiers with only commas between", SettingRequireTier, list, maxTiers)
		}
	}
	for _, key := range []string{SettingBoundary, SettingWholeFrom} {
		if text, set := settings[key]; set {
			if _, err := parseTime(key, text); err != nil {
				return err
			}
		}
	}
	_, badLag := parseLength(settings, SettingBoundaryLag, 0)
	_, badSlack := parseLength(settings, SettingEndSlack, 0)
	return cmp.Or(badLag, badSlack)
}
