package plan

import (
	"cmp"
	"fmt"
	"strconv"
	"time"

	"github.com/tidemark/tidemark/placement"
)

const (
	maxGroupSize = 4096
	day          = 24 * time.Hour
	maxRetention = 36500 * day
)

// AllReplicas is the SettingReplicas that asks for a replica on every server that [Hosts] counts.
const AllReplicas = "all"

// Targets is what a table's settings ask of its placement. Zero means not set.
type Targets struct {
	// Replicas is that of the first stage, if the table has [Stages].
	Replicas  int
	GroupSize int
	Retention time.Duration
	// Everywhere stands for AllReplicas. Replicas is then the most that a segment can have.
	Everywhere bool
	Bands      Bands
}

// ReadTargets reads those settings. With an error it returns no targets, so a
// value that only a later build understands is never acted on.
func ReadTargets(settings placement.Attrs) (Targets, error) {
	replicas, badReplicas := readCount(settings, SettingReplicas, placement.MaxReplicas)
	groupSize, badGroupSize := readCount(settings, SettingGroupSize, maxGroupSize)
	retention, badRetention := readPeriod(settings, SettingRetention)
	bands, badBands := readBands(settings)
	stages, badStages := ReadStages(settings)
	if len(stages) > 0 {
		replicas = stages[0].Replicas
	}
	everywhere := settings[SettingReplicas] == AllReplicas
	if everywhere {
		replicas, badReplicas = placement.MaxReplicas, nil
	}
	if everywhere && (groupSize > 0 || IsStrict(settings)) {
		badReplicas = fmt.Errorf("%s=%s goes with neither %s nor %s", SettingReplicas, AllReplicas, SettingGroupSize, StrictGroups)
	}
	if err := cmp.Or(badReplicas, badGroupSize, badRetention, badBands, badStages); err != nil {
		return Targets{}, err
	}
	return Targets{replicas, groupSize, retention, everywhere, bands}, nil
}

// Hosts reports whether a table with AllReplicas and this requirement belongs on a server now.
func Hosts(s placement.Server, required Requirement) bool {
	return !s.External && !s.Unheard() && s.State() == placement.Up && required.AllowsSome(s.Attrs)
}

func readCount(settings placement.Attrs, key string, most int) (int, error) {
	text, set := settings[key]
	if !set {
		return 0, nil
	}
	n, err := strconv.Atoi(text)
	if err != nil || n < 1 || n > most {
		return 0, fmt.Errorf("%s %q is not a whole number from 1 to %d", key, text, most)
	}
	return n, nil
}

// readPeriod takes only hours and days. A bare number, or 6m meant as six
// months, would otherwise delete nearly everything.
func readPeriod(settings placement.Attrs, key string) (time.Duration, error) {
	text, set := settings[key]
	if !set {
		return 0, nil
	}
	split := max(0, len(text)-1)
	unit := map[string]time.Duration{"h": time.Hour, "d": day}[text[split:]]
	n, err := strconv.ParseUint(text[:split], 10, 32)
	if err != nil || unit == 0 || n < 1 || n > uint64(maxRetention/unit) {
		return 0, fmt.Errorf("%s %q is not a whole number of hours or days, such as 36h or 90d, up to %dd", key, text, maxRetention/day)
	}
	return time.Duration(n) * unit, nil
}
