package consensus

import (
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/tidemark/tidemark/internal/durable"
)

// A loss of power can leave the record of a log's length short, and damage to the log's end then passes for a torn
// tail. So a mark beside the record says under what condition it is exact: that it has every entry that the member
// acknowledged, and has not got back since.
//
//	                caught up, or began with an exact record            clean stop
//	no mark ──────────────────────────────────────────────────▶ "boot ID" ──────────▶ "stopped at LENGTH"
//
// The mark has a file of its own, since the last release reads only a record of eight bytes. That release keeps the
// record and leaves the mark, so a mark of a stop names the length that it is for.
//
// The cache that holds the record also ends with its mounted file system, as when a volume is detached by force. So a
// further file names the mounting in which the mark of a boot was made, and any other mounting in that boot voids the mark.
// Where the system names no mounting, the boot alone decides: otherwise every kill there would pass for a loss of power.

const (
	markFile  = "log-length-mark"
	mountFile = "log-length-mount" // Apart from the mark, which release 0.7 reads and writes too.
)

// runningMark holds for as long as the system has the record in its cache. It is empty, and so never holds, if the boot has no id.
func runningMark() string {
	if id := bootID(); id != "" {
		return "boot " + id
	}
	return ""
}

func stoppedMark(length uint64) string { return fmt.Sprint("stopped at ", length) }

func readMark(dataDir string) string {
	mark, _ := os.ReadFile(filepath.Join(dataDir, markFile)) // One that cannot be read vouches for nothing.
	return string(mark)
}

func writeMark(dataDir, mark string) error { return writeText(filepath.Join(dataDir, markFile), mark) }

func writeText(path, text string) error {
	return durable.Replace(path, 0o600, func(w io.Writer) error {
		_, err := io.WriteString(w, text)
		return err
	})
}

// markRunning says that the record is exact for as long as it is cached. It must be exact now.
func markRunning(dataDir string) error {
	if now := (mounting{bootID(), mountID(dataDir)}); now != markedMounting(dataDir) {
		if err := writeText(filepath.Join(dataDir, mountFile), fmt.Sprint(now.boot, " ", now.id)); err != nil {
			return err
		}
	}
	return writeMark(dataDir, runningMark())
}

// mounting is a [mountID], and the boot in which it holds.
type mounting struct {
	boot string
	id   uint64
}

// markedMounting is zero if only release 0.7 has run in the folder.
func markedMounting(dataDir string) (m mounting) {
	text, _ := os.ReadFile(filepath.Join(dataDir, mountFile))
	_, _ = fmt.Sscan(string(text), &m.boot, &m.id)
	return m
}

// wasMountedAgain reports whether the file system is known to have been mounted anew since [markRunning], in this boot.
func wasMountedAgain(dataDir string) bool {
	was, now := markedMounting(dataDir), mountID(dataDir)
	return was.boot == bootID() && was.id != 0 && now != 0 && now != was.id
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
	case runningMark():
		return !wasMountedAgain(dataDir)
	}
	return false
}
