package sql

import (
	"strconv"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tidemark/tidemark/internal/sql/sqltest"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestAnAnswerFromBothHalvesHasTheStreamsProgressAndSaysFromWhen(t *testing.T) {
	f := newFeed(t, "--time=history=ts")
	f.write("history/a.parquet", both(1, 2))
	f.sync()
	f.set("clicks", map[string]string{"history_table": "history", "live_table": "live", "handover": "time", "boundary": "2000"})
	f.produce(100)
	loaded := f.reload()
	const whole, recent = "SELECT count(*) FROM clicks", "SELECT count(*) FROM clicks WHERE ts >= '1970-01-03'"
	if r := f.ask(sqltest.Query{SQL: whole}); r.Progress < loaded || r.ProgressFrom == nil || *r.ProgressFrom != 2000 {
		t.Errorf("both halves gave %+v", r)
	}
	if r := f.ask(sqltest.Query{SQL: recent}); r.Progress < loaded || r.ProgressFrom != nil {
		t.Errorf("the live half gave %+v", r)
	}

	conn := testkit.Must(pgconn.Connect(t.Context(), f.cluster.Manifest().Gateways[0].Postgres))
	defer conn.Close(t.Context())
	for _, step := range [][2]string{{whole, "2000"}, {recent, ""}} {
		testkit.Must(conn.Exec(t.Context(), step[0]).ReadAll())
		progress, _ := strconv.ParseInt(conn.ParameterStatus("tidemark.progress"), 10, 64)
		if from := conn.ParameterStatus("tidemark.progress_from"); progress < loaded || from != step[1] {
			t.Errorf("%s: the progress is %d, from %q", step[0], progress, from)
		}
	}
}
