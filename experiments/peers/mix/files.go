package mix

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sort"
	"strings"

	"github.com/parquet-go/parquet-go"
	"golang.org/x/sync/errgroup"
)

// Order is how the rows lie within each day's file.
type Order string

// The orders.
const (
	Sorted   Order = "sorted" // By tenant, and then by time.
	Shuffled Order = "shuffled"
	Hourly   Order = "hourly" // By time, and in a file for each hour.
)

// record is a row as the files have it.
type record struct {
	Tenant   int32   `parquet:"tenant,dict"`
	TS       int64   `parquet:"ts,timestamp(millisecond:local),delta"`
	Visitor  int64   `parquet:"visitor,delta"`
	Page     string  `parquet:"page,dict"`
	Country  string  `parquet:"country,dict"`
	Device   string  `parquet:"device,dict"`
	Referrer *string `parquet:"referrer,optional,dict"`
	Status   int32   `parquet:"status,dict"`
	MS       int32   `parquet:"ms,dict"`
	KB       int32   `parquet:"kb,dict"`
	Cents    *int32  `parquet:"cents,optional,dict"`
}

func (r *row) record() record {
	out := record{
		Tenant: int32(r.tenant), TS: epoch.UnixMilli() + int64(r.at), Visitor: int64(r.visitor),
		Page: pages[r.page], Country: countries[r.country], Device: devices[r.device],
		Status: int32(r.status), MS: int32(r.ms), KB: int32(r.kb),
	}
	if r.referrer != noReferrer {
		out.Referrer = &referrers[r.referrer]
	}
	if r.cents != 0 {
		out.Cents = new(int32(r.cents))
	}
	return out
}

// File is where a lake has day d.
func File(lake string, d int) string {
	return filepath.Join(lake, "events", fmt.Sprintf("day%02d.parquet", d))
}

// Write saves a file for each day.
func (data *Data) Write(lake string, order Order) error {
	if err := os.MkdirAll(filepath.Dir(File(lake, 0)), 0o755); err != nil {
		return err
	}
	var days errgroup.Group
	days.SetLimit(runtime.GOMAXPROCS(0))
	for d := range Days {
		days.Go(func() error { return data.WriteDay(File(lake, d), d, order, 0) })
	}
	return days.Wait()
}

// WriteDay saves one day. Editions of it have the same rows and different bytes, as after a compaction.
func (data *Data) WriteDay(path string, d int, order Order, edition int) error {
	rows := slices.Concat(data.rows[d][:]...)
	if order == Shuffled {
		rand.New(rand.NewPCG(0, uint64(d))).Shuffle(len(rows), func(i, j int) { rows[i], rows[j] = rows[j], rows[i] })
	}
	if order != Hourly {
		return write(path, rows, edition)
	}
	slices.SortFunc(rows, func(a, b row) int { return cmp.Compare(a.at, b.at) })
	for h := 0; len(rows) > 0; h++ {
		count := sort.Search(len(rows), func(i int) bool { return rows[i].at/hour > rows[0].at/hour })
		if err := write(fmt.Sprintf("%s-%02d.parquet", strings.TrimSuffix(path, ".parquet"), h), rows[:count], edition); err != nil {
			return err
		}
		rows = rows[count:]
	}
	return nil
}

func write(path string, rows []row, edition int) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	out := parquet.NewGenericWriter[record](file, parquet.Compression(&parquet.Zstd),
		parquet.MaxRowsPerRowGroup(1<<17), parquet.KeyValueMetadata("edition", fmt.Sprint(edition)))
	var records []record
	for some := range slices.Chunk(rows, 4096) {
		records = records[:0]
		for i := range some {
			records = append(records, some[i].record())
		}
		if _, err = out.Write(records); err != nil {
			break
		}
	}
	return errors.Join(err, out.Close(), file.Close())
}
