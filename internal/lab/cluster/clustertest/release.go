package clustertest

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/testkit"
)

const (
	// LastRelease is the one that a running cluster upgrades from.
	LastRelease = "3d45d55e"
	// Release06 made the stores of format 5, whose upgrade needs an operator's choices.
	Release06 = "f8c79249"
)

// Release builds a released commit's program from the repository's history, for a package in test/.
func Release(t *testing.T, commit string) string { return release(t, commit, "tidemark") }

// SQLRelease is [Release] for tidemark-sql.
func SQLRelease(t *testing.T, commit string) string { return release(t, commit, "tidemark-sql") }

func release(t *testing.T, commit, name string) string {
	testkit.Slow(t)
	if exec.CommandContext(t.Context(), "git", "cat-file", "-e", commit+"^{commit}").Run() != nil {
		t.Skipf("needs git, and a clone that has commit %s", commit)
	}
	source, program := t.TempDir(), filepath.Join(t.TempDir(), name)
	archive := filepath.Join(t.TempDir(), "source.tar")
	for _, args := range [][]string{
		{"git", "-C", "../..", "archive", "-o", archive, commit},
		{"tar", "-C", source, "-xf", archive},
		{"go", "build", "-C", source, "-trimpath", "-buildvcs=false", "-o", program, "./cmd/" + name},
	} {
		if out, err := exec.CommandContext(t.Context(), args[0], args[1:]...).CombinedOutput(); err != nil {
			t.Fatalf("%q: %v\n%s", args, err, out)
		}
	}
	return program
}

// ReleasedTables returns changes, as [Release06] takes them, that make the hybrid table "sales", whose boundary is
// day 5, and the table "stream", which is partitioned by key and has a growing segment in each partition.
func ReleasedTables(replicas ...string) [][]client.Op {
	add := func(table, name string) client.Op {
		return client.Op{Op: client.OpAdd, Segment: client.Segment{Table: table, Name: name, Rows: 7, Replicas: replicas}}
	}
	const day = int64(24 * time.Hour / time.Millisecond)
	days := func(table string, from, to int64) (ops []client.Op) {
		for d := from; d < to; d++ {
			op := add(table, fmt.Sprint("day-", d))
			op.Start, op.End = new(d*day), new((d+1)*day)
			ops = append(ops, op)
		}
		return ops
	}
	set := func(table string, settings map[string]string) client.Op {
		return client.Op{Op: client.OpTable, Segment: client.Segment{Table: table}, Settings: settings}
	}
	keyed := set("stream", map[string]string{"partition_function": "murmur2", "partition_count": "2"})
	keyed.FromRows = true
	var stream []client.Op
	for p := range int32(2) {
		op := add("stream", fmt.Sprint("growing-", p))
		op.Partition, op.Growing, op.Rows = new(p), true, 0
		stream = append(stream, op)
	}
	return [][]client.Op{
		days("sales_history", 1, 6), days("sales_live", 3, 9),
		{set("sales", map[string]string{"history_table": "sales_history", "live_table": "sales_live", "handover": "time", "boundary": fmt.Sprint(5 * day)})},
		append(stream, keyed),
	}
}

// FinishUpgrade waits until the store's upgrade can finish, and finishes it. It accepts whatever may be accepted, and returns that.
func FinishUpgrade(t *testing.T, c *cluster.Cluster) (accepted []string) {
	t.Helper()
	Eventually(t, Patience, func() error {
		state, err := c.Store().CheckUpgrade(t.Context())
		if err != nil {
			return err
		}
		accepted = nil
		for _, u := range state.Unready {
			if u.Label() == "sql/dialect" { // It cannot be accepted. This choice changes no answer.
				Apply(t, c, client.Op{Op: client.OpSQLDialect, To: string(client.DuckDB)})
				continue
			}
			accepted = append(accepted, u.Label())
		}
		_, err = c.Store().FinishUpgrade(t.Context(), client.Finish{Accept: accepted})
		return err
	})
	return accepted
}
