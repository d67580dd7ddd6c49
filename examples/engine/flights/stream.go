package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sort"
	"sync"
	"time"

	"github.com/tidemark/tidemark/partition"
)

const (
	partitions        = 4
	partitionFunction = "murmur2"
	appendEvery       = 20 * time.Millisecond
	// columns is the first line of each of the stream's files.
	columns = `{"id":"BIGINT","part":"BIGINT","time":"BIGINT","origin":"VARCHAR","destination":"VARCHAR","delay":"BIGINT"}` + "\n"
)

// A flight is a row of the stream. Its ID is its place there, from 0, and Part its origin's partition.
type flight struct {
	ID          int64  `json:"id"`
	Part        int64  `json:"part"`
	Time        int64  `json:"time"`
	Origin      string `json:"origin"`
	Destination string `json:"destination"`
	Delay       int64  `json:"delay"`
}

// arrange makes the table "stream" of the first flights, in the order in which they will be sent.
// That is their own order, but for one in a hundred, which comes at any later moment.
func (d *data) arrange(most int) ([]flight, error) {
	function, err := partition.Parse(partitionFunction)
	if err != nil {
		return nil, err
	}
	_, err = d.db.Exec(`CREATE TABLE unparted AS
		WITH some_flights AS (SELECT *, rowid AS n FROM whole WHERE rowid < $1)
		SELECT row_number() OVER (ORDER BY if(n % 100 = 0, n + hash(n) % (count - n)::UBIGINT, n), n) - 1 AS id, time, origin, destination, delay
		FROM some_flights, (SELECT count(*) AS count FROM some_flights)`, most)
	if err != nil {
		return nil, err
	}
	rows, err := d.db.Query(`FROM unparted ORDER BY id`)
	if err != nil {
		return nil, err
	}
	defer rows.Close()
	var flights []flight
	parts := map[string]int32{}
	for rows.Next() {
		var f flight
		if err := rows.Scan(&f.ID, &f.Time, &f.Origin, &f.Destination, &f.Delay); err != nil {
			return nil, err
		}
		if parts[f.Origin], err = function.Of(f.Origin, partitions); err != nil {
			return nil, err
		}
		f.Part = int64(parts[f.Origin])
		flights = append(flights, f)
	}
	text, _ := json.Marshal(parts) // Strings and integers cannot fail.
	_, err = d.db.Exec(`CREATE TABLE stream AS
		SELECT id, part, time, origin, destination, delay FROM unparted
		JOIN (SELECT key AS origin, value::BIGINT AS part FROM json_each(?)) USING (origin) ORDER BY id`, string(text))
	return flights, errors.Join(rows.Err(), err)
}

// A stream is a file for each partition, and a record of when each row entered it.
type stream struct {
	flights []flight
	files   [partitions]*os.File

	mu    sync.Mutex
	marks []mark
}

// A mark is where the stream ended after one append.
type mark struct {
	at      time.Time
	rows    int64
	offsets [partitions]int64
}

func streamFile(part int) string { return fmt.Sprintf("%s-%d.jsonl", table, part) }

func createStream(dir string, flights []flight) (*stream, error) {
	s := &stream{flights: flights, marks: make([]mark, 1)}
	err := os.Mkdir(dir, 0o750)
	for part := 0; part < partitions && err == nil; part++ {
		s.marks[0].offsets[part] = int64(len(columns))
		if s.files[part], err = os.Create(filepath.Join(dir, streamFile(part))); err == nil {
			_, err = s.files[part].WriteString(columns)
		}
	}
	return s, err
}

// send appends all the flights, at an even pace, and closes the files.
func (s *stream) send(ctx context.Context, length time.Duration) (err error) {
	for _, file := range s.files {
		defer func() { err = errors.Join(err, file.Close()) }()
	}
	all := int64(len(s.flights))
	for began, m := time.Now(), s.end(); m.rows < all && pause(ctx, appendEvery); {
		var lines [partitions][]byte
		for due := min(all, int64(float64(all)*time.Since(began).Seconds()/length.Seconds())); m.rows < due; m.rows++ {
			f := s.flights[m.rows]
			line, _ := json.Marshal(f) // Strings and integers cannot fail.
			lines[f.Part] = append(append(lines[f.Part], line...), '\n')
		}
		for part, file := range s.files {
			if _, err := file.Write(lines[part]); err != nil {
				return err
			}
			m.offsets[part] += int64(len(lines[part]))
		}
		s.mu.Lock()
		m.at = time.Now()
		s.marks = append(s.marks, m)
		s.mu.Unlock()
	}
	return ctx.Err()
}

func (s *stream) end() mark {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.marks[len(s.marks)-1]
}

// rowsBy counts the rows that had entered the stream by an answer's progress.
func (s *stream) rowsBy(progress int64) int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	later := sort.Search(len(s.marks), func(i int) bool { return s.marks[i].at.After(time.UnixMilli(progress)) })
	return s.marks[later-1].rows
}

// pause reports whether the time passed before ctx ended.
func pause(ctx context.Context, length time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(length):
		return true
	}
}
