package consensus

import (
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/tidemark/tidemark/internal/durable"
)

// A loss of power, or of a mounted volume, can leave the record of a log's length short, and damage to the log's end then
// passes for a torn tail. So a mark beside the record says under what condition it is exact: that it has every entry that
// the member acknowledged, and has not got back since.
//
//	                caught up, or began with an exact record            clean stop
//	no mark ──────────────────────────────────────────────────▶ "cache ID" ─────────▶ "stopped at LENGTH"
//
// The mark has a file of its own, since the last release reads only a record of eight bytes. That release keeps the
// record and leaves the mark, so a mark of a stop names the length that it is for.

const markFile = "log-length-mark"

// runningMark holds for as long as the system has the record in its cache. It is empty, and so never holds, if that cache has no id.
func runningMark(dataDir string) string {
	if id := cacheID(dataDir); id != "" {
		return "cache " + id
	}
	return ""
}

func stoppedMark(length uint64) string { return fmt.Sprint("stopped at ", length) }

func readMark(dataDir string) string {
	mark, _ := os.ReadFile(filepath.Join(dataDir, markFile)) // One that cannot be read vouches for nothing.
	return string(mark)
}

func writeMark(dataDir, mark string) error {
	return durable.Replace(filepath.Join(dataDir, markFile), 0o600, func(w io.Writer) error {
		_, err := io.WriteString(w, mark)
		return err
	})
}

// isVouchedFor reports whether the record is exact, and shows that the log has lost nothing.
func (l *raftLog) isVouchedFor(dataDir string) bool {
	length, recorded, err := recordedLength(dataDir)
	if err != nil || !recorded || length > l.LastIndex {
		return false
	}
	switch readMark(dataDir) {
	case "":
		return false
	case stoppedMark(length):
		return l.LastIndex == length // A longer log shows a run since that stop.
	case runningMark(dataDir):
		return true
	}
	return false
}
