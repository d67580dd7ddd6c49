package sql

import (
	"fmt"
	"testing"

	"github.com/tidemark/tidemark/internal/sql/sqltest"
)

func TestInstantsInNanosecondsKeepToTheQuerysZone(t *testing.T) {
	s := newScene(t, "--time=events=ts")
	s.write("events/a.parquet", "SELECT (TIMESTAMPTZ '2024-03-01 00:00:00+00' + to_hours(range))::TIMESTAMPTZ_NS AS ts FROM range(48)")
	s.write("mixed/a.parquet", "SELECT TIMESTAMP_NS '2024-03-02 02:00:00.000000001' AS ts")
	s.write("mixed/b.parquet", "SELECT TIMESTAMPTZ '2024-03-02 02:00:00+00' AS ts")
	s.sync()
	for sql, want := range map[string]string{
		"SELECT count(*) FROM events WHERE ts >= DATE '2024-03-02'":                   "[[33]]",
		"SELECT count(*) FROM events WHERE ts < TIMESTAMP '2024-03-02 00:00:00'":      "[[15]]",
		"SELECT count(*) FROM events JOIN (SELECT DATE '2024-03-02' AS d) ON ts >= d": "[[33]]",
		"SELECT min(ts::TIMESTAMP_S)::VARCHAR FROM events":                            "[[2024-03-01 09:00:00]]",
		"SELECT ts::VARCHAR FROM mixed ORDER BY 1":                                    "[[2024-03-02 02:00:00.000000001+09] [2024-03-02 11:00:00+09]]",
		"SELECT count(*) FROM mixed WHERE ts > TIMESTAMPTZ '2024-03-02 02:00:00'":     "[[2]]",
		"SELECT count(*) FROM mixed WHERE ts > TIMESTAMP '2024-03-02 02:00:00'":       "[]rejected",
	} {
		if r := s.ask(sqltest.Query{SQL: sql, Zone: "Asia/Tokyo"}); fmt.Sprintf("%v%s", r.Rows, r.Reason) != want {
			t.Errorf("%s: got %+v, want %s", sql, r, want)
		}
	}
}
