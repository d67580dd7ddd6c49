package main

import (
	"context"
	"fmt"
	"maps"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster"
)

// door is a way to ask.
type door string

const overHTTP, overPostgres, atRouter door = "http", "postgres", "router"

// These are outcomes beside a router's own.
const (
	// failed has no verdict, or broke off.
	failed client.Outcome = "failed"
	// previewed is some first rows, from a driver that asked for no more.
	previewed client.Outcome = "previewed"
)

// ask is what a reader sent.
type ask struct {
	question
	door   door
	router string
	token  token
	// name is the version that it named, and least its min_version.
	name, least  uint64
	allowPartial bool
	// rest is how long the reader of an export waits after its first row. With preview it then stops.
	rest    time.Duration
	preview bool
}

// verdict is what came beside the rows.
type verdict struct {
	Status                        client.Outcome
	Reason                        string
	Version                       uint64
	Named, Stale, Scanned, Shared bool
	AgeMS                         int64 `json:"age_ms"`
	Segments                      int
	RuledOut                      ruledOut `json:"ruled_out"`
	Missing                       client.Missing
}

type answer struct {
	ask
	verdict
	rows digest
	// The verdict was made between judgedAfter and got.
	sent, judgedAfter, got time.Time
}

// take adds a row as a reader got it. Padding counts by its length.
func (a *answer) take(values ...string) {
	if a.Kind == listing || a.Kind == export {
		values[1] = strconv.Itoa(len(values[1]))
	}
	a.rows.add(&a.question, strings.Join(values, " "))
	if a.rows.count == 1 && a.Kind == export && !a.preview {
		time.Sleep(a.rest)
		a.judgedAfter = time.Now() // No buffer holds the rest of an export.
	}
}

// hasRows reports whether a reader would use it.
func (a *answer) hasRows() bool { return a.Status != client.Refused && a.Status != failed }

// isCurrent reports whether it has rows, and was not asked for the past.
func (a *answer) isCurrent() bool {
	return a.hasRows() && (a.name == 0 || a.name == client.CurrentVersion)
}

// pass is one that sync acknowledged.
type pass struct {
	Table   string
	Version uint64
	at      time.Time
	folder  files
}

type fault struct {
	kind string
	cluster.Injected
}

// request is one that a server got.
type request struct {
	server   string
	version  uint64
	segments []string
}

// state is one version, by the store's log.
type state struct {
	files  files
	online map[string][]string // by TABLE/SEGMENT
}

// record is all that a trial saw.
type record struct {
	mu       sync.Mutex // for answers and faults
	doors    []door
	answers  []*answer
	faults   []fault
	passes   []pass
	folders  []files // as each pass found it, acknowledged or not
	requests []request
	versions map[uint64]state
}

func (r *record) note(a *answer) *answer {
	a.got = time.Now()
	r.mu.Lock()
	defer r.mu.Unlock()
	r.answers = append(r.answers, a)
	return a
}

// readLog finds which files each version lists.
func (r *record) readLog(ctx context.Context, store *client.Store, bySum map[string]*file) error {
	log, err := store.Log(ctx, 0)
	if err != nil {
		return err
	}
	defer log.Close()
	r.versions = map[uint64]state{}
	s := state{files{}, map[string][]string{}}
	for line, err := range log.All() {
		if err != nil {
			return err
		}
		s = state{maps.Clone(s.files), maps.Clone(s.online)}
		for _, gone := range line.Remove {
			delete(s.files, gone.Table+"/"+gone.Name)
			delete(s.online, gone.Table+"/"+gone.Name)
		}
		for _, put := range line.Put {
			name, f := put.Table+"/"+put.Name, bySum[sumIn(put.Content)]
			if f == nil {
				return fmt.Errorf("version %d gives %s content that no file has had", line.Version, name)
			}
			s.files[name], s.online[name] = f, put.Replicas
		}
		r.versions[line.Version] = s
	}
	return nil
}

// readRequests takes what this program's engine logged.
func (r *record) readRequests(server *cluster.Node) error {
	log, err := os.ReadFile(server.Log)
	for line := range strings.Lines(string(log)) {
		if rest, is := strings.CutPrefix(line, askedMark); is {
			words := strings.Fields(rest)
			version, _ := strconv.ParseUint(words[0], 10, 64) // No replica is online at 0, so an error would show.
			r.requests = append(r.requests, request{server.Name, version, words[1:]})
		}
	}
	return err
}
