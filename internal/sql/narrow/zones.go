package narrow

// This file asks DuckDB for a time zone's offsets. Go's own rules come from the machine, and could differ.

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/scan"
)

// Zones remembers them. Its zero value is ready, and safe for concurrent use.
type Zones struct {
	made  sync.Once
	known *lru.Cache[string, *scan.Zone]
}

// A zone is known from the start of 1970 to that of 2070.
const zoneDays = 36525

// changesSQL gives the offset at the start, and after each quarter of an hour in which it changes. No zone has changed and changed back within a day.
var changesSQL = fmt.Sprintf(`WITH days AS (SELECT range * %[1]d AS t FROM range(%[3]d)),
	quarters AS (SELECT t + unnest(range(1, 97)) * %[2]d AS t FROM days WHERE %[4]s <> %[5]s)
	SELECT t::VARCHAR, (%[4]s)::VARCHAR, (%[6]s = %[7]s)::VARCHAR FROM (FROM quarters UNION ALL SELECT 0) WHERE t = 0 OR %[4]s <> %[6]s ORDER BY t::BIGINT`,
	scan.Day, scan.Quarter, zoneDays, offsetAt(0), offsetAt(scan.Day), offsetAt(-scan.Quarter), offsetAt(-1))

func offsetAt(later int64) string {
	return fmt.Sprintf("epoch_us(make_timestamptz(t + %d)::TIMESTAMP) - (t + %[1]d)", later)
}

// Of returns nil for UTC.
func (z *Zones) Of(ctx context.Context, db *duck.DB, name string) (*scan.Zone, error) {
	if slices.Contains([]string{"", "UTC", "Etc/UTC"}, name) {
		return nil, nil
	}
	z.made.Do(func() { z.known, _ = lru.New[string, *scan.Zone](512) }) // That is above zero.
	if zone, ok := z.known.Get(name); ok {
		return zone, nil
	}
	conn, err := db.Connect()
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	if err := conn.SetZone(ctx, name); err != nil {
		return nil, err
	}
	zone := new(scan.Zone)
	err = conn.Texts(ctx, changesSQL, nil, func(row []*string) error {
		start, _ := strconv.ParseInt(*row[0], 10, 64) // Both are integers.
		offset, _ := strconv.ParseInt(*row[1], 10, 64)
		if onTheQuarter := *row[2] == "true"; !onTheQuarter || offset%scan.Quarter != 0 {
			*zone = scan.Zone{} // Only what follows the last oddity is known.
		}
		if offset%scan.Quarter == 0 {
			zone.Starts, zone.Offsets = append(zone.Starts, start), append(zone.Offsets, offset)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	zone.Starts = append(zone.Starts, zoneDays*scan.Day)
	z.known.Add(name, zone)
	return zone, nil
}
