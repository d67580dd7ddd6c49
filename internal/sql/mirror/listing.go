package mirror

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"regexp"
	"slices"
	"strings"

	"github.com/tidemark/tidemark/internal/sql/source"
)

var (
	// parquetName has the endings that pandas, Spark and others give.
	parquetName = regexp.MustCompile(`(?i)\.(parquet|parq|pq|c\d{3})(\.(gz|gzip|snappy|zstd|zst|lz4|br))?$`)
	// tableFormat marks Delta, Hudi and Iceberg, whose folders keep files that are no longer in the table.
	tableFormat = regexp.MustCompile(`(^|/)(_delta_log|\.hoodie|metadata/[^/]*\.metadata\.json(\.gz)?)(/|$)`)
)

// errUnsettled means that files changed under a pass, so that another may succeed.
var errUnsettled = errors.New("its files kept changing")

// list walks the folder until a walk has every name that the one before it had. One walk is not
// a snapshot: it misses a file that moves to where it has been, and that would drop the file's rows.
func (t *table) list(ctx context.Context) ([]source.Entry, error) {
	why := errUnsettled
	for range mostTries {
		entries, err := t.folder.Walk(ctx)
		if errors.Is(err, fs.ErrNotExist) {
			why = err
			continue
		} else if err != nil {
			return nil, err
		}
		slices.SortFunc(entries, byName)
		before, listed := t.entries, t.listed
		t.entries, t.listed = entries, true
		if listed && !slices.ContainsFunc(before, func(e source.Entry) bool {
			_, still := slices.BinarySearchFunc(entries, e, byName)
			return !still && mayBeData(e)
		}) {
			return entries, nil
		}
	}
	return nil, why
}

func byName(a, b source.Entry) int { return strings.Compare(a.Name, b.Name) }

// mayBeData takes in names with no ending, as Hive and Trino write them. Their first bytes decide.
func mayBeData(e source.Entry) bool {
	return !e.Folder && !source.Hidden(e.Name) && (parquetName.MatchString(e.Name) || path.Ext(e.Name) == "")
}

// checkNotOneTable refuses data that is itself a Delta, Hudi or Iceberg table, whose subfolders would be taken for tables with no marks.
func (cfg *Config) checkNotOneTable(ctx context.Context, children []source.Entry) error {
	const icebergs = "metadata"
	var inside []source.Entry
	var err error
	if slices.ContainsFunc(children, func(e source.Entry) bool { return e.Folder && e.Name == icebergs }) {
		inside, err = cfg.Data.Sub(icebergs).Children(ctx)
	}
	for i := range inside {
		inside[i].Name = path.Join(icebergs, inside[i].Name)
	}
	return errors.Join(err, checkFormat(slices.Concat(children, inside)))
}

func checkFormat(entries []source.Entry) error {
	for _, e := range entries {
		if tableFormat.MatchString(e.Name) {
			return fmt.Errorf("%q shows that it is a Delta, Hudi or Iceberg table, whose files are not all current", e.Name)
		}
	}
	return nil
}
