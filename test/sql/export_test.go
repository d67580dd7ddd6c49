package sql

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/testkit"
)

// The export is 80 MB, of which one file gives over half.
const export, exportedRows = "SELECT id, repeat('x', 2000) AS pad FROM wide", 40_000

// exported counts how often each row of the export has come.
type exported [exportedRows]byte

func (e *exported) add(id []byte) { e[testkit.Must(strconv.Atoi(string(id)))]++ }

func (e *exported) wantEachOnce(t *testing.T) {
	t.Helper()
	if once := bytes.Count(e[:], []byte{1}); once != exportedRows {
		t.Fatalf("%d of %d rows came once", once, exportedRows)
	}
}

func TestRowsOverTheLimitAreStreamedWholeOrEndInAnError(t *testing.T) {
	s := newScene(t)
	s.write("wide/long.parquet", fmt.Sprintf("SELECT range AS id FROM range(12000, %d)", exportedRows))
	for i := range 12 {
		s.write(fmt.Sprintf("wide/%d.parquet", i), fmt.Sprintf("SELECT range AS id FROM range(%d, %d)", i*1000, i*1000+1000))
	}
	s.sync("wide")
	s.check("SELECT count(*) FROM wide")
	overHTTP := func(sql string) io.Reader {
		response := testkit.Must(http.Post(s.cluster.Manifest().Gateways[0].URL+"/v1/sql", "application/json", strings.NewReader(fmt.Sprintf(`{"sql":%q}`, sql))))
		t.Cleanup(func() { _ = response.Body.Close() })
		return response.Body
	}

	var whole struct {
		Status   string
		Segments int
		Rows     [][2]json.RawMessage
	}
	clustertest.Must(t, json.Unmarshal(bytes.ReplaceAll(testkit.Must(io.ReadAll(overHTTP(export))), bytes.Repeat([]byte("x"), 2000), nil), &whole))
	if whole.Status != "complete" || whole.Segments != 13 {
		t.Fatalf("the answer is %s, of %d segments", whole.Status, whole.Segments)
	}
	var seen exported
	for _, row := range whole.Rows {
		if string(row[1]) == `""` {
			seen.add(row[0])
		}
	}
	seen.wantEachOnce(t)

	fetchInSteps(t, connect(t, s.postgres()), 1000).wantEachOnce(t)
	conn := connect(t, s.postgres())
	// A sorted answer is not streamed. Its part is, into the gateway, and the answer may then take 256 MiB.
	s.check("SELECT count(*) FROM (SELECT id, row_number() OVER (ORDER BY pad, id) AS n FROM (" + export + ")) WHERE n = id + 1")
	expectOnce(t, conn, "54000", "SELECT id, pad, pad, pad, pad FROM ("+export+") ORDER BY pad, id")

	// Sockets and the gateway can hold about 100 MB between them, so most of these 320 MB are still on the servers.
	const longer = "SELECT id, repeat('x', 2000) AS pad, unnest([1, 2, 3, 4]) AS copy FROM wide"
	begun := make(chan io.Reader, 1)
	go func() { begun <- overHTTP(longer) }()
	rows, _ := conn.Query(t.Context(), longer)
	hasRows, body := rows.Next(), <-begun
	if !hasRows {
		t.Fatal(rows.Err())
	}
	for _, server := range s.cluster.Nodes(cluster.Server) {
		server.Kill()
	}
	if text, err := io.ReadAll(body); err == nil || json.Valid(text) || !bytes.Contains(text, []byte("\n!"+`{"status":"refused"`)) {
		t.Errorf("over HTTP, it ended with %v and %q", err, text[max(len(text)-200, 0):])
	}
	rows.Close()
	if failure, ok := errors.AsType[*pgconn.PgError](rows.Err()); !ok || !strings.Contains(failure.Detail, "incomplete") {
		t.Errorf("over PostgreSQL's protocol, it ended with %v", rows.Err())
	}
	expect(t, conn, "[[1]]", "SELECT 1")
}

var firstAndLastNotice = regexp.MustCompile(`^version=\d+ stale=\w+ age_ms=\d+; version=\d+ stale=\w+ age_ms=\d+ segments=13$`)

// fetchInSteps reads the export as a driver with a fetch size does. That may stop after any step, so the first must have the version.
func fetchInSteps(t *testing.T, conn *pgx.Conn, step uint32) *exported {
	wire, seen := conn.PgConn().Frontend(), new(exported)
	wire.Send(&pgproto3.Parse{Query: export})
	wire.Send(&pgproto3.Bind{})
	inStep, steps := step, 0
	var notices []string
	for message := pgproto3.BackendMessage(&pgproto3.PortalSuspended{}); ; message = testkit.Must(wire.Receive()) {
		switch message := message.(type) {
		case *pgproto3.PortalSuspended:
			if inStep != step {
				t.Fatalf("a step had %d rows, want %d", inStep, step)
			}
			if len(notices) != min(steps, 1) {
				t.Fatalf("after %d steps, the notices are %q", steps, notices)
			}
			inStep = 0
			steps++
			wire.Send(&pgproto3.Execute{MaxRows: step})
			wire.Send(&pgproto3.Flush{})
			clustertest.Must(t, wire.Flush())
		case *pgproto3.DataRow:
			inStep++
			seen.add(message.Values[0])
		case *pgproto3.ErrorResponse:
			t.Fatal(message.Message)
		case *pgproto3.NoticeResponse:
			notices = append(notices, message.Message)
		case *pgproto3.CommandComplete:
			if !firstAndLastNotice.MatchString(strings.Join(notices, "; ")) {
				t.Errorf("the notices are %q", notices)
			}
			return seen
		}
	}
}
