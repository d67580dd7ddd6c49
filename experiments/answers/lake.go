package main

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/parquet-go/parquet-go"
)

// The table events has a file for each tenant and hour. The table owners has one for each tenant, and is joined by page.
const tenants, hours, pages, rowsAFile = 4, 12, 6, 200

const hour = 3600_000

var firstHour = time.Date(2024, 3, 1, 0, 0, 0, 0, time.UTC).UnixMilli()

// A file's values of n are within spread of each other, and all are below about mostN. So bounds rule most files out.
const spread, mostN = 300, 10_000

type row struct {
	ID     int64  `parquet:"id"`
	Time   int64  `parquet:"ts,timestamp(millisecond:local)"`
	N      *int64 `parquet:"n"`
	Page   string `parquet:"page"`
	Tenant string `parquet:"tenant"`
}

// file is one content that a name has had. It never changes.
type file struct {
	rows        []row
	first, last int64 // of its times
}

// files are by TABLE/SEGMENT.
type files map[string]*file

// lake is the folder, and all that it has ever held.
type lake struct {
	dir    string
	random *rand.Rand
	now    files
	bySum  map[string]*file
	lastID int64
}

func tenantName(i int) string { return fmt.Sprint("t", i) }

func sumOf(data []byte) string { return fmt.Sprintf("%x", sha256.Sum256(data)) }

// sumIn takes a segment's content.
func sumIn(content string) string {
	sum, _, _ := strings.Cut(content, "?")
	return sum
}

func (l *lake) fill() (err error) {
	for tenant := range tenants {
		err = errors.Join(err, l.writeOwners(tenant))
		for at := range hours {
			err = errors.Join(err, l.writeEvents(tenant, at))
		}
	}
	return err
}

// change replaces or removes a few files.
func (l *lake) change() (err error) {
	for range 1 + l.random.IntN(4) {
		switch tenant, at := l.random.IntN(tenants), l.random.IntN(hours); l.random.IntN(8) {
		case 0:
			err = errors.Join(err, l.writeOwners(tenant))
		case 1:
			delete(l.now, eventsName(tenant, at))
			err = errors.Join(err, os.RemoveAll(filepath.Join(l.dir, eventsName(tenant, at))))
		default:
			err = errors.Join(err, l.writeEvents(tenant, at))
		}
	}
	return err
}

func eventsName(tenant, at int) string {
	return fmt.Sprintf("events/tenant=%s/%d.parquet", tenantName(tenant), at)
}

func (l *lake) writeEvents(tenant, at int) error {
	rows, least := make([]row, rowsAFile/2+l.random.IntN(rowsAFile)), l.random.Int64N(mostN)
	if at == hours/2 { // In an export, its result is passed on before all of it has arrived.
		rows = make([]row, 4*rowsAFile)
	}
	allNull := l.random.IntN(12) == 0
	for i := range rows {
		// Whole minutes make ties, also between files.
		rows[i] = row{Time: firstHour + int64(at)*hour + l.random.Int64N(61)*60_000, Page: fmt.Sprint("/", l.random.IntN(pages))}
		if !allNull && l.random.IntN(10) > 0 {
			rows[i].N = new(least + l.random.Int64N(spread))
		}
	}
	if l.random.IntN(10) == 0 { // A stray row gives its file a long range.
		rows[0].Time += (l.random.Int64N(9) - 4) * hour
	}
	return l.write(eventsName(tenant, at), tenant, rows)
}

func (l *lake) writeOwners(tenant int) error {
	rows := make([]row, 1+l.random.IntN(pages))
	for i := range rows {
		rows[i].Page = fmt.Sprint("/", l.random.IntN(pages))
	}
	return l.write(fmt.Sprintf("owners/tenant=%s/all.parquet", tenantName(tenant)), tenant, rows)
}

func (l *lake) write(name string, tenant int, rows []row) error {
	f := &file{rows: rows, first: math.MaxInt64}
	for i := range rows {
		l.lastID++
		rows[i].ID, rows[i].Tenant = l.lastID, tenantName(tenant)
		f.first, f.last = min(f.first, rows[i].Time), max(f.last, rows[i].Time)
	}
	var data bytes.Buffer
	if err := parquet.Write(&data, rows); err != nil {
		return err
	}
	l.now[name], l.bySum[sumOf(data.Bytes())] = f, f
	path, kept, next := filepath.Join(l.dir, name), filepath.Join(l.archive(), sumOf(data.Bytes())), filepath.Join(l.dir, ".next")
	return errors.Join(
		os.MkdirAll(filepath.Dir(path), 0o750), os.MkdirAll(l.archive(), 0o750),
		os.WriteFile(kept, data.Bytes(), 0o600), os.Link(kept, next), os.Rename(next, path),
	)
}

// archive has each file under its checksum. A pass skips it.
func (l *lake) archive() string { return filepath.Join(l.dir, ".archive") }
