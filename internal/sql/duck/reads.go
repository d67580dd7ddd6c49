package duck

import (
	"context"
	"errors"
	"fmt"
	"path"
	"regexp"
	"strconv"
	"strings"
	"sync"

	c "github.com/duckdb/duckdb-go-bindings"
)

// Read is some bytes that DuckDB took from a file.
type Read struct {
	// File lacks its folder.
	File           string
	Offset, Length int64
}

var loggedRead = regexp.MustCompile(`^([^"]+)","op":"READ","bytes":"(\d{1,18})","pos":"(\d{1,18})"}$`)

// CheckReads has check judge what a database under [Config.LogReads] has read since the last call.
// After an error a worker is ended, since it may have cached those bytes.
func (conn *Conn) CheckReads(check func([]Read) error) error {
	reads, err := conn.takeReads()
	if err == nil {
		err = check(reads)
	}
	if worker, apart := conn.link.(*remote); err != nil && apart && worker.process != nil {
		worker.process.kill(errRetired)
	}
	return err
}

// takeReads needs no call, since a worker ends each reply with them.
func (r *remote) takeReads() (reads []Read, _ error) {
	reads, r.reads = r.reads, nil
	return reads, r.readsLost
}

func (conn *local) takeReads() ([]Read, error) { return conn.log.take() }

// readLog is a database's log of its files. Its statements stay prepared, since to bind them takes five times as long as to run them.
type readLog struct {
	mu          sync.Mutex
	conn        c.Connection
	list, clear c.PreparedStatement
}

func openReadLog(db c.Database) (*readLog, error) {
	l := new(readLog)
	if c.Connect(db, &l.conn) == c.StateError ||
		c.Prepare(l.conn, "SELECT message FROM duckdb_logs()", &l.list) == c.StateError ||
		c.Prepare(l.conn, "CALL truncate_duckdb_logs()", &l.clear) == c.StateError {
		l.close()
		return nil, errors.New("DuckDB's log cannot be read")
	}
	return l, nil
}

func (l *readLog) close() {
	c.DestroyPrepare(&l.list)
	c.DestroyPrepare(&l.clear)
	c.Disconnect(&l.conn)
}

// take returns the reads since it was last called.
func (l *readLog) take() (reads []Read, _ error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	err := execute(context.Background(), l.list, nil, asTexts(func(row []*string) error {
		entry := path.Base(*row[0])
		if !strings.Contains(entry, `"op":"READ"`) {
			return nil
		}
		match := loggedRead.FindStringSubmatch(entry)
		if match == nil {
			return fmt.Errorf("DuckDB logged a read as %q", entry)
		}
		length, _ := strconv.ParseInt(match[2], 10, 64) // The pattern has checked both.
		offset, _ := strconv.ParseInt(match[3], 10, 64)
		reads = append(reads, Read{match[1], offset, length})
		return nil
	}))
	if err != nil {
		return nil, err
	}
	return reads, execute(context.Background(), l.clear, nil, dropRows)
}
