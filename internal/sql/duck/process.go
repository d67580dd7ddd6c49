package duck

import (
	"bufio"
	"encoding/binary"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"sync/atomic"
	"time"
)

// process is a worker, as its parent sees it.
type process struct {
	cmd     *exec.Cmd
	calls   *gob.Encoder
	replies *gob.Decoder
	unread  *bufio.Reader // of output. Given such a reader, gob takes no byte past a message.
	output  *os.File
	stops   *os.File // for interrupts
	sent    uint64   // the last call's number
	exited  chan struct{}
	killed  atomic.Pointer[Error] // why, if its parent did that

	retirement *time.Timer // It runs while the worker is idle, and is guarded by the pool's lock
	kept       int64       // Its memory when it last became idle, under that lock too
}

// workerEnv keeps glibc from giving back, after each call, the memory that the next one will want. See journal/duckdbs-calls.md.
var workerEnv = []string{"GOMAXPROCS=2", "GLIBC_TUNABLES=glibc.malloc.trim_threshold=8388608:glibc.malloc.mmap_threshold=1048576:glibc.malloc.tcache_count=512"}

func startProcess(cfg Config) (_ *process, err error) {
	// On Linux this is the running program, even once an upgrade has replaced its file.
	program := "/proc/self/exe"
	if runtime.GOOS != "linux" {
		if program, err = os.Executable(); err != nil {
			return nil, err
		}
	}
	// It gets none of the parent's environment, which may have credentials.
	cmd := &exec.Cmd{Path: program, Args: []string{workerName}, Env: workerEnv, Stderr: os.Stderr}
	output, its, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer its.Close()
	interrupts, stops, err := os.Pipe()
	if err != nil {
		return nil, errors.Join(err, output.Close())
	}
	defer interrupts.Close()
	cmd.Stdout, cmd.ExtraFiles = its, []*os.File{interrupts}
	input, err := cmd.StdinPipe()
	if err == nil {
		err = startDrowsy(cmd)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("start a worker for DuckDB: %w", err), output.Close(), stops.Close())
	}
	unread := bufio.NewReader(output)
	p := &process{cmd: cmd, calls: gob.NewEncoder(input), replies: gob.NewDecoder(unread), unread: unread, output: output, stops: stops, exited: make(chan struct{})}
	go func() {
		defer close(p.exited)
		_ = cmd.Wait() // cause reads the state.
		_ = stops.Close()
	}()
	cfg.Apart = false
	_ = p.calls.Encode(cfg) // as in send
	return p, nil
}

// send fails only if the worker has gone, which the next read finds.
func (p *process) send(next *call) {
	p.sent++
	next.Number = p.sent
	_ = p.calls.Encode(next)
}

// interrupt asks the worker to stop the last call that was sent.
func (p *process) interrupt() { _ = binary.Write(p.stops, binary.LittleEndian, p.sent) }

// receive overwrites got, and the memory of its rows.
func (p *process) receive(got *reply) error {
	*got = reply{rows: got.rows[:0]}
	if err := p.replies.Decode(got); err != nil {
		return err
	}
	if got.Size < 0 || got.Size > mostReplyBytes {
		return ErrRows
	}
	got.rows = slices.Grow(got.rows, got.Size)[:got.Size]
	_, err := io.ReadFull(p.unread, got.rows)
	return err
}

func (p *process) kill(why *Error) {
	p.killed.CompareAndSwap(nil, why)
	_ = p.cmd.Process.Kill() // It may have exited.
	_ = p.output.Close()
}

func (p *process) isAlive() bool {
	select {
	case <-p.exited:
		return false
	default:
		return p.killed.Load() == nil
	}
}

// cause says why no reply could be read. A worker whose output has ended is exiting by itself.
func (p *process) cause(outputEnded bool) error {
	if !outputEnded {
		p.kill(&Error{Message: "DuckDB's reply cannot be read"})
	}
	<-p.exited
	switch why := p.killed.Load(); {
	case why != nil:
		return why
	case p.cmd.ProcessState.Exited(): // as Go does after a fault in C
		// A machine that is out of threads ends it in the same way, so only another machine can tell whose fault it is.
		return &Error{Message: "DuckDB crashed, as it does on very deeply nested values, or when its machine is short of threads or memory"}
	}
	return &Error{Message: "DuckDB's process ended with " + p.cmd.ProcessState.String()}
}

// memory returns the bytes that only this process has. It is 0 on any system but Linux.
func (p *process) memory() int64 {
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/statm", p.cmd.Process.Pid))
	var mapped, resident, shared int64
	_, _ = fmt.Sscan(string(text), &mapped, &resident, &shared) // It may have exited.
	return (resident - shared) * int64(os.Getpagesize())
}
