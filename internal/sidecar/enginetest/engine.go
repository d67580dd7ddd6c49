// Package enginetest is an engine for tests of the sidecar, with faults to order.
// A query's result is a row {"segment": name, "n": 1} for each segment that it has.
package enginetest

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"encoding/json"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/netx"
	"github.com/tidemark/tidemark/internal/protocol/holdings"
	"github.com/tidemark/tidemark/internal/testkit"
)

// Engine serves the four endpoints. Like many a real one, it skips the load of an id that it has.
type Engine struct {
	URL string

	mu          sync.Mutex
	server      *http.Server
	name        string            // Of its server, or empty.
	held        map[string]string // From id to segment name.
	growing     map[string]bool   // By id.
	progress    func() time.Time
	stalled     map[string]int64 // By id, the progress of those that do not follow progress.
	fence       string
	store       string // The first identity that it was given.
	flaws       Flaws
	started     time.Time
	failLoads   bool
	sourceLost  bool
	beforeReply func(path string)
	queries     []Query
}

// Query is a query that an Engine was asked, with the names of the segments that it had.
type Query struct {
	Table    string   `json:"table"`
	Version  uint64   `json:"version"`
	Segments []string `json:"segments"`
	// Header is that of the request.
	Header http.Header `json:"-"`
}

// Start starts a server's Engine on a free loopback port, until the test ends.
func Start(t testing.TB, server string) *Engine { return StartAt(t, server, testkit.Address(t)) }

// StartAt is [Start] at an address that nothing else will take while the Engine is stopped.
func StartAt(t testing.TB, server, address string) *Engine {
	e := &Engine{URL: "http://" + address, name: server, fence: rand.Text(), started: time.Now(), held: map[string]string{}, growing: map[string]bool{}, stalled: map[string]int64{}, progress: time.Now}
	e.URL = e.listen(t)
	t.Cleanup(e.Stop)
	return e
}

func (e *Engine) listen(t testing.TB) (url string) {
	listener, err := testkit.Listen(new(netx.Network).Listen, strings.TrimPrefix(e.URL, "http://"))
	if err != nil {
		t.Error(err)
		return ""
	}
	server := &http.Server{Handler: e}
	e.with(func() { e.server = server })
	go func() { _ = server.Serve(listener) }() // It ends at Stop.
	return "http://" + listener.Addr().String()
}

func (e *Engine) with(do func()) {
	e.mu.Lock()
	defer e.mu.Unlock()
	do()
}

// Stop closes the port and every connection, and keeps the segments.
func (e *Engine) Stop() {
	e.with(func() {
		if e.server != nil {
			e.server.Close()
		}
	})
}

// Restart undoes Stop.
func (e *Engine) Restart(t testing.TB) { e.listen(t) }

// Lose forgets these ids.
func (e *Engine) Lose(ids ...string) {
	e.with(func() {
		for _, id := range ids {
			delete(e.held, id)
		}
	})
}

// SetName changes the name that it gives. An empty one counts as none.
func (e *Engine) SetName(server string) { e.with(func() { e.name = server }) }

// Flaws are what an Engine leaves out of its contract.
type Flaws struct {
	NoClock    bool // It gives no "clock_ms".
	NoDeadline bool // It ignores "deadline_ms".
	NoIdentity bool // It neither keeps nor gives a "store_identity".
	NoOwner    bool // Its refusals do not say whose it is, which is allowed.
}

// SetFlaws has it go on as another build would, with a new fence.
func (e *Engine) SetFlaws(f Flaws) { e.with(func() { e.flaws, e.fence = f, rand.Text() }) }

// SetStore replaces the identity that it has kept. An empty one counts as none.
func (e *Engine) SetStore(identity string) { e.with(func() { e.store = identity }) }

// Store returns the identity that it has kept.
func (e *Engine) Store() (identity string) {
	e.with(func() { identity = e.store })
	return identity
}

// Wipe forgets every id.
func (e *Engine) Wipe() { e.with(func() { clear(e.held) }) }

// SetProgress gives the progress of every growing segment, which at first is [time.Now].
func (e *Engine) SetProgress(progress func() time.Time) { e.with(func() { e.progress = progress }) }

// Stall keeps the progress of an id, held or not, at a time in epoch milliseconds. 0 undoes that.
func (e *Engine) Stall(id string, at int64) { e.with(func() { e.stalled[id] = at }) }

// Gain has the Engine hold an id that it was not told to load.
func (e *Engine) Gain(id, name string) { e.with(func() { e.held[id] = name }) }

// FailLoads makes every load fail, or work again. That shows a load which should never have been sent.
func (e *Engine) FailLoads(fail bool) { e.with(func() { e.failLoads = fail }) }

// LoseSource makes the loads of ids that it lacks fail. It accepts the others, as every engine must.
func (e *Engine) LoseSource() { e.with(func() { e.sourceLost = true }) }

// BeforeReply has do called after each request's work, and before its reply. It leaves out unloads of no ids.
func (e *Engine) BeforeReply(do func(path string)) { e.with(func() { e.beforeReply = do }) }

// Held returns the name of the segment under each id.
func (e *Engine) Held() (held map[string]string) {
	e.with(func() { held = maps.Clone(e.held) })
	return held
}

// Queries returns every query so far.
func (e *Engine) Queries() (queries []Query) {
	e.with(func() { queries = slices.Clone(e.queries) })
	return queries
}

type request struct {
	Table    string
	Version  uint64
	IDs      []string
	Fence    string
	Deadline *int64 `json:"deadline_ms"`
	Store    string `json:"store_identity"`
	Segments []struct {
		ID, Segment string
		Growing     bool
	}
	header http.Header
}

// UnloadsIDs reports whether r is an unload that names any id, and so not one that is only for the fence. The body can be read again.
func UnloadsIDs(r *http.Request) bool {
	text, _ := io.ReadAll(r.Body) // A part of one does not parse.
	r.Body = io.NopCloser(bytes.NewReader(text))
	var body request
	return r.URL.Path == "/unload" && json.Unmarshal(text, &body) == nil && len(body.IDs) > 0
}

func (e *Engine) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	w.Header().Set(holdings.EchoHeader, r.Header.Get(holdings.EchoHeader))
	body := request{header: r.Header}
	if r.Method == http.MethodPost && json.NewDecoder(r.Body).Decode(&body) != nil {
		http.Error(w, "bad JSON", http.StatusBadRequest)
		return
	}
	e.mu.Lock()
	status, reply := e.handle(r.URL.Path, body)
	beforeReply := e.beforeReply
	e.mu.Unlock()
	if beforeReply != nil && (r.URL.Path != "/unload" || len(body.IDs) > 0) {
		beforeReply(r.URL.Path)
	}
	w.WriteHeader(status)
	_ = json.NewEncoder(w).Encode(reply) // Fails only when the sidecar has gone.
}

func (e *Engine) handle(path string, r request) (status int, reply map[string]any) {
	if !e.flaws.NoIdentity {
		e.store = cmp.Or(e.store, r.Store)
	}
	switch path {
	case "/segments":
		progress, at := map[string]int64{}, e.progress().UnixMilli()
		for id := range e.held {
			if e.growing[id] {
				progress[id] = cmp.Or(e.stalled[id], at)
			}
		}
		return http.StatusOK, map[string]any{"server": e.name, "store_identity": e.store, "ids": slices.Collect(maps.Keys(e.held)), "progress": progress}
	case "/load":
		if e.failLoads {
			return http.StatusInternalServerError, map[string]any{"error": "the archive is gone"}
		}
		for _, s := range r.Segments {
			if e.held[s.ID] == "" {
				if e.sourceLost {
					return http.StatusInternalServerError, map[string]any{"error": "the segment's source is gone"}
				}
				e.held[s.ID] = s.Segment
				e.growing[s.ID] = s.Growing
			}
		}
	case "/unload":
		if now := time.Since(e.started).Milliseconds(); r.Fence != e.fence || !e.flaws.NoDeadline && r.Deadline != nil && now >= *r.Deadline {
			return http.StatusConflict, e.refusal(now)
		}
		e.fence = rand.Text()
		for _, id := range r.IDs {
			delete(e.held, id)
		}
	case "/query":
		q := Query{Table: r.Table, Version: r.Version, Header: r.header}
		var rows, missing []any
		for _, id := range r.IDs {
			if name := e.held[id]; name != "" {
				q.Segments = append(q.Segments, name)
				rows = append(rows, map[string]any{"segment": name, "n": 1})
			} else {
				missing = append(missing, id)
			}
		}
		e.queries = append(e.queries, q)
		reply = map[string]any{"result": rows, "missing": missing}
		if slices.ContainsFunc(r.IDs, func(id string) bool { return e.growing[id] }) {
			reply["progress"] = e.progress().UnixMilli()
		}
		return http.StatusOK, reply
	}
	return http.StatusOK, map[string]any{}
}

func (e *Engine) refusal(now int64) map[string]any {
	reply := map[string]any{"fence": e.fence}
	if !e.flaws.NoClock {
		reply["clock_ms"] = now
	}
	if !e.flaws.NoOwner {
		reply["server"], reply["store_identity"] = e.name, e.store
	}
	return reply
}
