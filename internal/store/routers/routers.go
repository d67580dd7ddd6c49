// Package routers remembers which routers a store should have, so that one that
// is killed is missed, and one that is stopped on purpose is not.
//
// Each member keeps its own book, outside the log: routers come and go while
// there is no quorum, and every version is sent to every router. Only what
// operators are shown rests on it.
package routers

import (
	"log/slog"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tidemark/tidemark/internal/store/feedserver"
)

const (
	// forgetAfter bounds the list where names never return, as with pods.
	forgetAfter = 24 * time.Hour
	// lastWords is how long after it retires a router's last report may be dated.
	lastWords = 50 * time.Millisecond
)

// Sighting is the last that a member knows of a router.
type Sighting struct {
	feedserver.Follower
	// Retired says that it is not expected back, as of LastSeen.
	Retired bool `json:",omitempty"`
}

func (s Sighting) outdates(f feedserver.Follower) bool {
	return s.Retired && !f.LastSeen.After(s.LastSeen.Add(lastWords))
}

// Book is one member's list of routers. It is safe for concurrent use.
type Book struct {
	path   string
	live   func() []feedserver.Follower
	logger *slog.Logger

	mu      sync.Mutex
	known   map[string]Sighting
	changed bool // Some router has come or gone since the last save.
}

// Open reads the book in a member's folder. live lists the followers that the
// member has heard from since it started.
func Open(dir string, live func() []feedserver.Follower, logger *slog.Logger) *Book {
	b := &Book{path: filepath.Join(dir, fileName), live: live, logger: logger, known: map[string]Sighting{}}
	b.load()
	return b
}

// Sightings lists the routers by name, retired ones too.
func (b *Book) Sightings() []Sighting {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.refresh()
	return slices.SortedFunc(maps.Values(b.known), func(a, b Sighting) int { return strings.Compare(a.Name, b.Name) })
}

// Retire takes a router off the list, until it is next heard from.
func (b *Book) Retire(name string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.refresh()
	// A mark stays in its place, or a member that is down now would bring it back.
	if _, known := b.known[name]; known {
		b.known[name] = Sighting{feedserver.Follower{Name: name, LastSeen: time.Now()}, true}
		b.changed = true
	}
}

func (b *Book) refresh() {
	heard := map[string]bool{}
	for _, f := range b.live() {
		heard[f.Name] = true
		old, known := b.known[f.Name]
		if old.outdates(f) || expired(f) {
			continue
		}
		b.changed = b.changed || !known || old.Connected != f.Connected
		b.known[f.Name] = Sighting{Follower: f}
	}
	for name, s := range b.known {
		// The feed drops a follower only if that asked not to be remembered.
		transient := s.Connected && !heard[name]
		if transient || expired(s.Follower) {
			delete(b.known, name)
			b.changed = true
		}
	}
}

func expired(f feedserver.Follower) bool { return time.Since(f.LastSeen) > forgetAfter }

// Merge keeps the latest word on each router among members' sightings, and
// leaves out those that are retired. It lists them by name.
func Merge(sightings []Sighting) (merged []feedserver.Follower) {
	latest, retired := map[string]feedserver.Follower{}, map[string]Sighting{}
	for _, s := range sightings {
		if s.Retired && s.LastSeen.After(retired[s.Name].LastSeen) {
			retired[s.Name] = s
		}
	}
	for _, s := range sightings {
		if s.Retired || !s.Connected && retired[s.Name].outdates(s.Follower) {
			continue
		}
		// Versions only rise, so they order reports better than members' clocks would.
		old, seen := latest[s.Name]
		if !seen || s.Connected && !old.Connected || s.Connected == old.Connected && s.Version > old.Version {
			latest[s.Name] = s.Follower
		}
	}
	for _, name := range slices.Sorted(maps.Keys(latest)) {
		merged = append(merged, latest[name])
	}
	return merged
}
