// Package model is the truth of a simulation: which rows exist, which disks hold them, what writers
// were told and what queries read. It records and never judges, and imports nothing of the product.
package model

import (
	"fmt"
	"strings"
	"sync"
	"time"
)

// Model is safe for concurrent use.
type Model struct {
	mu     sync.Mutex
	trace  []string
	record Record

	head   uint64               // The highest version that anyone has heard of.
	epoch  uint64               // The first version since the last restore.
	data   map[string]*Data     // By URI.
	copies []*Copy              // All with rows that have ever been loaded.
	listed map[uint64]time.Time // When each segment id was last seen in the newest placement.

	registered map[Registration]time.Time // The same for each server.
}

// Record is all that validation reads.
type Record struct {
	Rows     []*Row
	Writes   []*Write
	Answers  []Answer
	Partings []Parting
	Leases   []Lease
	Unloads  []Unloaded
	// Retired has the servers that the newest placement lacks, each with the last time at which it was seen there.
	Retired map[Registration]time.Time
}

// New returns a model with no rows.
func New() *Model {
	return &Model{
		record:     Record{Retired: map[Registration]time.Time{}},
		data:       map[string]*Data{},
		listed:     map[uint64]time.Time{},
		registered: map[Registration]time.Time{},
	}
}

// Record returns what has happened. Nothing may be under way.
func (m *Model) Record() Record {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.record
}

// Notef adds a line to the trace.
func (m *Model) Notef(format string, args ...any) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.notef(format, args...)
}

func (m *Model) notef(format string, args ...any) {
	m.trace = append(m.trace, fmt.Sprintf("%s %.900s", Clock(time.Now()), fmt.Sprintf(format, args...)))
}

// Trace returns every note so far. A seed does not replay a run, so this is what explains a failure.
func (m *Model) Trace() string {
	m.mu.Lock()
	defer m.mu.Unlock()
	return strings.Join(m.trace, "\n")
}

// Clock shows a time as the trace does.
func Clock(t time.Time) string { return t.UTC().Format("04:05.000") }

// Head returns the highest version that anyone has heard of.
func (m *Model) Head() uint64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.head
}
