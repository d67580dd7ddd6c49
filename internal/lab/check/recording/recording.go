// Package recording defines what is written down about a run: a folder of JSON Lines files,
// any of which may be compressed (.zst). Everything in it can be observed
// through the public interface, so any engine can write one and be checked.
//
// Load from several machines leaves a folder for each shard. Shard 0 holds the
// store's side; the others hold only a header, answers and receipts.
package recording

import (
	"encoding/json"
	"fmt"
	"iter"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/jsonl"
)

// Format is the version of the layout that this package reads and writes.
const Format = 1

// HeaderFile holds the [Header].
const HeaderFile = "history.json"

// Stream names the files NAME*.jsonl and NAME*.jsonl.zst, read in order of name.
type Stream string

// The streams, with the type of their lines.
const (
	Placement Stream = "placement" // client.Segment, at the header's Version.
	Servers   Stream = "servers"   // client.Server, at the header's Version.
	Log       Stream = "log"       // client.LogLine, for each later version.
	Final     Stream = "final"     // client.Segment, at the header's FinalVersion.
	Writes    Stream = "writes"    // Write.
	Answers   Stream = "answers"   // Exchange.
	Receipts  Stream = "receipts"  // Receipt.
	Faults    Stream = "faults"    // Fault.
	Tasks     Stream = "tasks"     // Task.
	Censuses  Stream = "censuses"  // Census.
	Restores  Stream = "restores"  // Restored, in order.
)

// StubReceipts is the folder of streams copied from stubs, named SERVER#N.
const StubReceipts = "stub-receipts"

// Micros is a time on a shard's monotonic clock, since the run began.
type Micros int64

// Units of Micros.
const (
	Millisecond Micros = 1000
	Second             = 1000 * Millisecond
)

// ToMicros converts d.
func ToMicros(d time.Duration) Micros { return Micros(d.Microseconds()) }

// Duration converts m.
func (m Micros) Duration() time.Duration { return time.Duration(m) * time.Microsecond }

// Millis gives m in milliseconds.
func (m Micros) Millis() float64 { return float64(m) / 1000 }

// Header describes a run.
type Header struct {
	Format int `json:"format"`
	// Version is that of the placement and server list. FinalVersion, if not
	// zero, is that of the final placement.
	Version      uint64 `json:"version"`
	FinalVersion uint64 `json:"final_version,omitempty"`
	// The nodes' names, in the order that fault targets count them.
	Stores  []string `json:"stores"`
	Routers []string `json:"routers"`
	Servers []string `json:"servers,omitempty"`
	// Settings has those of each table that had any at Version.
	Settings map[string]map[string]string `json:"settings,omitempty"`
	// StartUnixMS is the date at time zero. It places outside faults, and dates segments.
	StartUnixMS int64 `json:"start_unix_ms,omitempty"`
	// Warmup is left out of the figures, though its answers are checked.
	Warmup Micros `json:"warmup_us,omitempty"`
	// Timeout is the wait that a miss counts as.
	Timeout Micros `json:"timeout_us,omitempty"`
	// Sourced is a table whose servers read each segment from a file, and add the
	// file's text to the name in its checksum. The text is an edition, counted from
	// 1 to [LastEdition]. A line's `content` is the edition when it was written.
	Sourced string `json:"sourced_table,omitempty"`

	Shard  int `json:"shard,omitempty"`
	Shards int `json:"shards,omitempty"`
	// Shard 0's clock reads between Offset[0] and Offset[1] more than this one's.
	Offset [2]Micros `json:"offset_us,omitzero"`
}

// Exchange is one query and what came of it.
type Exchange struct {
	Router string `json:"router"`
	Due    Micros `json:"due_us"`
	Sent   Micros `json:"sent_us"` // No later than the request left.
	Done   Micros `json:"done_us"` // No earlier than the reply arrived.
	// Probe marks an extra query, which is checked but left out of the figures.
	Probe bool `json:"probe,omitempty"`
	// Route marks a request for a plan, which has no rows or checksum.
	Route  bool          `json:"route,omitempty"`
	Query  client.Query  `json:"query"`
	HTTP   int           `json:"http,omitempty"`
	Answer client.Answer `json:"answer,omitzero"`
	Error  string        `json:"error,omitempty"` // Why there was no answer.
}

// Write is one change, over all its attempts.
type Write struct {
	ID    string      `json:"id"`
	Ops   []client.Op `json:"ops"`
	Force bool        `json:"force,omitempty"`
	Due   Micros      `json:"due_us"`
	Sent  Micros      `json:"sent_us"`
	Done  Micros      `json:"done_us"`
	// Version is the one acknowledged. Without it the change was Rejected, or
	// else its outcome is unknown.
	Version  uint64 `json:"version,omitempty"`
	Rejected bool   `json:"rejected,omitempty"`
	Error    string `json:"error,omitempty"`
}

// Restored is all that a store had at a version soon after a restore. The log goes on from there.
type Restored struct {
	Version   uint64                       `json:"version"`
	Settings  map[string]map[string]string `json:"settings,omitempty"`
	Servers   []client.Server              `json:"servers"`
	Placement []client.Segment             `json:"placement"`
	// Sourceless is the segments, as TABLE/NAME, whose `content` and `uri` the restore said that it could not find.
	Sourceless []string `json:"sourceless,omitempty"`
	// Withheld is the segments whose `uri` it said that it left out.
	Withheld []client.SegmentRef `json:"withheld,omitempty"`
}

// Receipt is a request that a data server really received.
type Receipt struct {
	Server   string   `json:"server"`
	Version  uint64   `json:"version"`
	Table    string   `json:"table"`
	Segments []string `json:"segments"`
}

// Dir is the folder of one shard's history.
type Dir string

// Header reads the header, and refuses a format that this build does not know.
func (d Dir) Header() (h Header, err error) {
	path := filepath.Join(string(d), HeaderFile)
	data, err := os.ReadFile(path)
	if err != nil {
		return h, err
	}
	if err := json.Unmarshal(data, &h); err != nil {
		return h, fmt.Errorf("%s: %w", path, err)
	}
	if h.Format != Format {
		return h, fmt.Errorf("%s: format is %d, and this build reads %d", path, h.Format, Format)
	}
	return h, nil
}

// WriteHeader writes the header, which marks the history as whole.
func (d Dir) WriteHeader(h Header) error {
	h.Format = Format
	return jsonl.WriteFile(filepath.Join(string(d), HeaderFile), slices.Values([]Header{h}))
}

// Path is the file that [Dir.Create] writes.
func (d Dir) Path(s Stream) string { return filepath.Join(string(d), string(s)+".jsonl.zst") }

// Create starts a compressed stream.
func (d Dir) Create(s Stream) (*jsonl.Writer, error) { return jsonl.Create(d.Path(s)) }

// Entries lists the paths in the folder whose names match a pattern.
func (d Dir) Entries(pattern string) (paths []string) {
	entries, _ := os.ReadDir(string(d)) // A folder that is not there has none.
	for _, e := range entries {
		if ok, _ := filepath.Match(pattern, e.Name()); ok {
			paths = append(paths, filepath.Join(string(d), e.Name()))
		}
	}
	return paths
}

// Sub is a folder inside d.
func (d Dir) Sub(name string) Dir { return Dir(filepath.Join(string(d), name)) }

// Read yields a stream's lines, of which there are none if it has no file.
func Read[T any](d Dir, s Stream) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		for _, path := range d.Entries(string(s) + "*.jsonl*") {
			for v, err := range jsonl.ReadFile[T](path, jsonl.Lenient) {
				if !yield(v, err) || err != nil {
					return
				}
			}
		}
	}
}

// ReadAll collects a stream's lines.
func ReadAll[T any](d Dir, s Stream) (all []T, err error) {
	all = slices.Collect(jsonl.Until(Read[T](d, s), &err))
	return all, err
}
