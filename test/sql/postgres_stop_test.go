package sql

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

func anotherConnectionStopsAStatement(t *testing.T, url string) {
	stopper := connect(t, url)
	expectOnce(t, stopper, "[[false]]", "SELECT pg_cancel_backend(0)")
	for _, stop := range []string{"SELECT pg_cancel_backend(%d)", "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE pid='%d'"} {
		conn, ended := connect(t, url), make(chan error)
		stop = fmt.Sprintf(stop, conn.PgConn().PID())
		go func() {
			_, err := conn.PgConn().Exec(t.Context(), "SET tidemark.dialect = duckdb; SELECT sum(hash(range)) FROM range(99999999999999)").ReadAll()
			ended <- err
		}()
		expectOnce(t, stopper, "[[true]]", stop)
		var err error
		for err == nil { // The first may have come before the statement.
			select {
			case err = <-ended:
			case <-time.After(20 * time.Millisecond):
				show(stopper, stop)
			}
		}
		if terminates := strings.Contains(stop, "terminate"); terminates != conn.IsClosed() || !terminates && !strings.Contains(err.Error(), "57014") {
			t.Errorf("after %s the statement got %v, and its connection is closed: %t", stop, err, conn.IsClosed())
		}
	}
}

func explainIsPreparedLikeAnyStatement(t *testing.T, url string) {
	conn := connect(t, url)
	if got := show(conn, "EXPLAIN SELECT count(*) FROM events WHERE id > $1", 1); !strings.Contains(got, `Part 1: reads`) {
		t.Errorf("EXPLAIN gives %s", got)
	}
	if id := conn.PgConn().ParameterStatus("tidemark.request_id"); len(id) != 16 || show(conn, "SHOW tidemark.request_id") != "[["+id+"]]" {
		t.Errorf("its request id is %q", id)
	}
}
