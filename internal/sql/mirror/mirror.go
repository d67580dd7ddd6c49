// Package mirror keeps tables equal to folders of Parquet files.
//
//	note the store's version ─▶ list ─▶ read new files' footers ─▶ list until they have settled ─▶ one change, if the table is still as it was
//
// That is a pass, and each table has its own. All that it must remember is in the table's segments and settings.
package mirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/backoff"
	"github.com/tidemark/tidemark/internal/sql/schema"
	"github.com/tidemark/tidemark/internal/sql/source"
)

// Config describes a mirror.
type Config struct {
	// Store becomes the mirror's own.
	Store *client.Store
	// Data has a subfolder for each table, unless Table names the one table that it is.
	Data  source.Folder
	Table string
	// Bounds are by table.
	Bounds map[string]Bounds
	// Settle is how long a pass waits for the rest of a job that is changing the files. It waits longer in doubt: see settle.go.
	Settle time.Duration
	// Moved lets it take over tables that were made from another folder.
	Moved  bool
	Logger *slog.Logger
}

// Bounds names the columns that routers may skip a table's files by. See [schema.Table].
type Bounds struct {
	Time string
	// Unit defaults to milliseconds. Queries are right under any.
	Unit schema.Unit
	Key  string
}

// Result is what a pass did.
type Result struct {
	Table string `json:"table"`
	// Version is one at which the table equals the files.
	Version uint64 `json:"version"`
	Files   int    `json:"files"`
	Rows    int64  `json:"rows"`
	Put     int    `json:"put"`
	Dropped int    `json:"dropped"`
}

func (r Result) String() string {
	return fmt.Sprintf("table %q has %d files and %d rows at version %d (%d put, %d dropped)", r.Table, r.Files, r.Rows, r.Version, r.Put, r.Dropped)
}

// errBounds marks a table that lacks the columns which its [Bounds] name.
var errBounds = errors.New("check --time and --key")

// FlagsError is a failure that watching would not mend, since [Config.Bounds] is mistaken.
type FlagsError struct{ error }

// These bound the tables that are reading files, listing a folder or a table, and sending a change. So they bound descriptors.
const readingAtOnce, askingAtOnce, sendingAtOnce = 4, 64, 128

// turns has room for as many as may do something at once.
type turns chan struct{}

func (t turns) take() (giveBack func()) {
	t <- struct{}{}
	return func() { <-t }
}

// Mirror remembers the files that it has read. Its methods must not overlap.
type Mirror struct {
	cfg     Config
	tables  map[string]*table
	notices notices
	waiting rate.Sometimes
	// checkedAbove is when the data was last found to be in no table that has a log.
	checkedAbove time.Time

	reading, asking, sending turns
}

// New returns a mirror that has read nothing.
func New(cfg Config) *Mirror {
	m := &Mirror{cfg: cfg, tables: map[string]*table{}, notices: notices{Logger: cfg.Logger}}
	m.reading, m.asking, m.sending = make(turns, readingAtOnce), make(turns, askingAtOnce), make(turns, sendingAtOnce)
	m.waiting.Interval = loadPatience
	cfg.Store.Patience, cfg.Store.GiveUp = loadPatience, isUnconfirmed
	return m
}

// Once makes a pass of every table. One that fails does not stop the others.
func (m *Mirror) Once(ctx context.Context) ([]Result, error) {
	tables, view, err := m.survey(ctx)
	if err != nil {
		return nil, err
	}
	if err := m.cfg.checkNames(slices.Collect(maps.Keys(m.tables))); err != nil {
		return nil, err
	}
	results, errs := make([]Result, len(tables)), make([]error, len(tables))
	var passes sync.WaitGroup
	for i, t := range tables {
		passes.Go(func() { results[i], errs[i] = t.update(ctx, view) })
	}
	passes.Wait()
	return slices.DeleteFunc(results, func(r Result) bool { return r.Table == "" }), errors.Join(errs...)
}

// Watch makes passes until ctx ends, and logs what they change or fail at. A slow table holds up no other.
func (m *Mirror) Watch(ctx context.Context, every time.Duration) {
	var passes sync.WaitGroup
	defer passes.Wait()
	for more := true; more; more = backoff.Sleep(ctx, every) {
		tables, view, err := m.survey(ctx)
		if err == nil {
			err = m.cfg.checkNames(slices.Collect(maps.Keys(m.tables)))
		}
		m.notices.failure(ctx, err)
		for _, t := range tables {
			if !t.busy.TryLock() {
				continue
			}
			passes.Go(func() {
				defer t.busy.Unlock()
				result, err := t.update(ctx, view)
				t.notices.failure(ctx, err)
				if result.Put+result.Dropped > 0 {
					m.cfg.Logger.Info("synced", "table", t.name, "version", result.Version, "put", result.Put, "dropped", result.Dropped)
				}
			})
		}
	}
}

// survey returns the tables that have a folder or had one, and a view from before any of them is listed.
func (m *Mirror) survey(ctx context.Context) (tables []*table, _ view, _ error) {
	v, err := m.view(ctx)
	if err != nil {
		return nil, v, err
	}
	names, loose, err := m.cfg.folders(ctx)
	if err != nil {
		return nil, v, err
	}
	if time.Since(m.checkedAbove) > time.Minute {
		if err := m.cfg.checkNotInATable(ctx); err != nil {
			return nil, v, err
		}
		m.checkedAbove = time.Now()
	}
	m.notices.leftOut("files are in no table's subfolder, and are left out", m.cfg.Data, loose)
	for name, settings := range v.settings {
		if settings[settingSource] == m.cfg.folderOf(name).URI("") && (m.cfg.Table == "" || m.cfg.Table == name) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	before := m.tables
	m.tables = map[string]*table{}
	for _, name := range slices.Compact(names) {
		t := before[name]
		if t == nil {
			t = &table{Mirror: m, name: name, folder: m.cfg.folderOf(name), bounds: m.cfg.Bounds[name], notices: notices{Logger: m.cfg.Logger}}
		}
		m.tables[name], tables = t, append(tables, t)
	}
	return tables, v, nil
}

func (cfg *Config) folderOf(table string) source.Folder {
	if cfg.Table != "" {
		return cfg.Data
	}
	return cfg.Data.Sub(table)
}

// folders returns the names of the tables that have a folder, and of the files beside those.
func (cfg *Config) folders(ctx context.Context) (tables, loose []string, _ error) {
	if cfg.Table != "" {
		return []string{cfg.Table}, nil, nil
	}
	children, err := cfg.Data.Children(ctx)
	if err != nil {
		return nil, nil, err
	}
	for _, child := range children {
		switch {
		case source.Hidden(child.Name):
		case child.Name == "": // Keys such as v1//events/a.parquet.
			loose = append(loose, "/")
		case child.Folder:
			tables = append(tables, child.Name)
		default:
			loose = append(loose, child.Name)
		}
	}
	return tables, loose, nil
}

// Check finds a mistaken folder or table before there is a store to ask.
func (cfg *Config) Check(ctx context.Context) error {
	tables, _, err := cfg.folders(ctx)
	if err != nil {
		return err
	}
	return cmp.Or(cfg.checkNotInATable(ctx), cfg.checkNames(tables))
}

func (cfg *Config) checkNames(tables []string) error {
	if !slices.ContainsFunc(tables, func(name string) bool { return schema.InPath(name+"/") == nil }) {
		return fmt.Errorf("%s has no subfolder that could be a table; if it is one table itself, give --table NAME", cfg.Data.URI(""))
	}
	for _, name := range slices.Sorted(maps.Keys(cfg.Bounds)) {
		if !slices.Contains(tables, name) {
			return FlagsError{fmt.Errorf("%s has no table %q; %w", cfg.Data.URI(""), name, errBounds)}
		}
	}
	return nil
}
