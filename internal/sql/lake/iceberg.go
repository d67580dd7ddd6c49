package lake

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"maps"
	"slices"
	"strings"

	"github.com/apache/iceberg-go"
	"golang.org/x/sync/errgroup"
)

// icebergLog keeps each manifest of its snapshot. They never change, so another snapshot costs only those that differ.
type icebergLog struct {
	time   timeColumn
	reach  reach
	byHash bool

	metadata  *icebergMetadata
	table     *Columns
	manifests map[string][]*icebergEntry
	data      map[string]*icebergEntry
	// deletes are by what they may apply to.
	deletes map[scope]map[*icebergEntry]bool
	// witnessed has the names of other commits that were found to be this table's.
	witnessed map[string]bool
}

// scope is one data file, or else one partition, or else the whole table.
type scope struct{ path, partition string }

const manifestsAtOnce = 8

func (l *icebergLog) columns() *Columns       { return l.table }
func (l *icebergLog) names() iter.Seq[string] { return maps.Keys(l.data) }

func (l *icebergLog) read(ctx context.Context, c Commit, touch func(string)) error {
	m, err := readMetadata(ctx, c.URI)
	if err != nil {
		return err
	}
	table, err := m.columns()
	if err != nil {
		return err
	}
	// Entries keep names, and the bounds of one column.
	if was := l.metadata; was == nil || was.UUID != m.UUID || was.Location != m.Location || was.root != m.root || l.time.in(l.table).ID != l.time.in(table).ID {
		for name := range l.data {
			touch(name)
		}
		l.manifests, l.data, l.deletes, l.witnessed = map[string][]*icebergEntry{}, map[string]*icebergEntry{}, map[scope]map[*icebergEntry]bool{}, map[string]bool{}
	}
	l.metadata, l.table = m, table
	if err := l.checkAlone(ctx, c); err != nil {
		return err
	}
	next, err := l.readCurrent(ctx)
	if err != nil {
		return err
	}
	return l.moveTo(next, touch)
}

// uriOf returns where one of the log's paths leads, if the log may reach that.
func (l *icebergLog) uriOf(path string) (uri string, err error) {
	if below, inTable := strings.CutPrefix(path, l.metadata.Location); inTable && l.metadata.root != "" {
		uri = l.metadata.root + below
	} else if uri, err = uriOf(path); err != nil {
		return "", err
	}
	return uri, l.reach.check(uri)
}

func (l *icebergLog) readFile(ctx context.Context, path string) ([]byte, error) {
	uri, err := l.uriOf(path)
	if err != nil {
		return nil, err
	}
	return readAll(ctx, uri)
}

func (l *icebergLog) originOf(e *icebergEntry) origin { return origin{l.reach.place(e.uri), e.added} }

// checkAlone refuses a folder that has the commits of two tables, or two lines of commits, since the highest may have been abandoned.
func (l *icebergLog) checkAlone(ctx context.Context, c Commit) error {
	for _, name := range c.witnesses() {
		if l.witnessed[name] {
			continue
		}
		other, err := readMetadata(ctx, c.Folder()+name)
		switch {
		case errors.Is(err, fs.ErrNotExist): // It has expired.
		case err != nil:
			return fmt.Errorf("%q: %w", name, err)
		case other.UUID != l.metadata.UUID:
			return fmt.Errorf("%q is of another table, and %w", name, errNeedsCatalog)
		case other.Updated > l.metadata.Updated && !l.metadata.descendsFrom(name): // It was registered again at an older file.
			return fmt.Errorf("%q is a later commit with a lower number, and %w", name, errNeedsCatalog)
		}
		l.witnessed[name] = true
	}
	return nil
}

// readCurrent returns the entries of each of the current snapshot's manifests.
func (l *icebergLog) readCurrent(ctx context.Context) (map[string][]*icebergEntry, error) {
	id := l.metadata.SnapshotID
	if id == nil || *id == noSnapshot {
		return map[string][]*icebergEntry{}, nil
	}
	current, err := l.metadata.snapshot(*id)
	if err != nil {
		return nil, err
	}
	manifests, err := l.readManifests(ctx, current.List, l.manifests)
	if err != nil || l.byHash {
		return manifests, err
	}
	return manifests, l.checkTotals(ctx, current, manifests)
}

// readManifests returns the entries of each manifest in a list. It does not read again those that are given.
func (l *icebergLog) readManifests(ctx context.Context, path string, given map[string][]*icebergEntry) (map[string][]*icebergEntry, error) {
	text, err := l.readFile(ctx, path)
	if err != nil {
		return nil, err
	}
	listed, err := iceberg.ReadManifestList(bytes.NewReader(text))
	if err != nil {
		return nil, fmt.Errorf("%q: %w", path, err)
	}
	entries := make([][]*icebergEntry, len(listed))
	readers, ctx := errgroup.WithContext(ctx)
	readers.SetLimit(manifestsAtOnce)
	for i, manifest := range listed {
		var known bool
		if entries[i], known = given[manifest.FilePath()]; known {
			continue
		}
		readers.Go(func() (err error) {
			if entries[i], err = l.readManifest(ctx, manifest); err != nil {
				return fmt.Errorf("%q: %w", manifest.FilePath(), err)
			}
			return nil
		})
	}
	if err := readers.Wait(); err != nil {
		return nil, err
	}
	next := map[string][]*icebergEntry{}
	for i, manifest := range listed {
		next[manifest.FilePath()] = entries[i]
	}
	if len(next) != len(listed) {
		return nil, fmt.Errorf("%q lists a manifest twice", path)
	}
	return next, nil
}

// onlyIn yields the entries of the manifests that are in one snapshot and not in another.
func onlyIn(one, other map[string][]*icebergEntry) iter.Seq[*icebergEntry] {
	return func(yield func(*icebergEntry) bool) {
		for path, entries := range one {
			if _, both := other[path]; both {
				continue
			}
			for _, e := range entries {
				if !yield(e) {
					return
				}
			}
		}
	}
}

func (l *icebergLog) nameOf(path string) string { return strings.TrimPrefix(path, l.metadata.Location) }

func (l *icebergLog) moveTo(next map[string][]*icebergEntry, touch func(string)) error {
	wide := map[scope]bool{}
	touchIn := func(s scope) {
		if s.path == "" {
			wide[s] = true
		} else {
			touch(l.nameOf(s.path))
		}
	}
	for e := range onlyIn(l.manifests, next) {
		touchIn(e.scope)
		if e.delete == nil {
			delete(l.data, l.nameOf(e.path))
		} else if delete(l.deletes[e.scope], e); len(l.deletes[e.scope]) == 0 {
			delete(l.deletes, e.scope)
		}
	}
	for e := range onlyIn(next, l.manifests) {
		touchIn(e.scope)
		switch name := l.nameOf(e.path); {
		case e.delete == nil && l.data[name] != nil:
			return fmt.Errorf("its snapshot has %q twice", e.path)
		case e.delete == nil:
			l.data[name] = e
		case l.deletes[e.scope] == nil:
			l.deletes[e.scope] = map[*icebergEntry]bool{e: true}
		default:
			l.deletes[e.scope][e] = true
		}
	}
	l.manifests = next
	if len(wide) == 0 {
		return nil
	}
	for name, e := range l.data {
		if wide[scope{}] || wide[scope{partition: e.partition}] {
			touch(name)
		}
	}
	return nil
}

func (l *icebergLog) file(name string) (*File, error) {
	e := l.data[name]
	if e == nil {
		return nil, nil //nolint:nilnil // As the interface says.
	}
	f := &File{Table: l.metadata.UUID, Path: e.path, URI: e.uri, Bytes: e.bytes, Rows: e.rows, Columns: l.table, Deletes: l.deletesOf(e)}
	f.origin, f.Times = l.originOf(e), e.times(l.time.in(l.table), l.time.unit)
	for _, column := range l.table.Fields {
		if value, has := e.identities[column.ID]; has {
			if f.Partition == nil {
				f.Partition = map[string]Value{}
			}
			f.Partition[column.Name] = value
		}
	}
	if len(e.identities) > len(f.Partition) { // The others are of fields in structs, or of columns that were dropped.
		f.members = maps.Clone(e.identities)
		for _, column := range l.table.Fields {
			delete(f.members, column.ID)
		}
	}
	for _, d := range f.Deletes {
		if _, err := l.table.withIDs(d.Equal); err != nil {
			return nil, err
		}
	}
	return f, nil
}

// deletesOf follows "Scan Planning" in Iceberg's specification.
func (l *icebergLog) deletesOf(data *icebergEntry) (deletes []Delete) {
	for _, s := range []scope{{path: data.path}, {partition: data.partition}, {}} {
		for e := range l.deletes[s] {
			// A commit may delete its own rows by position, but not by value.
			if e.sequence > data.sequence || e.sequence == data.sequence && e.delete.Kind != byValue {
				d := *e.delete
				d.origin = l.originOf(e)
				deletes = append(deletes, d)
			}
		}
	}
	if slices.ContainsFunc(deletes, func(d Delete) bool { return d.Kind == byVector }) {
		deletes = slices.DeleteFunc(deletes, func(d Delete) bool { return d.Kind == byPosition })
	}
	slices.SortFunc(deletes, func(a, b Delete) int { return cmp.Or(strings.Compare(a.Path, b.Path), cmp.Compare(a.Offset, b.Offset)) })
	return deletes
}
