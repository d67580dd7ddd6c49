package mirror

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/sql/source"
)

// remindEvery is how often a failure that lasts is logged.
const remindEvery = time.Minute

// notices logs what every pass would say again only when it changes.
type notices struct {
	*slog.Logger
	left      []string
	failed    string
	failedAt  time.Time
	saidPlain bool
}

// plain says once that a folder is not followed. That is an error only while it has no table, since runs of sync may be meant to keep one.
func (n *notices) plain(table string, exists bool) {
	switch {
	case n.saidPlain:
	case exists:
		n.Info("a table changes only when sync is run", "table", table, "why", errPlain)
	default:
		n.Error("a folder is refused", "table", table, "error", errPlain)
	}
	n.saidPlain = true
}

func (n *notices) leftOut(why string, folder source.Folder, names []string) {
	if len(names) > 0 && !slices.Equal(names, n.left) {
		n.Warn(why, "folder", folder.URI(""), "count", len(names), "first", names[:min(len(names), 10)])
	}
	n.left = names
}

func (n *notices) failure(ctx context.Context, err error) {
	switch {
	case err == nil || ctx.Err() != nil:
		n.failed = ""
	case err.Error() != n.failed || time.Since(n.failedAt) > remindEvery:
		n.failed, n.failedAt = err.Error(), time.Now()
		if errors.As(err, new(troubleError)) {
			n.Warn("a table is not current", "why", err)
			return
		}
		n.Error("cannot sync, and will try again", "error", err)
	}
}
