package sql

import (
	"encoding/binary"
	"math"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/format"
)

// DuckDB believes statistics too, so here the right answers come from a table of the rows, and not from the files.

func TestAFalsePageIndexHidesNoRow(t *testing.T) {
	s := newScene(t)
	type row struct{ N int64 }
	s.save("t/a.parquet", written([]row{{7}}, parquet.SkipPageBounds("N"))) // It still writes an index, with empty bounds.
	s.sync()
	s.exec("CREATE TABLE t AS SELECT 7::BIGINT AS N")
	s.check("FROM t WHERE N > 3")
}

func TestNoStatisticOfAFileHidesARow(t *testing.T) {
	s := newScene(t)
	double := func(x float64) []byte { return binary.LittleEndian.AppendUint64(nil, math.Float64bits(x)) }
	cases := map[string]struct {
		third string
		most  float64
	}{
		"arrow":    {"'NaN'", 2}, // The format tells writers to leave NaN out, and pyarrow does.
		"narrow":   {"9", 2},
		"constant": {"2", 1},
		"unnulled": {"NULL", 2},
	}
	for table, c := range cases {
		name := table + "/a.parquet"
		s.exec("CREATE TABLE " + table + " AS SELECT x, {'y': x} AS o FROM unnest([1::DOUBLE, 2, " + c.third + "]) r(x)")
		s.write(name, "FROM "+table)
		s.save(name, withFooter(s.bytes(name), func(f *format.FileMetaData) {
			for i := range f.RowGroups[0].Columns {
				f.RowGroups[0].Columns[i].MetaData.Statistics = format.Statistics{MinValue: double(1), MaxValue: double(c.most)}
			}
		}))
	}
	s.sync()
	for table := range cases {
		s.check("SELECT max(x)::VARCHAR, count(x) FROM " + table)
		for _, condition := range []string{"isnan(x)", "x > 5", "o.y > 5", "x < 5", "x = 2", "x IS NULL"} {
			s.check("SELECT count(*) FROM " + table + " WHERE " + condition)
		}
	}
}

func TestAServersCopyHasEveryValueOfItsFile(t *testing.T) {
	s := newScene(t)
	s.write("t/a.parquet", "SELECT NULL AS nothing, [NULL] AS nothings, '{\"a\":  1}'::JSON AS text, COLUMNS(lambda c: c NOT LIKE 'empty%') FROM test_all_types()")
	s.sync()
	s.exec("CREATE VIEW t AS FROM '" + s.path("t/a.parquet") + "'")
	s.check("SELECT COLUMNS(*)::VARCHAR FROM t")
}
