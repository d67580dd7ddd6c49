package duck

// This file is a worker process. It reads calls from its input, and writes replies to its output. Interrupts come by a third
// pipe, so that the thread which reads a call can also run it: to wake another costs as much as a small call does.

import (
	"bufio"
	"context"
	"encoding/binary"
	"encoding/gob"
	"errors"
	"io"
	"os"
	"os/signal"
	"sync"
	"syscall"

	c "github.com/duckdb/duckdb-go-bindings"
)

// workerName is the name under which a program runs itself as a worker.
const workerName = "tidemark-sql-worker"

// fromMain is set in the environment of a worker whose program calls [WorkFromMain].
const fromMain = "TIDEMARK_WORK_FROM_MAIN"

// Any program that can open a database, tests included, can so be its own worker.
func init() {
	if os.Getenv(fromMain) == "" {
		workIfWorker()
	}
}

// WorkFromMain must come first in the main of a program whose workers divide on several cores. In a worker it does not return.
// Go holds back a call from one of DuckDB's own threads until every package is initialized, which never happens to a worker that serves from init.
func WorkFromMain() {
	workIfWorker()
	workerEnv = append(workerEnv, fromMain+"=1")
}

func workIfWorker() {
	if os.Args[0] == workerName {
		serve()
		os.Exit(0)
	}
}

// method is one of a link's.
type method uint8

const (
	callExec method = iota
	callTexts
	callExport
	callImport
	callParameterTypes
	callClose // It has no reply.
)

type call struct {
	Number uint64 // It rises, and names the call in an interrupt.
	First  bool   // of its connection, so any other is closed
	Method method
	Text   string // SQL, or a table's name
	Args   []string
	Rows   [][]byte
}

// reply is some rows, and perhaps a call's end.
type reply struct {
	// Size bytes of rows follow the reply. Inside it, gob would allocate and copy them twice.
	Size  int
	rows  []byte
	Last  bool
	Types map[string]string
	// Failure is the message of an *Error of this Kind, unless Damaged says that it is ErrRows.
	Failure string
	Kind    c.ErrorType
	Damaged bool
	// Reads are the call's, under Config.LogReads, unless ReadsLost says why they are not known.
	Reads     []Read
	ReadsLost string
}

// A reply is sent once it has replyBytes. One that is over mostReplyBytes is refused, since the parent would have to hold it.
const replyBytes, mostReplyBytes = 64 << 10, 256 << 20

// serve returns when the parent has gone.
func serve() {
	signal.Ignore(os.Interrupt, syscall.SIGTERM) // A parent that is told to stop first finishes its statements.
	in, out := gob.NewDecoder(os.Stdin), bufio.NewWriter(os.Stdout)
	w := &worker{out: out, replies: gob.NewEncoder(out)}
	if in.Decode(&w.cfg) != nil {
		return
	}
	go w.heed(os.NewFile(interruptsFile, "interrupts"))
	for {
		var next call
		if in.Decode(&next) != nil {
			return
		}
		ctx, cancel := context.WithCancel(context.Background())
		w.under.begin(next.Number, cancel)
		w.answer(ctx, &next)
		cancel()
	}
}

// interruptsFile is the worker's descriptor of the pipe on which its parent writes the number of each call that is to stop.
const interruptsFile = 3

// heed ends the process when the parent has gone, whatever DuckDB is doing.
func (w *worker) heed(interrupts io.Reader) {
	for number := uint64(0); binary.Read(interrupts, binary.LittleEndian, &number) == nil; {
		w.under.interrupt(number)
	}
	os.Exit(0)
}

// underWay is a worker's last call. An interrupt may come before its call does, or after that has ended.
type underWay struct {
	mu                  sync.Mutex
	number, interrupted uint64
	cancel              func()
}

func (u *underWay) begin(number uint64, cancel func()) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.number, u.cancel = number, cancel
	if number == u.interrupted {
		cancel()
	}
}

func (u *underWay) interrupt(number uint64) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.interrupted = number
	if number == u.number {
		u.cancel()
	}
}

type worker struct {
	cfg     Config
	out     *bufio.Writer
	replies *gob.Encoder
	under   underWay
	db      *DB
	conn    *Conn
	reply   reply
}

func (w *worker) answer(ctx context.Context, asked *call) {
	if w.conn != nil && (asked.First || asked.Method == callClose) {
		w.conn.Close()
		w.conn = nil
	}
	if asked.Method == callClose {
		return
	}
	w.reply = reply{}
	err := w.run(ctx, asked)
	if err != nil {
		w.reply = reply{Failure: err.Error()[:min(len(err.Error()), replyBytes)], Damaged: errors.Is(err, ErrRows)}
	}
	if fault, ok := errors.AsType[*Error](err); ok {
		w.reply.Kind = fault.kind
	}
	if w.db != nil && w.db.log != nil {
		if w.reply.Reads, err = w.db.log.take(); err != nil {
			w.reply.ReadsLost = err.Error()
		}
	}
	w.reply.Last = true
	_ = w.send() // If the parent has gone, serve finds that too.
}

func (w *worker) run(ctx context.Context, asked *call) (err error) {
	if w.db == nil {
		w.db, err = Open(w.cfg)
	}
	if w.conn == nil && err == nil {
		w.conn, err = w.db.Connect()
	}
	switch {
	case err != nil:
	case asked.Method == callExec:
		err = w.conn.Exec(ctx, asked.Text, asked.Args...)
	case asked.Method == callTexts:
		err = w.conn.Texts(ctx, asked.Text, asked.Args, w.writeRow)
	case asked.Method == callExport:
		err = w.conn.Export(ctx, asked.Text, w)
	case asked.Method == callImport:
		err = w.conn.Import(ctx, asked.Text, asked.Rows...)
	default:
		w.reply.Types, err = w.conn.ParameterTypes(ctx, asked.Text)
	}
	return err
}

// writeRow writes the count of values, and for each 0 if it is NULL, or else 1 and its text.
func (w *worker) writeRow(row []*string) error {
	b := binary.AppendUvarint(w.reply.rows, uint64(len(row)))
	for _, value := range row {
		if value == nil {
			b = append(b, 0)
		} else {
			b = append(binary.AppendUvarint(append(b, 1), uint64(len(*value))), *value...)
		}
	}
	w.reply.rows = b
	return w.sendIfFull()
}

func (w *worker) Write(rows []byte) (int, error) {
	w.reply.rows = append(w.reply.rows, rows...)
	return len(rows), w.sendIfFull()
}

func (w *worker) sendIfFull() (err error) {
	switch size := len(w.reply.rows); {
	case size > mostReplyBytes:
		err = &Error{Message: "a few of the rows take over 256 MiB", kind: c.ErrorTypeOutOfRange}
	case size >= replyBytes:
		err = w.send()
	}
	return err
}

func (w *worker) send() error {
	w.reply.Size = len(w.reply.rows)
	if err := w.replies.Encode(&w.reply); err != nil {
		return err
	}
	_, _ = w.out.Write(w.reply.rows) // Flush repeats its error.
	w.reply.rows = w.reply.rows[:0]
	return w.out.Flush()
}
