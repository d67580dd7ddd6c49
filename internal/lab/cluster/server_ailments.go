package cluster

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"time"

	"github.com/tidemark/tidemark/internal/lab/engine"
)

var errNoServerFront = errors.New("this fault is for a server, in a cluster started for a drill that has it")

// Lag makes all that a server answers later by d, at once. It needs [Options].ServerFronts.
func (n *Node) Lag(d time.Duration) (cure func() error, err error) {
	if n.front == nil {
		return nothingToCure, errNoServerFront
	}
	n.front.delay.Add(int64(d))
	return func() error {
		n.front.delay.Add(-int64(d))
		return nil
	}, nil
}

// Forget has each connection to a server reset at its next use, and not before. That is what
// a host that has lost power and returned does. It needs [Options].ServerFronts.
func (n *Node) Forget() error {
	if n.front == nil {
		return errNoServerFront
	}
	n.front.boots.Add(1)
	return nil
}

// BytesAsked counts what has been sent to a server under [Options].ServerFronts.
func (n *Node) BytesAsked() int64 {
	if n.front == nil {
		return 0
	}
	return n.front.asked.Load()
}

// FailQueries has an engine answer every query with status 500.
func (n *Node) FailQueries() (cure func() error, err error) {
	return n.mark(engine.FailFile)
}

// CrashWorker makes an engine's next query fatal to each worker that runs it. Its cure counts those in [Node.WorkersLost].
func (n *Node) CrashWorker() (cure func() error, err error) {
	unmark, err := n.mark(engine.CrashFile)
	if err != nil {
		return unmark, err
	}
	return func() error {
		crashes, err := os.ReadFile(filepath.Join(n.Dir, engine.CrashFile))
		n.workersLost.Add(int64(bytes.Count(crashes, []byte("\n"))))
		return errors.Join(err, unmark())
	}, nil
}

// WorkersLost counts the times that an engine was sent a fatal query.
func (n *Node) WorkersLost() int64 { return n.workersLost.Load() }

func (n *Node) mark(file string) (unmark func() error, err error) {
	if n.Role != Engine {
		return nothingToCure, errors.New("this fault is for an engine")
	}
	path := filepath.Join(n.Dir, file)
	return func() error { return os.Remove(path) }, os.WriteFile(path, nil, 0o600)
}
