package plan

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"github.com/tidemark/tidemark/placement"
)

// SettingAgeTiers gives a table's [Stages], as hot:3:7d,cold:2. It takes the place of SettingReplicas.
const SettingAgeTiers = "age_tiers"

// Stage is where a table's segments belong during one part of their life.
type Stage struct {
	Tier     string
	Replicas int
	// Until is the age at which a segment goes on to the next stage. The last has none.
	Until time.Duration
}

// Stages has the youngest first.
type Stages []Stage

// ReadStages returns nil if the table has no SettingAgeTiers, or with an error.
func ReadStages(settings placement.Attrs) (stages Stages, _ error) {
	text, set := settings[SettingAgeTiers]
	if !set {
		return nil, nil
	}
	parts := strings.Split(text, ",")
	for i, part := range parts {
		stage, err := readStage(part, i == len(parts)-1)
		switch {
		case err != nil:
		case len(parts) > maxTiers:
			err = fmt.Errorf("it has over %d stages", maxTiers)
		case i > 0 && stage.Until != 0 && stage.Until <= stages[i-1].Until:
			err = fmt.Errorf("%q must end at a greater age than %q", part, parts[i-1])
		}
		if err != nil {
			return nil, fmt.Errorf("%s %q is not like hot:3:7d,cold:2: %w", SettingAgeTiers, text, err)
		}
		stages = append(stages, stage)
	}
	if err := checkBesideStages(settings, stages); err != nil {
		return nil, err
	}
	return stages, nil
}

func readStage(text string, last bool) (Stage, error) {
	fields := strings.Split(text, ":")
	switch {
	case last && (len(fields) != 2 || !isLabel(fields[0])):
		return Stage{}, fmt.Errorf("the last stage, %q, must be TIER:REPLICAS, with no age", text)
	case !last && (len(fields) != 3 || !isLabel(fields[0])):
		return Stage{}, fmt.Errorf("%q must be TIER:REPLICAS:AGE", text)
	}
	named := placement.Attrs{"the count": fields[1]}
	if !last {
		named["the age"] = fields[2]
	}
	replicas, badCount := readCount(named, "the count", placement.MaxReplicas)
	until, badAge := readPeriod(named, "the age")
	return Stage{fields[0], replicas, until}, cmp.Or(badCount, badAge)
}

// checkBesideStages refuses the settings under which a move to the next stage would cost some queries their answer.
func checkBesideStages(settings placement.Attrs, stages Stages) error {
	required := RequirementOf(settings)
	switch {
	case IsStrict(settings):
		return fmt.Errorf("%s parts a partition's old segments from its new ones, and %s needs them on one server: remove one of the two", SettingAgeTiers, StrictGroups)
	case settings[SettingReplicas] == AllReplicas:
		return fmt.Errorf("%s does not go with %s=%s: remove one of the two", SettingAgeTiers, SettingReplicas, AllReplicas)
	case required.Zone == LocalZone:
		return fmt.Errorf("%s may leave a zone without a replica, which %s=%s forbids: use %s=%s instead", SettingAgeTiers, SettingRequireZone, LocalZone, SettingPreferZone, LocalZone)
	}
	for _, stage := range stages {
		if !(Requirement{Tiers: required.Tiers}).AllowsSome(placement.Attrs{"tier": stage.Tier}) {
			return fmt.Errorf("%s puts segments in tier %q, which %s bars queries from: add it there", SettingAgeTiers, stage.Tier, SettingRequireTier)
		}
	}
	return nil
}
