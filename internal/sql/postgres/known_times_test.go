package postgres

import (
	"testing"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestATimestampParameterIsRoundedToTheMicrosecond(t *testing.T) {
	db := testkit.Must(duck.Open(duck.Config{Memory: 1 << 28}))
	defer db.Close()
	conn := testkit.Must(db.Connect())
	defer conn.Close()
	read := func(fraction string) string {
		text := testkit.Must(timeText("TIMESTAMP", "2024-03-01 00:00:00."+fraction))
		return testkit.Must(conn.Row(t.Context(), "SELECT microsecond($1::TIMESTAMP)::VARCHAR", text))[0]
	}
	if got := read("0000011"); got != "1" {
		t.Fatalf("1.1 microseconds are read as %s", got)
	}
	testkit.KnownBug(t, "a timestamp's digits past the microsecond are cut, where PostgreSQL rounds them", read("0000019") != "2")
}
