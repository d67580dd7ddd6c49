package mirror

// Some tables have a log that says which of their files count. So no part of one is taken for a plain folder.

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"regexp"
	"slices"
	"syscall"
	"time"

	"github.com/tidemark/tidemark/internal/sql/lake"
	"github.com/tidemark/tidemark/internal/sql/source"
)

var (
	logFolders = []string{"_delta_log", ".hoodie", "_spark_metadata", "metadata", "manifest"}
	// DuckLake's log is in a database, so only the names of its files show it. A deletion vector shows a Delta table that has lost its log.
	tableFormat = regexp.MustCompile(`(^|/)(_delta_log|\.hoodie|_spark_metadata|metadata/[^/]*\.metadata\.json(\.gz)?|` +
		`manifest/manifest-list-[-0-9a-f]+|ducklake-[-0-9a-f]{36}(-delete)?\.parquet|deletion_vector_[-0-9a-f]{36}\.bin)(/|$)`)
)

// formatError is a sign of such a table.
type formatError struct{ error }

// outsideTables remembers, for a minute, the folders that were found to have no log.
type outsideTables struct {
	since   time.Time
	checked map[string]bool
}

// check refuses a folder that is such a table or a part of one, since no walk below it would meet the log.
func (o *outsideTables) check(ctx context.Context, inner source.Folder) error {
	if time.Since(o.since) > time.Minute {
		o.since, o.checked = time.Now(), map[string]bool{}
	}
	if o.checked[inner.URI("")] {
		return nil
	}
	for _, folder := range slices.Backward(append([]source.Folder{inner}, inner.Parents()...)) {
		if o.checked[folder.URI("")] {
			continue
		}
		if err := checkHasNoLog(ctx, folder); err != nil {
			return err
		}
		o.checked[folder.URI("")] = true
	}
	return nil
}

// checkData is check for --data, which may itself be the one table and have a log that is read.
func (o *outsideTables) checkData(ctx context.Context, cfg *Config) error {
	if cfg.hasCatalog() {
		return nil
	}
	err := o.check(ctx, cfg.Data)
	if cfg.Table == "" || !errors.As(err, new(formatError)) {
		return err
	}
	if _, failure := lake.Head(ctx, cfg.Data); errors.Is(failure, lake.ErrNoLog) {
		return err
	}
	o.checked[cfg.Data.URI("")] = true
	return nil
}

func checkHasNoLog(ctx context.Context, folder source.Folder) error {
	for _, log := range logFolders {
		inside, err := folder.Sub(log).Children(ctx)
		// A user may have the right to list nothing above the data.
		if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, syscall.ENOTDIR) && !errors.Is(err, fs.ErrPermission) {
			return err
		}
		for i := range inside {
			inside[i].Name = path.Join(log, inside[i].Name)
		}
		if err := checkFormat(folder, inside); err != nil {
			return err
		}
	}
	return nil
}

// checkNoLog looks in a table's folder, and above wherever a link leads: the folder itself may be one.
func (p *pass) checkNoLog(ctx context.Context) error {
	if err := checkFormat(p.folder, p.listing.entries); err != nil || p.listing.identity == "" { // A bucket has no links.
		return err
	}
	for _, e := range slices.Concat([]source.Entry{{Behind: p.folder.URI("")}}, p.listing.entries) {
		if e.Behind == "" {
			continue
		}
		behind, err := source.At(e.Behind)
		if err != nil {
			return err
		}
		if err := p.outside.check(ctx, behind); err != nil {
			return err
		}
	}
	return nil
}

// checkPlain refuses files that such a table wrote, since its log may be anywhere.
func (p *pass) checkPlain(files []*file) error {
	if i := slices.IndexFunc(files, func(f *file) bool { return f.sign != "" }); i >= 0 && !p.cfg.Plain.Has(p.name) {
		return formatError{fmt.Errorf("%q has %s, and such a table keeps files that are not current; if every row of these files counts, give --plain %s",
			p.folder.URI(files[i].Name), files[i].sign, p.name)}
	}
	return nil
}

func checkFormat(folder source.Folder, entries []source.Entry) error {
	for _, e := range entries {
		if tableFormat.MatchString(e.Name) {
			return formatError{fmt.Errorf("%q shows that it is a Delta, Hudi, Iceberg, Paimon, DuckLake or Spark streaming table, whose files are not all current; "+
				"give a whole Delta or Iceberg table as a subfolder of --data or with --table, and export the rows of any other to a plain folder", folder.URI(e.Name))}
		}
	}
	return nil
}
