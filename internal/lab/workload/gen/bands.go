package gen

import (
	"cmp"
	"fmt"
	"strconv"
	"time"

	"github.com/tidemark/tidemark/plan"
)

// Banding has each partition move on through its replica groups, as a table's
// group_band does. The zero value is the product's default.
type Banding struct {
	// Hours is the length of a band, or [NoBands]. A partition has one segment an hour.
	Hours int `json:"hours,omitempty"`
	// Last, unless zero, leaves all but about so many of the newest hours as they are without bands.
	Last int `json:"last,omitempty"`
}

// NoBands keeps each partition on the same servers.
const NoBands = -1

// BandUsage describes a flag for [Banding.Hours].
const BandUsage = "hourly segments after which a partition moves on to its groups' next servers, or -1 for never (default as the product's)"

// bandsOf begins each table's bands at an hour of its own, so that their newest bands are not all equally full.
func (b Banding) bandsOf(t *table) plan.Bands {
	if b.Hours == NoBands {
		return plan.Bands{}
	}
	hours := cmp.Or(int64(b.Hours), int64(plan.DefaultBand/time.Hour))
	from := int64(t.seed%uint64(hours)) * hour
	if b.Last > 0 {
		from = max(0, Now-int64(b.Last)*hour-from)
	}
	return plan.Bands{From: from, Length: hours * hour}
}

// GroupSettings returns the settings that ask for a table's replica groups as they are generated, under that banding.
func (f *Fleet) GroupSettings(table string, b Banding) map[string]string {
	t := f.byName[table]
	settings := map[string]string{plan.SettingGroupSize: strconv.Itoa(max(1, len(t.servers)/3)), plan.SettingGroupBand: plan.NoBands}
	if bands := b.bandsOf(t); bands.Length > 0 {
		settings[plan.SettingGroupBand] = fmt.Sprint(bands.Length/hour, "h")
		settings[plan.SettingGroupBandFrom] = time.UnixMilli(bands.From).UTC().Format(time.RFC3339)
	}
	return settings
}
