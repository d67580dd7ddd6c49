package main

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"database/sql"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	_ "github.com/duckdb/duckdb-go/v2"

	"github.com/tidemark/tidemark/client"
)

const (
	table      = "flights"
	npmPackage = "vega-datasets@3.3.1"
	day        = int64(24 * time.Hour / time.Millisecond)
)

// download returns the path of flights-3m.parquet, which it gets from npm the first time.
func download(ctx context.Context) (string, error) {
	cache, err := os.UserCacheDir()
	if err != nil {
		return "", err
	}
	path := filepath.Join(cache, "tidemark-flights-3m.parquet")
	if _, err := os.Stat(path); err == nil {
		return path, nil
	}
	dir, err := os.MkdirTemp(cache, "tidemark-flights-")
	if err != nil {
		return "", err
	}
	defer os.RemoveAll(dir)
	const member = "package/data/flights-3m.parquet"
	for _, words := range [][]string{
		{"npm", "pack", "--silent", npmPackage},
		{"tar", "xzf", strings.Replace(npmPackage, "@", "-", 1) + ".tgz", member},
	} {
		cmd := exec.CommandContext(ctx, words[0], words[1:]...)
		cmd.Dir = dir
		if out, err := cmd.CombinedOutput(); err != nil {
			return "", fmt.Errorf("cannot get the flights, so give their file with --data: %s: %w\n%s", words[0], err, out)
		}
	}
	return path, os.Rename(filepath.Join(dir, member), path)
}

// data is one DuckDB with the whole file. It cuts segments, and says what each answer should be.
type data struct {
	db      *sql.DB
	archive string // The folder that servers load segments from.
	start   int64  // Of the first day.
	days    int
}

func openData(file, archive string) (*data, error) {
	db, err := sql.Open("duckdb", "")
	if err != nil {
		return nil, err
	}
	d := &data{db: db, archive: archive}
	_, err = db.Exec(`CREATE TABLE whole AS
		SELECT epoch_ms(date) AS time, origin, destination, delay, distance FROM read_parquet(?) ORDER BY time`, file)
	if err != nil {
		return nil, fmt.Errorf("%s is not the flights' Parquet file: %w", file, err)
	}
	var first, last int64
	err = db.QueryRow(`SELECT min(time), max(time) FROM whole`).Scan(&first, &last)
	if err != nil {
		return nil, err
	}
	d.start = first / day * day
	d.days = int((last-d.start)/day) + 1
	return d, os.MkdirAll(archive, 0o750)
}

// A state is what the table holds at some version: for each day ingested so far, how many times it
// has been refreshed. A refresh adds a minute to that day's delays, and leaves the rows as many.
type state []int

// rows is SQL for the flights of a state, between two times.
func (d *data) rows(s state, start, end int64) string {
	refreshes := strings.ReplaceAll(fmt.Sprint([]int(s)), " ", ",")
	return fmt.Sprintf(`SELECT * REPLACE (delay + (%s::BIGINT[])[(time - %d) // %d + 1] AS delay) FROM whole WHERE time >= %d AND time < %d`,
		refreshes, d.start, day, start, min(end, d.start+int64(len(s))*day))
}

// cut writes some days of a state as a Parquet file, and describes it as a segment.
func (d *data) cut(s state, first, days int) (client.Segment, error) {
	start := d.start + int64(first)*day
	end := start + int64(days)*day
	name := fmt.Sprintf("%s+%d", time.UnixMilli(start).UTC().Format(time.DateOnly), days)
	segment, err := d.write(name, d.rows(s, start, end))
	segment.Start, segment.End = &start, &end
	return segment, err
}

// write saves a query's rows as a Parquet file, and describes it as a segment with no range.
func (d *data) write(name, statement string) (client.Segment, error) {
	// A file is never overwritten, because a replica of the older data may still have to be loaded.
	path := filepath.Join(d.archive, name+"-"+rand.Text()[:8]+".parquet")

	var rows int64
	err := d.db.QueryRow(`COPY (` + statement + `) TO '` + strings.ReplaceAll(path, "'", "''") + `'`).Scan(&rows)
	if err != nil {
		return client.Segment{}, err
	}
	file, err := os.ReadFile(path)
	return client.Segment{
		Table: table, Name: name, Rows: rows, Bytes: int64(len(file)),
		URI: path, Content: fmt.Sprintf("%x", sha256.Sum256(file)),
	}, err
}

// answer runs a query on the whole of a state. Its JSON is spelled and ordered as a router's merge is.
func (d *data) answer(s state, q query) (rows string, err error) {
	err = d.db.QueryRow(fmt.Sprintf(`WITH flights AS (%s), this_table AS (FROM flights) SELECT coalesce(to_json(list(r ORDER BY %s)), '[]')::VARCHAR FROM (%s) r`,
		d.rows(s, q.Start, q.End), strings.Join(q.Merge.By, ","), q.Payload.SQL)).Scan(&rows)
	return rows, err
}
