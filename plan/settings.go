package plan

import (
	"fmt"
	"slices"
	"strings"

	"github.com/tidemark/tidemark/bounds"
	"github.com/tidemark/tidemark/partition"
	"github.com/tidemark/tidemark/placement"
)

// The table settings that planning and the balancer read.
const (
	// SettingPolicy is FewestServers, Balanced or StrictGroups.
	SettingPolicy = "policy"
	// SettingPreferZone is a zone's name, or LocalZone.
	SettingPreferZone = "prefer_zone"
	// SettingPreferTier is up to eight tiers, best first, with commas between.
	SettingPreferTier = "prefer_tier"
	// SettingPartitionFunction names the function that gives a key its partition.
	SettingPartitionFunction = partition.SettingFunction
	// SettingPartitionCount is how many partitions there are.
	SettingPartitionCount = partition.SettingCount
	// SettingPartitionFormer lists each earlier function and count, which older
	// segments may still follow. The store adds to it.
	SettingPartitionFormer = partition.SettingFormer
	// SettingPartitionChecked lists the schemes that samples have agreed with. Keys prune only if it has all of the table's.
	SettingPartitionChecked = partition.SettingChecked
	// SettingReplicas is how many copies each segment should have.
	SettingReplicas = "replicas"
	// SettingGroupSize is how many servers make one replica group.
	SettingGroupSize = "group_size"
	// SettingGroupBand is the length of a table's [Bands], as 6h or 1d, or NoBands.
	SettingGroupBand = "group_band"
	// SettingGroupBandFrom is when the first of them begins, as 2027-01-04T00:00:00Z.
	SettingGroupBandFrom = "group_band_from"
	// SettingRetention is how long a segment is kept after its end, as 36h or 90d.
	SettingRetention = "retention"
	// SettingBounds lists the columns whose least and greatest value is kept for each segment.
	SettingBounds = bounds.Setting

	// LocalZone stands for each planner's own [Planner.Zone].
	LocalZone = "local"
)

// The values of SettingPolicy.
const (
	// FewestServers, the default, covers the matches with few requests.
	FewestServers = "fewest_servers"
	// Balanced spreads the matches evenly over all their replicas.
	Balanced = "balanced"
	// StrictGroups reads all the matches of a partition from one server.
	StrictGroups = "strict_groups"
)

const maxTiers = 8

// CheckSettings validates the settings named above, and ignores others.
func CheckSettings(settings placement.Attrs) error {
	if policy, set := settings[SettingPolicy]; set && !slices.Contains([]string{FewestServers, Balanced, StrictGroups}, policy) {
		return fmt.Errorf("%s %q is not %s, %s or %s", SettingPolicy, policy, FewestServers, Balanced, StrictGroups)
	}
	if zone, set := settings[SettingPreferZone]; set && !isLabel(zone) {
		return fmt.Errorf("%s %q is not %q or the name of a zone", SettingPreferZone, zone, LocalZone)
	}
	if list, set := settings[SettingPreferTier]; set {
		tiers := strings.Split(list, ",")
		if len(tiers) > maxTiers || slices.ContainsFunc(tiers, func(tier string) bool { return !isLabel(tier) }) {
			return fmt.Errorf("%s %q is not 1 to %d tiers with only commas between", SettingPreferTier, list, maxTiers)
		}
	}
	if err := checkRouting(settings); err != nil {
		return err
	}
	if _, err := ReadTargets(settings); err != nil {
		return err
	}
	if _, err := bounds.ParseColumns(settings[SettingBounds]); err != nil {
		return err
	}
	if _, err := MaxLag(settings); err != nil {
		return err
	}
	_, err := partition.ParseLayout(settings)
	return err
}

func isLabel(s string) bool { return s != "" && s == strings.TrimSpace(s) }

type settings struct {
	balanced, strict bool
	zone, tiers      string
}

// readSettings takes a policy from a later build for strict groups, which may
// refuse a query that another policy would answer, but never answers wrongly.
func readSettings(attrs placement.Attrs) settings {
	if len(attrs) == 0 {
		return settings{}
	}
	policy := attrs[SettingPolicy]
	strict := policy != "" && policy != FewestServers && policy != Balanced
	return settings{policy == Balanced, strict, attrs[SettingPreferZone], attrs[SettingPreferTier]}
}

// tierRank ranks a server by its tier, from 0, the best, to below 32. It is even, since tier comes before zone.
func (s *settings) tierRank(labels placement.Attrs) (rank uint64) {
	if s.tiers != "" {
		for tier := range strings.SplitSeq(s.tiers, ",") {
			if tier == labels["tier"] || rank == 2*maxTiers {
				break
			}
			rank += 2
		}
	}
	return rank
}
