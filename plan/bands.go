package plan

import (
	"cmp"
	"fmt"
	"time"

	"github.com/tidemark/tidemark/placement"
)

const (
	// NoBands is the SettingGroupBand that keeps each partition in one shard.
	NoBands = "off"
	// DefaultBand is 24 hourly segments. Shorter bands cost a query more servers, and far longer ones spread too little.
	DefaultBand = day
)

// Bands cuts a table's time into periods. In each, every partition is one shard further on, so a busy partition
// has all of the table's servers. They all move together, so one period of the table is still spread evenly.
//
//	             before From   band 1   band 2   band 3
//	partition 0    shard 0       1        2        0
//	partition 1    shard 1       2        0        1
//	partition 2    shard 2       0        1        2
//
// The zero value has no bands. Times are in milliseconds.
type Bands struct{ From, Length int64 }

// Of numbers the band of a segment that starts then. It is 0 before the first, and for a segment with no start.
func (b Bands) Of(start int64) int64 {
	if b.Length == 0 || start < b.From {
		return 0
	}
	return 1 + (start-b.From)/b.Length
}

// Start returns when a band begins.
func (b Bands) Start(band int64) int64 {
	if band == 0 {
		return placement.NoStart
	}
	return b.From + (band-1)*b.Length
}

// readBands checks the settings even where they do not apply.
func readBands(settings placement.Attrs) (Bands, error) {
	var length time.Duration
	var badLength, badFrom error
	if settings[SettingGroupBand] != NoBands {
		length, badLength = readPeriod(settings, SettingGroupBand)
	}
	var from time.Time
	text, begins := settings[SettingGroupBandFrom]
	if begins {
		if from, badFrom = time.Parse(time.RFC3339, text); badFrom != nil || from.UnixMilli() < 0 {
			badFrom = fmt.Errorf("%s %q is not a time from 1970 on, such as 2027-01-04T00:00:00Z", SettingGroupBandFrom, text)
		}
	}
	if err := cmp.Or(badLength, badFrom); err != nil || length == 0 || !begins || !takesBands(settings) {
		return Bands{}, err
	}
	return Bands{from.UnixMilli(), length.Milliseconds()}, nil
}

// takesBands is false for a strict table, whose partitions must stay whole on their servers.
func takesBands(settings placement.Attrs) bool {
	return settings[SettingGroupSize] != "" && !IsStrict(settings)
}

// MissingBands returns the settings that a table with replica groups lacks for the default bands. Those begin
// after latestEnd, the end of its data, so that nothing has to move. The store records them.
func MissingBands(settings placement.Attrs, latestEnd int64) placement.Attrs {
	if !takesBands(settings) || settings[SettingGroupBand] == NoBands {
		return nil
	}
	missing := placement.Attrs{}
	if settings[SettingGroupBand] == "" {
		missing[SettingGroupBand] = fmt.Sprintf("%dd", DefaultBand/day)
	}
	if settings[SettingGroupBandFrom] == "" {
		lastSecond := time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC).Unix()
		missing[SettingGroupBandFrom] = time.Unix(min(max(0, latestEnd/1000+1), lastSecond), 0).UTC().Format(time.RFC3339)
	}
	return missing
}
