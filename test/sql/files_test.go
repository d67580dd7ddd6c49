package sql

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/deprecated"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"

	"github.com/tidemark/tidemark/internal/sql/sqltest"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestFoldersInAPathAreColumnsAsDuckDBReadsThem(t *testing.T) {
	s := newScene(t, "--time", "events=dt", "--key", "events=tenant")
	s.write("events", `SELECT i, ['t07', 'a b/c%=d', 'é''', NULL][1 + i % 4] AS tenant, DATE '2024-03-01' + (i % 3)::INT AS dt FROM range(1920) r(i)`, "PARTITION_BY (tenant, dt)")
	folders := map[string][]string{
		"numbers": {"v=1", "v=-20", "v=__HIVE_DEFAULT_PARTITION__"}, "padded": {"v=01", "v=10"}, "mixed": {"v=1", "v=2024-01-01"}, "fractions": {"v=1.5", "v="},
		"hours": {"v=2024-01-01 10:00", "v=2024-01-01T11:00:00Z", "v=NULL"}, "escaped": {"v=2024-01-01 10%3A00%3A00"},
		"underscored": {"_year=2020", "_year=2021"}, "stored": {"N=5", "N=6"}, "nested": {"z=1/plain/a=x", "z=2/plain/a=null"},
	}
	for table, names := range folders {
		for _, name := range names {
			s.write(table+"/"+name+"/a.parquet", "SELECT 'x' AS n, 1 AS m")
		}
		s.read(table)
	}
	s.sync("events")
	s.checkReads(3+3, "SELECT count(*) FROM events WHERE tenant = 't07'") // Files whose key is NULL have no partition.
	s.checkReads(4, "SELECT tenant, sum(i) FROM events WHERE dt = '2024-03-02' GROUP BY ALL")
	s.check("FROM events WHERE tenant IN ('a b/c%=d', 'é''')")
	for table := range folders {
		s.check("FROM " + table)
	}
}

func TestLateRowsAreFoundByTheirOwnTime(t *testing.T) {
	s := newScene(t, "--time", "events=ts")
	s.write("events", `SELECT DATE '2024-03-01' + (i // 1000)::INT AS dt, dt + to_minutes(i % 1000) - to_days((i % 100 = 0)::INT) AS ts FROM range(6000) r(i)`, "PARTITION_BY dt")
	s.sync("events")
	s.checkReads(2, "SELECT count(*) FROM events WHERE ts >= '2024-03-03' AND ts < '2024-03-04'")
}

func TestAnyTypeOrUnitOfTimePrunesAndLosesNoRow(t *testing.T) {
	s := newScene(t)
	times := [][2]string{
		{"t::DATE"}, {"t"}, {"t::TIMESTAMP_S"}, {"t::TIMESTAMP_MS"}, {"t::TIMESTAMP_NS"}, {"t::TIMESTAMPTZ"},
		{"epoch_us(t)"}, {"epoch_us(t)", ":us"}, {"epoch_ns(t) + 1700000000000000000"}, {"epoch_ns(t)", ":ns"}, {"epoch(t)::INT", ":s"},
		{"(epoch(t) + 2147483648)::UINTEGER", ":s"}, {"(t::DATE - DATE '1970-01-01')::SMALLINT", ":d"},
	}
	for n, c := range times {
		for day := range 3 { // The first is before 1970.
			rows := fmt.Sprintf("SELECT i, CASE WHEN i > 0 THEN TIMESTAMP '1969-12-27' + to_days(%d) + to_microseconds(i * 1000333) END AS t FROM range(5000) r(i)", 5*day)
			s.write(fmt.Sprintf("t%d/%d.parquet", n, day), fmt.Sprintf("SELECT {'ts': 1} AS nested, %d AS day, %s AS ts FROM (%s)", day, c[0], rows), "ROW_GROUP_SIZE 2048")
		}
		s.flags = append(s.flags, fmt.Sprintf("--time=t%d=TS%s", n, c[1]))
	}
	s.write("far/a.parquet", "SELECT unnest(['infinity', '2024-01-01']::DATE[]) AS ts")
	s.write("far/b.parquet", "SELECT '-infinity'::DATE AS ts")
	s.write("far/c.parquet", "SELECT 'infinity'::DATE AS ts")
	s.write("far/d.parquet", "SELECT NULL::DATE AS ts")
	s.flags = append(s.flags, "--time=far=ts")
	s.sync("far")
	for _, condition := range []string{"> '3000-01-01'", "< '1000-01-01'", "= 'infinity'", "IS NULL", "IS NOT NULL"} {
		s.check("FROM far WHERE ts " + condition)
	}
	for n := range times {
		table := fmt.Sprint("t", n)
		s.read(table)
		s.check("SELECT count(*) FROM " + table + " WHERE ts IS NULL")
		for _, ends := range s.plain(sqltest.Query{SQL: "SELECT min(ts), max(ts) FROM " + table + " GROUP BY day"}).Rows {
			for _, end := range ends {
				s.checkReads(1, fmt.Sprintf("SELECT count(*) FROM %s WHERE ts = '%s'", table, end))
			}
		}
	}
}

func written[T any](rows []T, options ...parquet.WriterOption) []byte {
	var file bytes.Buffer
	testkit.Check(parquet.Write(&file, rows, options...))
	return file.Bytes()
}

func footerOf(file []byte) (start, end int) {
	end = len(file) - 8
	return end - int(binary.LittleEndian.Uint32(file[end:])), end
}

func withFooter(file []byte, edit func(*format.FileMetaData)) []byte {
	start, end := footerOf(file)
	var footer format.FileMetaData
	testkit.Check(thrift.Unmarshal(new(thrift.CompactProtocol), file[start:end], &footer))
	edit(&footer)
	edited := testkit.Must(thrift.Marshal(new(thrift.CompactProtocol), &footer))
	return slices.Concat(file[:start], edited, binary.LittleEndian.AppendUint32(nil, uint32(len(edited))), file[end+4:])
}

func TestAFileWithNoStatisticsHasItsTimesRead(t *testing.T) {
	s := newScene(t, "--time", "events=ts")
	type spark struct {
		TS deprecated.Int96 `parquet:"ts"`
	}
	const julianDay = 2460371 // 1 March 2024
	s.save("events/spark.parquet", written([]spark{{deprecated.Int96{0, 1, julianDay}}, {deprecated.Int96{0, 0, julianDay + 1}}}))
	s.write("events/bare.parquet", "SELECT TIMESTAMP '2024-03-09' + to_minutes(i) AS ts FROM range(5000) r(i)", "ROW_GROUP_SIZE 2048")
	s.save("events/bare.parquet", withFooter(s.bytes("events/bare.parquet"), func(f *format.FileMetaData) {
		f.RowGroups[2].Columns[0].MetaData.Statistics = format.Statistics{}
	}))
	s.sync("events")
	s.checkReads(1, "FROM events WHERE ts = '2024-03-02'")
	s.checkReads(1, "FROM events WHERE ts > '2024-03-12 11:00'")
}

func TestColumnsMayBeAddedWidenedAndTakenAway(t *testing.T) {
	s := newScene(t, "--time", "events=ts")
	s.write("events/a.parquet", "SELECT DATE '2024-03-01' AS ts, 1::INT AS n, 1.5::FLOAT AS x, 1.25::DECIMAL(4, 2) AS price, {'a': 1} AS o")
	s.sync("events")
	s.write("events/b.parquet", "SELECT 'new' AS page, 1::BIGINT << 40 AS N, 0.1::DOUBLE AS x, 1000.125 AS price, '2024-03-02 00:00:00.000000001'::TIMESTAMP_NS AS ts, {'b': 'x', 'a': 2} AS o")
	s.write("events/c.parquet", "SELECT 3 AS n")
	s.sync("events")
	s.check("SELECT * EXCLUDE o, o.a, o.b FROM events")
	s.checkReads(2, "SELECT n FROM events WHERE ts <= '2024-03-01'")
	s.remove("events/b.parquet")
	s.sync("events")
	s.check("SELECT * EXCLUDE o FROM events")
}

func TestTimesWithNoZoneBesideZonedOnesAreInTheQuerysZoneAndGiveNoRanges(t *testing.T) {
	s := newScene(t)
	s.write("events/a.parquet", "SELECT unnest(['2024-03-01 12:00:00', '2024-03-10 02:30:00']::TIMESTAMP[]) AS ts") // New York skips the second.
	s.write("events/b.parquet", "SELECT TIMESTAMPTZ '2024-03-01 13:00:00+00' AS ts")
	s.write("events/c.parquet", "SELECT DATE '2024-03-02' AS ts")
	s.sync()
	s.exec("CREATE VIEW events AS FROM read_parquet('" + s.path("events/*") + "', union_by_name = true)") // A table would keep the zone that made it.
	for _, zone := range []string{"UTC", "Asia/Tokyo", "America/New_York"} {
		q := sqltest.Query{SQL: "SELECT epoch(ts) FROM events", Zone: zone}
		if err := s.ask(q).differs(s.plain(q)); err != nil {
			t.Error(zone, err)
		}
	}
	s.flags = append(s.flags, "--time", "events=ts")
	s.syncFails("a.parquet", "has no zone", "--time")
}

func TestOnlyParquetFilesAreDataAndTheOthersAreNamed(t *testing.T) {
	s := newScene(t)
	s.write("t/a.parquet", "SELECT 1 AS n")
	s.write("t/none.parquet", "SELECT 1 AS n LIMIT 0")
	s.save("t/void.parquet", written([]struct{}{}))
	for _, name := range []string{"000000_0", "B.PARQUET", "c.parquet.gzip", "_old/0/a.parquet", ".a.parquet.crc", "a.parquet.tmp", "../loose.parquet"} {
		s.save("t/"+name, s.bytes("t/a.parquet"))
	}
	for name, text := range map[string]string{"_SUCCESS": "", "new.parquet": "", "README": "About this table"} {
		s.save("t/"+name, []byte(text))
	}
	out := s.sync()
	s.exec("CREATE TABLE t AS SELECT 1 AS n FROM range(4)")
	s.check("FROM t")
	for _, name := range []string{"README", "a.parquet.tmp", "new.parquet", "loose.parquet"} {
		if !strings.Contains(out, name) {
			t.Errorf("%s is not named in\n%s", name, out)
		}
	}
	s.save("t/_delta_log/0.json", nil)
	s.syncFails("Delta")
}

func TestAFolderWithAnOffsetOrInfinityIsATime(t *testing.T) {
	s := newScene(t, "--time=timed=v", "--key=keyed=v")
	tables := map[string][]string{
		"timed":   {"2024-03-01T10:00:00+02:00", "2024-03-01T09:00:00-0230", "2024-03-01T09:30:00.5+02", "2024-03-01 11:00Z", "2024-03-01 12:00:00 UTC", "2024-03-01 13:00:00"},
		"endless": {"infinity", "-Infinity", "2024-03-01"},
		"mixed":   {"infinity", "acme"},
		"escaped": {"2024-03-01T10%3A00%3A00%2B02%3A00"},
		"keyed":   {"infinity"},
	}
	for table, values := range tables {
		for _, value := range values {
			s.write(table+"/v="+value+"/a.parquet", "SELECT 1 AS n")
		}
	}
	s.sync("timed", "endless", "mixed", "escaped")
	for _, table := range []string{"timed", "endless", "mixed", "escaped"} {
		s.check("SELECT v, typeof(v), rank() OVER (ORDER BY v) FROM " + table)
	}
	s.checkReads(1, "SELECT n FROM timed WHERE v = '2024-03-01 10:00:00'")
	if r := s.ask(sqltest.Query{SQL: "SELECT typeof(v) FROM keyed WHERE v = 'infinity'"}); fmt.Sprint(r.Rows) != "[[VARCHAR]]" {
		t.Errorf("a key must stay text: got %+v", r)
	}
}
