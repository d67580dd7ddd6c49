package gen

import (
	"fmt"
	"strconv"
	"time"

	"github.com/tidemark/tidemark/plan"
)

// Banding has each partition move on through its replica groups, as a table's group_band does. The zero value does not.
type Banding struct {
	// Hours is the length of a band. A partition has one segment an hour.
	Hours int `json:"hours,omitempty"`
	// Last, unless zero, leaves all but about so many of the newest hours as they are without bands.
	Last int `json:"last,omitempty"`
}

// bandsOf begins each table's bands at an hour of its own, so that their newest bands are not all equally full.
func (b Banding) bandsOf(t *table) plan.Bands {
	if b.Hours == 0 {
		return plan.Bands{}
	}
	from := int64(t.seed%uint64(b.Hours)) * hour
	if b.Last > 0 {
		from = max(0, Now-int64(b.Last)*hour-from)
	}
	return plan.Bands{From: from, Length: int64(b.Hours) * hour}
}

// GroupSettings returns the settings that ask for a table's replica groups as they are generated, under that banding.
func (f *Fleet) GroupSettings(table string, b Banding) map[string]string {
	t := f.byName[table]
	settings := map[string]string{plan.SettingGroupSize: strconv.Itoa(max(1, len(t.servers)/3)), plan.SettingGroupBand: plan.NoBands}
	if b.Hours > 0 {
		settings[plan.SettingGroupBand] = fmt.Sprint(b.Hours, "h")
		settings[plan.SettingGroupBandFrom] = time.UnixMilli(b.bandsOf(t).From).UTC().Format(time.RFC3339)
	}
	return settings
}
