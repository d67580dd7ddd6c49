package scan

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"
)

const (
	// A column that was read so lately gives way to no other. To decode one costs more than to leave
	// a statement to DuckDB, so columns that took turns in memory would be slower than none.
	inUse = time.Minute
	// A column that could not be made is not tried again for so long.
	retryAfter = 10 * time.Second
)

var errFull = fmt.Errorf("%w: the memory for columns is full", ErrDeclined)

// Cache keeps the decoded columns of files, within a limit that also covers their making. K tells a file's columns apart.
type Cache[K comparable] struct {
	// limit may go by another cache, which then has the same lock.
	limit func() int64

	mu       *sync.Mutex
	files    map[string]map[K]*entry
	bytes    int64
	failures int
	swept    time.Time // when a search for room last failed
}

type entry struct {
	made   sync.Once
	column *Column
	err    error

	// These are under the cache's lock. The times are zero while it is being made.
	bytes        int64
	used, failed time.Time
}

// NewCache returns one that takes at most so many bytes.
func NewCache[K comparable](limit int64) *Cache[K] {
	return &Cache[K]{limit: func() int64 { return limit }, mu: new(sync.Mutex), files: map[string]map[K]*entry{}}
}

// NewCaches returns two that take at most so many bytes together. The lesser may have a quarter of that, and is sure of a sixteenth.
func NewCaches[K comparable](limit int64) (main, lesser *Cache[K]) {
	main, lesser = NewCache[K](0), NewCache[K](0)
	lesser.mu = main.mu
	main.limit = func() int64 { return limit - max(lesser.bytes, limit/16) }
	lesser.limit = func() int64 { return min(limit-main.bytes, limit/4) }
	return main, lesser
}

// Build makes a column. Before it takes memory it calls hold with all that it will then have.
type Build func(hold func(bytes int64) error) (*Column, error)

// Get returns a file's column, which is built once however many ask for it.
func (c *Cache[K]) Get(file string, key K, build Build) (*Column, error) {
	e := c.find(file, key)
	e.made.Do(func() {
		var held int64
		e.column, e.err = build(func(bytes int64) error { return c.hold(&held, bytes) })
		c.mu.Lock()
		defer c.mu.Unlock()
		c.bytes -= held
		switch e.used = time.Now(); {
		case c.files[file][key] != e:
		case errors.Is(e.err, context.Canceled): // That says nothing of the column, so the next statement tries again.
			c.drop(file, key)
		case e.err != nil:
			e.failed = e.used
			c.noteFailure(e.used)
		default:
			e.bytes = e.column.Bytes()
			c.bytes += e.bytes
		}
	})
	return e.column, e.err
}

// noteFailure now and then forgets the failures that are due to be tried again, since statements can make up any number.
func (c *Cache[K]) noteFailure(now time.Time) {
	if c.failures++; c.failures%256 != 0 {
		return
	}
	for file, entries := range c.files {
		for key, e := range entries {
			if e.isDue(now) {
				c.drop(file, key)
			}
		}
	}
}

// State is how far a column has got.
type State uint8

// A column that is Made may also have failed, too lately to be tried again.
const (
	Absent State = iota
	Begun
	Made
)

// Peek is [Cache.Get] that neither builds nor waits. The column is nil unless it was made with no error.
func (c *Cache[K]) Peek(file string, key K) (*Column, State) {
	now := time.Now()
	c.mu.Lock()
	defer c.mu.Unlock()
	switch e := c.files[file][key]; {
	case e == nil, e.isDue(now):
		return nil, Absent
	case e.used.IsZero():
		return nil, Begun
	default:
		e.used = now
		return e.column, Made
	}
}

// Has reports whether a column has been begun, even if it failed. That does not count as its use.
func (c *Cache[K]) Has(file string, key K) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.files[file][key] != nil
}

// IsRoomy reports whether over a quarter of the memory is free.
func (c *Cache[K]) IsRoomy() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.bytes < c.limit()/4*3
}

func (e *entry) isDue(now time.Time) bool {
	return !e.failed.IsZero() && now.Sub(e.failed) >= retryAfter
}

func (c *Cache[K]) find(file string, key K) *entry {
	now := time.Now()
	c.mu.Lock()
	defer c.mu.Unlock()
	e := c.files[file][key]
	switch {
	case e == nil, e.isDue(now):
		if c.files[file] == nil {
			c.files[file] = map[K]*entry{}
		}
		e = new(entry)
		c.files[file][key] = e
	case !e.used.IsZero():
		e.used = now
	}
	return e
}

func (c *Cache[K]) hold(held *int64, bytes int64) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if bytes > c.limit() || !c.makeRoom(bytes-*held) {
		return errFull
	}
	c.bytes += bytes - *held
	*held = bytes
	return nil
}

// makeRoom drops the columns that have been idle longest.
func (c *Cache[K]) makeRoom(bytes int64) bool {
	limit := c.limit()
	fits := func() bool { return c.bytes+bytes <= limit }
	if fits() || time.Since(c.swept) < time.Second {
		return fits()
	}
	type place struct {
		file string
		key  K
		used time.Time
	}
	var idle []place
	for file, entries := range c.files {
		for key, e := range entries {
			if !e.used.IsZero() && time.Since(e.used) >= inUse {
				idle = append(idle, place{file, key, e.used})
			}
		}
	}
	slices.SortFunc(idle, func(a, b place) int { return a.used.Compare(b.used) })
	// Some more is freed, so that the search is not repeated for each column.
	for ; len(idle) > 0 && c.bytes+bytes > limit-limit/16; idle = idle[1:] {
		c.drop(idle[0].file, idle[0].key)
	}
	if !fits() {
		c.swept = time.Now()
	}
	return fits()
}

func (c *Cache[K]) drop(file string, key K) {
	c.bytes -= c.files[file][key].bytes
	if delete(c.files[file], key); len(c.files[file]) == 0 {
		delete(c.files, file)
	}
}

// Forget drops a file's columns. A scan that has them goes on.
func (c *Cache[K]) Forget(file string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for key := range maps.Keys(c.files[file]) {
		c.drop(file, key)
	}
}

// Bytes is the memory that the columns take, with those being made.
func (c *Cache[K]) Bytes() int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.bytes
}
