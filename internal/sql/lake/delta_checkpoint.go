package lake

import (
	"context"
	"encoding/json"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/workdir"
)

var checkpointName = regexp.MustCompile(`^(\d{20})\.checkpoint(?:\.\d{10}\.(\d{10}))?\.parquet$`)

const checkpointMemory = 1 << 30

// lastCheckpoint returns the parts of the last whole checkpoint up to a version. With none its version is -1.
func lastCheckpoint(c Commit, upTo int64) (version int64, parts []string) {
	version = -1
	found := map[[2]int64][]string{}
	for _, e := range c.beside {
		match := checkpointName.FindStringSubmatch(e.Name)
		if match == nil {
			continue
		}
		of, _ := strconv.ParseInt(match[1], 10, 64)    // With an error it is above any version.
		count, _ := strconv.ParseInt(match[2], 10, 64) // One with a single part has none.
		key := [2]int64{of, count}
		found[key] = append(found[key], c.Folder()+e.Name)
		if int64(len(found[key])) == max(1, count) && of <= upTo && of > version {
			version, parts = of, found[key]
		}
	}
	return version, parts
}

// readCheckpoint has DuckDB give each row as JSON, which is then just what a commit would have.
func (l *deltaLog) readCheckpoint(ctx context.Context, c Commit, upTo int64, touch func(string)) (version int64, _ error) {
	version, parts := lastCheckpoint(c, upTo)
	if parts == nil {
		return version, nil
	}
	dir, err := workdir.New()
	if err != nil {
		return 0, err
	}
	defer dir.Remove()
	db, err := duck.Open(duck.Config{Memory: checkpointMemory, Dir: dir.Path, IgnoreStatistics: true})
	if err != nil {
		return 0, err
	}
	defer db.Close()
	conn, err := db.Connect()
	if err != nil {
		return 0, err
	}
	defer conn.Close()
	scratch := &Scratch{Dir: dir.Path}
	for i, uri := range parts {
		fetched, err := scratch.fetch(ctx, uri, -1)
		if err != nil {
			return 0, err
		}
		parts[i] = fetched.Path
	}
	// Files' statistics are read by the metadata. Its removes are only of files that no longer count.
	for _, kind := range []string{"protocol", "metaData", "add"} {
		for _, path := range parts {
			if err := l.readActions(ctx, conn, path, kind, touch); err != nil {
				return 0, fmt.Errorf("its checkpoint %d: %w", version, err)
			}
		}
	}
	if l.protocol == nil {
		return 0, fmt.Errorf("its checkpoint %d has no protocol", version)
	}
	// A later commit may drop a feature without which this checkpoint was misread.
	return version, l.protocol.check()
}

func (l *deltaLog) readActions(ctx context.Context, conn *duck.Conn, path, kind string, touch func(string)) error {
	kinds, err := conn.Describe(ctx, fromParquet(path))
	if err != nil || !slices.ContainsFunc(kinds, func(c duck.Column) bool { return duck.Fold(c.Name) == duck.Fold(kind) }) {
		return err // A part need not have a column for actions that it lacks.
	}
	rows := fmt.Sprintf("(SELECT %s.* %s WHERE %[1]s IS NOT NULL)", duck.Name(kind), fromParquet(path))
	columns, err := conn.Describe(ctx, "FROM "+rows)
	if err != nil {
		return err
	}
	var fields []string
	for _, c := range columns {
		switch c.Name {
		case "partitionValues_parsed":
		case "stats_parsed": // As text, a NaN in them spoils nothing else.
			fields = append(fields, "parsedStats: to_json(stats_parsed)::VARCHAR")
		default:
			fields = append(fields, duck.Name(c.Name)+": "+duck.Name(c.Name))
		}
	}
	sql := fmt.Sprintf("SELECT to_json({%s: {%s}})::VARCHAR FROM %s", duck.Name(kind), strings.Join(fields, ", "), rows)
	return conn.Texts(ctx, sql, nil, func(row []*string) error {
		var a deltaAction
		if err := json.Unmarshal([]byte(*row[0]), &a); err != nil {
			return err
		}
		return l.apply([]deltaAction{a}, touch)
	})
}
