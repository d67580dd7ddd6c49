package sql

import (
	"net/url"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/testkit"
)

// need skips a test unless a command works.
func need(t *testing.T, command ...string) {
	if exec.CommandContext(t.Context(), command[0], command[1:]...).Run() != nil {
		t.Skipf("it needs %q to work", command)
	}
}

// prints runs a client, in a zone that is not the gateway's. Runs of white space count as one space.
func prints(t *testing.T, command []string, wanted ...string) {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), command[0], command[1:]...)
	cmd.Env = append(os.Environ(), "TZ=America/New_York")
	out, err := cmd.CombinedOutput()
	for _, want := range wanted {
		if err != nil || !strings.Contains(strings.Join(strings.Fields(string(out)), " "), want) {
			t.Errorf("%q should print %q: %v\n%s", command, want, err, out)
			return
		}
	}
}

func withPsql(t *testing.T, url string) {
	need(t, "psql", "--version")
	for command, want := range map[string]string{
		"SELECT 1; SELECT count(DISTINCT id) AS n FROM events": "n ---- 10 (1 row)",
		`\dt`:        "public | events | table",
		`\dt+`:       "public | events | table",
		`\d`:         "public | events | table",
		`\dn`:        "public | tidemark",
		`\l`:         "tidemark | tidemark | UTF8",
		`\d events`:  "id | bigint | | | price | numeric(10,2) |",
		`\d+ events`: "ts | timestamp without time zone |",
		"SELECT column_name, data_type FROM information_schema.columns WHERE table_name = 'events'": "id | bigint price | numeric",
	} {
		prints(t, []string{"psql", "-X", url, "-c", command}, want)
	}
}

func withPsycopg(t *testing.T, url string) {
	const python = "/usr/bin/python3" // Debian's package is for this one.
	need(t, python, "-c", "import psycopg")
	row := "(2, 9007199254740993, Decimal('0.50'), datetime.datetime(2024, 3, 3, 0, 0), ['acme']) "
	prints(t, []string{python, "testdata/client.py", url}, strings.Repeat(row, 4)+"UndefinedTable [('events',)] QueryCanceled")
}

func withNodePostgres(t *testing.T, url string) {
	need(t, "node", "-e", "require('pg')")
	prints(t, []string{"node", "testdata/client.js", url}, "stale=false", `[{"n":"2","id":"9007199254740993","price":"0.50","ts":"2024-03-03T05:00:00.000Z"}] 42P01`)
}

func withJDBC(t *testing.T, address string) {
	const driver = "/usr/share/java/postgresql.jar"
	need(t, "javac", "-version")
	need(t, "test", "-f", driver)
	prints(t, []string{"java", "-cp", driver, "testdata/Client.java", "jdbc:postgresql://" + testkit.Must(url.Parse(address)).Host + "/tidemark"},
		"public.events TABLE", "ts timestamp 29 id int8 19 price numeric 10 note text",
		strings.Repeat("2 9007199254740993 0.50 2024-03-03 00:00:00.0 ", 7)+"60 rows 60 true")
}
