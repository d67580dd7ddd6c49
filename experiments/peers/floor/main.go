// Floor gives the processor time that one plain DuckDB needs for each of the mix's kinds that go to DuckDB.
// It runs each statement whole, on one thread, with the settings of a server's worker and on copies like a server's.
package main

import (
	"context"
	"fmt"
	"io"
	"log"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/spf13/pflag"
	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/experiments/peers/mix"
	"github.com/tidemark/tidemark/internal/sql/duck"
)

var (
	lake    = pflag.String("lake", "", "folder of the mix's files, which `peers mixed` keeps under WORK/data")
	copies  = pflag.String("copies", "", "folder for the copies, which are kept")
	options = pflag.String("options", "ROW_GROUP_SIZE_BYTES '64MiB', PARQUET_VERSION v2", "how the copies are written")
	seed    = pflag.Uint64("seed", 1, "seed of the queries")
	count   = pflag.Int("queries", 51, "queries of each kind; the default gives those of `peers kinds`")
)

func main() {
	pflag.Parse()
	if *lake == "" || *copies == "" {
		log.Fatal("give --lake and --copies")
	}
	if err := run(context.Background()); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context) error {
	if err := os.MkdirAll(filepath.Dir(mix.File(*copies, 0)), 0o755); err != nil {
		return err
	}
	db, err := duck.Open(duck.Config{Memory: 4 << 30, Dir: *copies})
	if err != nil {
		return err
	}
	defer db.Close()
	var days errgroup.Group
	days.SetLimit(4)
	before := cpu()
	for d := range mix.Days {
		days.Go(func() error { return copyDay(ctx, db, d) })
	}
	if err := days.Wait(); err != nil {
		return err
	}
	fmt.Printf("%-20s %7.1f ms\n", "copying a file", (cpu()-before)/mix.Days)
	for _, kind := range mix.Kinds {
		if kind.Class != mix.DuckDB {
			continue
		}
		queries := mix.Draw(*seed, []*mix.Kind{kind}, *count)
		took := make([]float64, len(queries))
		for range 2 { // The first fills DuckDB's caches.
			before = cpu()
			for i, q := range queries {
				start := cpu()
				if err := ask(ctx, db, onItsDays(q)); err != nil {
					return err
				}
				took[i] = cpu() - start
			}
		}
		slices.Sort(took)
		fmt.Printf("%-20s %7.1f ms, with a median of %.1f and a p90 of %.1f\n", kind.Name, (cpu()-before)/float64(len(took)), took[len(took)/2], took[len(took)*9/10])
	}
	return nil
}

func copyDay(ctx context.Context, db *duck.DB, d int) error {
	own := mix.File(*copies, d)
	if _, err := os.Stat(own); err == nil {
		return nil
	}
	fetched := own + ".fetched" // DuckDB may read only one folder.
	if err := os.Link(mix.File(*lake, d), fetched); err != nil {
		return err
	}
	defer os.Remove(fetched)
	return ask(ctx, db, fmt.Sprintf("COPY (FROM read_parquet(%s)) TO %s (%s)", duck.Text(fetched), duck.Text(own), *options))
}

// onItsDays names only the files that a router would ask for.
func onItsDays(q mix.Query) string {
	var files []string
	for first, last := q.Days(); first <= last; first++ {
		files = append(files, duck.Text(mix.File(*copies, first)))
	}
	return "WITH events AS NOT MATERIALIZED (FROM read_parquet([" + strings.Join(files, ", ") + "], hive_partitioning = false)) " + q.SQL(0)
}

func ask(ctx context.Context, db *duck.DB, sql string) error {
	conn, err := db.Connect()
	if err != nil {
		return err
	}
	defer conn.Close()
	return conn.Export(ctx, sql, io.Discard)
}

// cpu is in milliseconds.
func cpu() float64 {
	var used syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &used) // It cannot fail for this process.
	return float64(used.Utime.Nano()+used.Stime.Nano()) / 1e6
}
