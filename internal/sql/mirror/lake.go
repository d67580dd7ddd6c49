package mirror

// An Iceberg or Delta table's log says which files count, so a pass lists none. It compares only those that a commit,
// or a change in the store, has touched since they were last found equal.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/lake"
	"github.com/tidemark/tidemark/internal/sql/schema"
	"github.com/tidemark/tidemark/internal/sql/source"
	"github.com/tidemark/tidemark/internal/store/upgrade"
	"github.com/tidemark/tidemark/internal/synced"
	"github.com/tidemark/tidemark/partition"
	"github.com/tidemark/tidemark/placement"
)

// settingCommit is the commit that a table equals. One that has it is never taken for a plain folder, whose files would all count.
const settingCommit = lake.SettingCommit

var errUnproven = errors.New("only its catalog knows this Iceberg table's current commit")

func (cfg *Config) hasCatalog() bool {
	_, has := cfg.Data.(*lake.Catalog)
	return has
}

func (cfg *Config) allowedTo(table string) (uris []string) {
	for _, folder := range slices.Concat(cfg.Allowed[table], cfg.Allowed[AllTables]) {
		uris = append(uris, strings.TrimSuffix(folder.URI(""), "/")+"/")
	}
	return uris
}

// hadLog reports whether a table is known to have a log, with no look at its folder.
func (p *pass) hadLog() bool {
	return p.cfg.hasCatalog() || p.settings[settingCommit] != "" && p.settings[settingSource] != "" || p.followed != nil && !p.exists()
}

func (l listing) showsLog() bool {
	return slices.ContainsFunc(l.entries, func(e source.Entry) bool { return lake.ShowsLog(e.Name) })
}

// prepareFromLog is [pass.prepare] for the table's latest commit.
func (p *pass) prepareFromLog(ctx context.Context) (c client.Change, r Result, err error) {
	defer func() {
		isOutside := errors.As(err, new(lake.OutsideError))
		if isOutside {
			err = fmt.Errorf("%w; if the table's readers may see all that is in such a folder, give --allow-folder %s=FOLDER", err, p.name)
		}
		switch {
		case !isOutside && !errors.As(err, new(lake.UnsupportedError)) && !errors.Is(err, errUnproven):
		case p.exists() && !p.mark.Vetted: // The last release may have published files that do not count.
			err = formatError{err}
		default:
			err = troubleError{State: synced.Behind, Why: err.Error()}
		}
	}()
	done := p.asking.take()
	commit, err := lake.Head(ctx, p.folder)
	done()
	switch {
	case errors.Is(err, lake.ErrNoLog):
		p.followed = nil
		return c, r, cmp.Or(checkFormat(p.folder, p.listing.entries), fmt.Errorf("%q: %w; put its log back, or drop the table", p.folder.URI(""), err))
	case err != nil:
		return c, r, asChanging(err)
	case p.view.format < upgrade.Format7:
		return c, r, formatError{errors.New("it is an Iceberg or Delta table, which servers of the last release cannot load: finish the upgrade first")}
	case commit.Unproven && !p.cfg.NewestMetadata.Has(p.name):
		return c, r, fmt.Errorf("%w: give --catalog, or --newest-metadata %s if its newest metadata file is always committed", errUnproven, p.name)
	}
	if last := p.settings[settingCommit]; commit.IsListedBefore(last) { // The table was made again, or else the listing is short.
		if err := checkGone(ctx, last); err != nil {
			return c, r, err
		}
	}
	p.list, p.listing = fileList{word: byLog, commit: commit}, listing{}
	if p.followed == nil {
		p.followed = &followed{reader: lake.Reader{Time: p.bounds.Time, Unit: p.bounds.unit(), Allowed: p.cfg.allowedTo(p.name)}, segments: map[string]client.Segment{}, touched: map[string]bool{}}
		p.followed.setAll(p.segments, p.view.version)
	}
	if err := p.followed.reader.Read(ctx, commit, p.followed.touch); err != nil {
		return c, r, asChanging(err)
	}
	w := &workshop{turns: p.reading}
	defer w.close()
	if err := cmp.Or(p.checkMovedLog(), p.describeLog(ctx, w)); err != nil {
		return c, r, err
	}
	if c, r, err = p.changeToLog(ctx, w); err != nil {
		return c, r, err
	}
	return c, r, checkChangeFits(c, r)
}

// checkMovedLog is [pass.checkMoved], by names alone.
func (p *pass) checkMovedLog() error {
	if p.settings[settingSource] == p.folder.URI("") || len(p.segments) == 0 {
		return nil
	}
	for name := range p.followed.reader.Names() {
		if _, had := p.segments[name]; had {
			return nil
		}
	}
	return p.notOwn()
}

// describeLog has DuckDB spell the columns' types.
func (p *pass) describeLog(ctx context.Context, w *workshop) error {
	f := p.followed
	if sql := f.reader.Columns().SQL(); sql != f.columnsSQL {
		err := w.with(nil, func(conn *duck.Conn, _ string) (err error) {
			f.columnsSQL = ""
			f.columns, err = conn.Describe(ctx, sql+"\n")
			return err
		})
		if err != nil {
			return err
		}
		f.columnsSQL = sql
	}
	p.columns = f.columns
	return nil
}

func (p *pass) changeToLog(ctx context.Context, w *workshop) (c client.Change, r Result, _ error) {
	f := p.followed
	described, settings, scheme, err := p.terms()
	if err != nil {
		return c, r, err
	}
	f.former = p.view.format < upgrade.Format8
	if terms := fmt.Sprint(f.columnsSQL, scheme, p.list.commit.Folder(), f.former); terms != f.terms {
		f.terms = terms
		for name := range f.reader.Names() {
			f.touch(name)
		}
	}
	if err := f.countLive(ctx, w); err != nil {
		return c, r, err
	}
	size, renamed := f.size, 0
	for _, name := range slices.Sorted(maps.Keys(f.touched)) {
		was, had := f.segments[name]
		if was.Growing {
			return c, r, errGrowing
		}
		file, err := f.reader.File(name)
		if err != nil {
			return c, r, err
		}
		line, err := p.lineInLog(name, file, &described, scheme)
		if line != nil && p.onlyRenames(was, *line, file) {
			if renamed++; renamed > mostRenamed { // It stays touched, for a later pass.
				continue
			}
		}
		switch {
		case err != nil:
			return c, r, err
		case line == nil && !had, line != nil && reflect.DeepEqual(*line, was):
			delete(f.touched, name)
			continue
		case line == nil:
			c.Ops = append(c.Ops, client.Op{Op: client.OpDrop, Segment: client.Segment{Table: p.name, Name: name}})
			r.Dropped++
		default:
			c.Ops = append(c.Ops, client.Op{Op: client.OpPut, Segment: *line})
			size.add(*line, 1)
			r.Put++
		}
		if had {
			size.add(was, -1)
		}
	}
	// A map keeps the room that it once needed, and each look would walk that.
	f.touched = maps.Collect(maps.All(f.touched))
	if size.files == 0 && !p.exists() { // A table appears with its first segment.
		p.columns = nil
		return c, r, nil
	}
	r.Table, r.Version, r.Files, r.Rows = p.name, p.view.version, size.files, size.rows
	settings[settingCommit] = p.list.commit.URI
	return p.finish(c, settings, &described, size), r, nil
}

// onlyRenames reports whether a line only gives a file's segment its new hash for its former one.
// Servers then load it again, which mends any copy that the last release misread.
func (p *pass) onlyRenames(was, line client.Segment, file *lake.File) bool {
	return !p.followed.former && was.Content != "" && strings.HasPrefix(was.URI, p.list.commit.Folder()) &&
		was.Content == strings.Replace(line.Content, file.Hash(), file.FormerHash(), 1)
}

// lineInLog returns a file's segment, or nil if there is no file or it has no live row.
func (p *pass) lineInLog(name string, file *lake.File, described *schema.Table, scheme partition.Scheme) (_ *client.Segment, err error) {
	if file == nil {
		return nil, nil //nolint:nilnil // See above.
	}
	was := p.followed.segments[name]
	published, _ := schema.ParseContent(was.Content) // An error is in what follows the bytes.
	content := schema.Content{Bytes: p.followed.hash(file)}
	info := client.SegmentInfo{
		Table: p.name, Name: name, URI: p.list.commit.URI,
		Start: placement.NoStart, End: placement.NoEnd, Partition: placement.NoPartition,
	}
	if published.Bytes == content.Bytes && strings.HasPrefix(was.URI, p.list.commit.Folder()) {
		info.URI = was.URI // Any commit that has the file will do.
	}
	info.Rows, _ = p.followed.liveRows(name, file) // It has been counted.
	if info.Rows == 0 {
		return nil, nil //nolint:nilnil // See above.
	}
	if file.Times != nil {
		info.Start, info.End = file.Times.Start, file.Times.End
		content.Time, content.Unit = described.Time, described.Unit
	} else if published.Bytes == content.Bytes && published.Time != "" && published.Suits(described, true, false) {
		// A checkpoint may lack the statistics that a commit had. Two watchers that began from each would never agree.
		info.Start, info.End = *cmp.Or(was.Start, &info.Start), *cmp.Or(was.End, &info.End)
		content.Time, content.Unit = published.Time, published.Unit
	}
	column, _ := described.Column(described.Key)
	if key, isShared := file.Partition[column.Name]; isShared && !key.Null && !key.Unread {
		info.Partition, err = scheme.Function.Of(key.Text, scheme.Count)
		content.Key, content.Scheme = described.Key, scheme.String()
	}
	info.Content = content.String()
	line := info.Segment()
	line.Bytes = file.Bytes
	return &line, err
}
