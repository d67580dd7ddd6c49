package lake

// The rules are those of Delta's PROTOCOL.md.

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"maps"
	"net/url"
	"slices"
	"strings"

	"github.com/tidemark/tidemark/internal/sql/schema"
	"github.com/tidemark/tidemark/internal/sql/source"
)

// deltaLog is what its commits up to one have left.
type deltaLog struct {
	time  timeColumn
	reach reach

	// last is the commit that it is at.
	last     source.Entry
	protocol *deltaProtocol
	metadata *deltaMetadata
	table    *Columns
	// files are by [deltaLog.keyOf].
	files map[string]*deltaFile
}

// deltaAction is a line of a commit, or a row of a checkpoint.
type deltaAction struct {
	Add, Remove *deltaFile
	MetaData    *deltaMetadata
	Protocol    *deltaProtocol
}

type deltaFile struct {
	Path                   string
	Size, ModificationTime int64
	PartitionValues        map[string]string
	DeletionVector         *deltaVector
	// A checkpoint may have ParsedStats alone.
	Stats, ParsedStats string

	// name is its path, unescaped.
	name string
	// These take the place of the statistics, which are large. rows is -1 if they did not say.
	rows  int64
	times *schema.Range
}

type deltaProtocol struct {
	MinReaderVersion int
	ReaderFeatures   []string
}

// A variant column is refused for its type, so the feature alone is harmless.
var deltaFeatures = []string{"columnMapping", "deletionVectors", "timestampNtz", "vacuumProtocolCheck", "variantType"}

func (p *deltaProtocol) check() error {
	if p.MinReaderVersion > 3 {
		return unsupported("Delta's reader version %d", p.MinReaderVersion)
	}
	for _, feature := range p.ReaderFeatures {
		if !slices.Contains(deltaFeatures, feature) {
			return unsupported("Delta's feature %.100s", feature)
		}
	}
	return nil
}

func (l *deltaLog) columns() *Columns { return l.table }

func (l *deltaLog) names() iter.Seq[string] {
	return func(yield func(string) bool) {
		for _, f := range l.files {
			if !yield(f.name) {
				return
			}
		}
	}
}

// keyOf is the same for each spelling of a file's name, such as x, /table/x and file:/table/x.
func (l *deltaLog) keyOf(name string) string {
	if !strings.HasPrefix(name, "/") && !strings.Contains(name, ":/") {
		return name
	}
	uri, err := uriOf(name)
	if err != nil { // It is refused if it is still there at the last commit.
		return name
	}
	return strings.TrimPrefix(uri, l.reach.home)
}

func (l *deltaLog) read(ctx context.Context, c Commit, touch func(string)) error {
	commits := map[int64]source.Entry{}
	for _, e := range c.beside {
		commits[numberOf(deltaCommit, e.Name)] = e
	}
	at, target := numberOf(deltaCommit, l.last.Name), numberOf(deltaCommit, c.name())
	// Its last commit may have been cleaned up, or be that of a table which has since been made again.
	if l.files == nil || at > target || commits[at].Stamp != l.last.Stamp {
		for name := range l.names() {
			touch(name)
		}
		*l = deltaLog{time: l.time, reach: l.reach, files: map[string]*deltaFile{}}
		var err error
		if at, err = l.readCheckpoint(ctx, c, target, touch); err != nil {
			return err
		}
	}
	for at++; at <= target; at++ {
		name := fmt.Sprintf("%020d.json", at)
		if _, listed := commits[at]; !listed {
			return fmt.Errorf("its log lacks %s, and any checkpoint after that which Tidemark reads (v2Checkpoint is not read)", name)
		}
		actions, err := readCommit(ctx, c.Folder()+name)
		if err == nil {
			err = l.apply(actions, touch)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
	}
	l.last = commits[target]
	if l.protocol == nil || l.metadata == nil {
		return errors.New("its log has no protocol, or no metadata")
	}
	if err := l.protocol.check(); err != nil {
		return err
	}
	// Under UniForm, Delta writes the other log. Otherwise the table may have been converted, either way.
	if c.alsoIceberg && !strings.Contains(l.metadata.Configuration["delta.universalFormat.enabledFormats"], "iceberg") {
		return unsupported("the logs of both Delta and Iceberg without UniForm (remove the one that is not written to, or give --catalog)")
	}
	var err error
	l.table, err = l.metadata.columns(l.protocol)
	return err
}

func readCommit(ctx context.Context, uri string) (actions []deltaAction, _ error) {
	text, err := readAll(ctx, uri)
	if err != nil {
		return nil, err
	}
	for lines := json.NewDecoder(bytes.NewReader(text)); ; {
		var a deltaAction
		if err := lines.Decode(&a); errors.Is(err, io.EOF) && len(actions) > 0 {
			return actions, nil
		} else if err != nil {
			return nil, fmt.Errorf("it is not whole JSON: %w", err)
		}
		actions = append(actions, a)
	}
}

// apply takes one commit, whose actions are in no order.
func (l *deltaLog) apply(actions []deltaAction, touch func(string)) error {
	for _, a := range actions {
		if a.Protocol != nil {
			l.protocol = a.Protocol
		}
		if a.MetaData != nil {
			l.setMetadata(a.MetaData, touch)
		}
		if a.Remove == nil {
			continue
		}
		name, err := url.PathUnescape(a.Remove.Path)
		if err != nil {
			return err
		}
		if had := l.files[l.keyOf(name)]; had != nil && had.DeletionVector.id() == a.Remove.DeletionVector.id() {
			delete(l.files, l.keyOf(name))
			touch(had.name)
		}
	}
	for _, a := range actions {
		if a.Add == nil {
			continue
		}
		if err := l.add(a.Add, touch); err != nil {
			return err
		}
	}
	return nil
}

func (l *deltaLog) add(f *deltaFile, touch func(string)) error {
	name, err := url.PathUnescape(f.Path)
	if err != nil {
		return err
	}
	if had := l.files[l.keyOf(name)]; had != nil {
		if had.DeletionVector.id() != f.DeletionVector.id() {
			return fmt.Errorf("it has %q twice, with two deletion vectors", name)
		}
		touch(had.name)
	}
	l.takeStats(f)
	f.name = name
	l.files[l.keyOf(name)] = f
	touch(name)
	return nil
}

// setMetadata forgets files' times once they are another column's.
func (l *deltaLog) setMetadata(next *deltaMetadata, touch func(string)) {
	if table, err := next.columns(l.protocol); err == nil { // Only the last commit's must be readable.
		next.time = l.time.in(table)
	}
	if was := l.metadata; was != nil && (was.time.Type != next.time.Type || !slices.Equal(was.time.Stored, next.time.Stored) || was.ID != next.ID) {
		for _, f := range l.files {
			f.times = nil
			touch(f.name)
		}
	}
	l.metadata = next
}

func (l *deltaLog) file(name string) (_ *File, err error) {
	added := l.files[l.keyOf(name)]
	if added == nil || added.name != name {
		return nil, nil //nolint:nilnil // As the interface says.
	}
	f := &File{Table: l.metadata.ID, Path: name, Bytes: added.Size, Rows: added.rows, Columns: l.table, Times: added.times}
	if f.URI, err = l.uriOf(added.Path); err != nil {
		return nil, err
	}
	f.origin = origin{l.reach.place(f.URI), added.ModificationTime}
	if f.Partition, err = l.partitionOf(added); err != nil {
		return nil, fmt.Errorf("%q: %w", name, err)
	}
	if added.DeletionVector != nil {
		vector, err := l.deleteOf(added.DeletionVector)
		vector.origin.Place = l.reach.place(vector.URI)
		f.Deletes = []Delete{vector}
		return f, err
	}
	return f, nil
}

// partitionOf takes a column with no entry for NULL, as some writers mean it, unless another entry could have been meant for it.
func (l *deltaLog) partitionOf(f *deltaFile) (map[string]Value, error) {
	values, entries := map[string]Value{}, 0
	for _, column := range l.table.Fields {
		if !l.metadata.isPartition(column) {
			continue
		}
		text, has := f.partitionValue(column)
		if has {
			entries++
		}
		values[column.Name] = Value{Text: text, Null: text == "", Unread: column.Type == "BLOB"}
	}
	if entries < len(values) && entries < len(f.PartitionValues) {
		return nil, fmt.Errorf("its partitionValues are not for the columns %q", l.metadata.PartitionColumns)
	}
	return values, nil
}

// partitionValue matches a name in any case, as Delta does.
func (f *deltaFile) partitionValue(column Field) (text string, has bool) {
	if text, has = f.PartitionValues[column.Stored[0]]; has {
		return text, true
	}
	for _, name := range slices.Sorted(maps.Keys(f.PartitionValues)) {
		if strings.EqualFold(name, column.Stored[0]) {
			return f.PartitionValues[name], true
		}
	}
	return "", false
}

// uriOf returns where a path leads, if the log may reach that. The path is as the log has it, which is escaped.
func (l *deltaLog) uriOf(escaped string) (string, error) {
	path, err := url.PathUnescape(escaped)
	if err != nil {
		return "", err
	}
	uri := l.reach.home + path
	if first, _, _ := strings.Cut(escaped, "/"); first == "" || strings.HasSuffix(first, ":") {
		if uri, err = uriOf(path); err != nil {
			return "", err
		}
	}
	return uri, l.reach.check(uri)
}
