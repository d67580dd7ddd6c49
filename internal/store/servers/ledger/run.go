package ledger

import (
	"strconv"

	"github.com/tidemark/tidemark/placement"
)

const runPrefix = Prefix + "run/"

// Run is a time in which a server loses no copy but by an unload. It begins another
// whenever it starts, or finds that its storage has lost something.
type Run struct {
	// Incarnation is the server's name for it.
	Incarnation string `json:"incarnation"`
	// Since is the version that recorded it.
	Since placement.Version `json:"since"`
}

func runKey(server placement.ServerID) string {
	return runPrefix + strconv.FormatUint(uint64(server), 10)
}

// RunOf returns a server's last recorded run, or the zero value.
func RunOf(s *placement.Snapshot, server placement.ServerID) Run {
	return decodeRun(s.Fact(runKey(server)))
}

// BeginRun returns the edit that records a server's run.
func BeginRun(server placement.ServerID, incarnation string) Edit {
	return func(head *placement.Snapshot) placement.Fact {
		run := RunOf(head, server)
		if run.Incarnation != incarnation {
			run = Run{incarnation, head.Version() + 1}
		}
		return placement.Fact{Key: runKey(server), Value: encode(run)}
	}
}

// Saw reports whether the run had begun when an entry's copies were unlisted.
func (r Run) Saw(e *Entry) bool { return r != (Run{}) && r.Since < e.Version }
