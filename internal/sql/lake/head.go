package lake

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/tidemark/tidemark/internal/sql/source"
)

const deltaFolder, icebergFolder = "_delta_log", "metadata"

// versionHint is kept by Iceberg's writers that have no catalog. They commit by making the next vN.metadata.json, so the hint itself may lag.
const versionHint = "version-hint.text"

var (
	deltaCommit = regexp.MustCompile(`^(\d{20})\.json$`)
	// A table with no catalog has v3.metadata.json, and one with a catalog 00003-UUID.metadata.json.
	icebergCommit = regexp.MustCompile(`^(?:v(\d+)|(\d+)-[^/]+?)(?:\.gz)?\.metadata\.json(?:\.gz)?$`)
	// A writer with no catalog first names it UUID.metadata.json, which may begin with decimal digits.
	uncommitted = regexp.MustCompile(`^\d{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}\.`)
)

// ErrNoLog means that a folder is neither a Delta nor an Iceberg table.
var ErrNoLog = errors.New("it has no commit of a Delta or an Iceberg table")

// Commit is one state of a table.
type Commit struct {
	// URI is that of an Iceberg table's metadata file, or of a commit in a Delta log.
	URI string
	// stamp tells it from that of a table which was made again in the same place, unless it is fresh or has none.
	stamp string
	fresh bool
	// beside lists its folder, unless a catalog named it.
	beside []source.Entry
	// alsoIceberg says that a Delta table's folder has Iceberg's log too.
	alsoIceberg bool
	// Unproven says that it is only a folder's highest metadata file. A writer makes that first, and may die before its catalog takes it.
	Unproven bool
}

// Folder is the URI of the log that it is in, with a slash at the end.
func (c Commit) Folder() string { return c.URI[:strings.LastIndex(c.URI, "/")+1] }

func (c Commit) name() string  { return c.URI[len(c.Folder()):] }
func (c Commit) isDelta() bool { return deltaCommit.MatchString(c.name()) }

// IsListedBefore reports whether it is the highest in a listing that should have had a higher one, of which the URI is given.
func (c Commit) IsListedBefore(uri string) bool {
	other := Commit{URI: uri}
	return c.beside != nil && other.Folder() == c.Folder() && numberOf(c.pattern(), other.name()) > numberOf(c.pattern(), c.name())
}

func (c Commit) pattern() *regexp.Regexp {
	if c.isDelta() {
		return deltaCommit
	}
	return icebergCommit
}

// numberOf returns a commit's place in its log, or -1 for any other name.
func numberOf(pattern *regexp.Regexp, name string) int64 {
	if !strings.Contains(name, ".json") || uncommitted.MatchString(name) { // Most are manifests.
		return -1
	}
	if parts := pattern.FindStringSubmatch(name); parts != nil {
		if n, err := strconv.ParseInt(strings.Join(parts[1:], ""), 10, 64); err == nil {
			return n
		}
	}
	return -1
}

// ShowsLog reports whether a name in a table's folder is a part of a log.
func ShowsLog(name string) bool {
	folder, rest, _ := strings.Cut(name, "/")
	return folder == deltaFolder || folder == icebergFolder && numberOf(icebergCommit, rest) >= 0
}

// Head returns a table's latest commit.
func Head(ctx context.Context, table source.Folder) (Commit, error) {
	if listed, is := table.(*Catalog); is {
		return listed.head(ctx)
	}
	delta, err := newest(ctx, table.Sub(deltaFolder), deltaCommit)
	if err != nil && !errors.Is(err, ErrNoLog) {
		return delta, err
	}
	isDelta := err == nil
	c, err := newest(ctx, table.Sub(icebergFolder), icebergCommit)
	switch {
	case isDelta && (err == nil || errors.Is(err, ErrNoLog)):
		delta.alsoIceberg = err == nil
		delta.stamp += fmt.Sprint(delta.alsoIceberg) // That log may come or go while this commit stays.
		return delta, nil
	case err != nil:
		return c, err
	}
	highest := numberOf(icebergCommit, c.name())
	for _, e := range c.beside {
		switch number := numberOf(icebergCommit, e.Name); {
		case number < 0, e.Name == c.name():
		case number == highest:
			return c, fmt.Errorf("%q and %q have one number, and %w", c.URI, e.Name, errNeedsCatalog)
		case isBare(e.Name) != isBare(c.name()): // A catalog that adopts a table counts from zero again.
			return c, fmt.Errorf("%q and %q are numbered apart, and %w", c.URI, e.Name, errNeedsCatalog)
		}
	}
	c.Unproven = !isBare(c.name()) || !slices.ContainsFunc(c.beside, func(e source.Entry) bool { return e.Name == versionHint })
	c.stamp += fmt.Sprint(c.witnesses()) // Another table may begin while the highest stays as it is.
	return c, nil
}

// isBare reports whether a metadata file is named as by a writer with no catalog.
func isBare(name string) bool { return strings.HasPrefix(name, "v") }

var errNeedsCatalog = errors.New("only its catalog knows which is current: give --catalog, or remove the one that is not")

func newest(ctx context.Context, log source.Folder, pattern *regexp.Regexp) (Commit, error) {
	entries, err := log.Walk(ctx)
	if errors.Is(err, syscall.ENOTDIR) { // A plain file has its name.
		return Commit{}, ErrNoLog
	}
	if errors.Is(err, fs.ErrNotExist) {
		// A writer's temporary file may have gone under the walk, which is no sign that the log has.
		if _, gone := log.Identity(); gone != nil {
			return Commit{}, ErrNoLog
		}
	}
	if err != nil {
		return Commit{}, err
	}
	c, highest := Commit{beside: entries}, int64(-1)
	for _, e := range entries {
		if number := numberOf(pattern, e.Name); number > highest {
			c.URI, c.stamp, c.fresh, highest = log.URI(e.Name), e.Stamp, e.Fresh, number
		}
	}
	if highest < 0 {
		return c, ErrNoLog
	}
	return c, nil
}

// witnesses names the commits that would be another table's, if one was dropped and made again in a folder: the last written, and the lowest.
func (c Commit) witnesses() (names []string) {
	commits := slices.DeleteFunc(slices.Clone(c.beside), func(e source.Entry) bool { return numberOf(icebergCommit, e.Name) < 0 })
	if len(commits) == 0 {
		return nil
	}
	last := slices.MaxFunc(commits, func(a, b source.Entry) int { return a.Written.Compare(b.Written) })
	lowest := slices.MinFunc(commits, func(a, b source.Entry) int {
		return cmp.Compare(numberOf(icebergCommit, a.Name), numberOf(icebergCommit, b.Name))
	})
	for _, e := range commits {
		if e.Name != c.name() && (e.Name == last.Name || numberOf(icebergCommit, e.Name) == numberOf(icebergCommit, lowest.Name)) {
			names = append(names, e.Name)
		}
	}
	return names
}
