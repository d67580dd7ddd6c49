package steps

import (
	"fmt"
	"slices"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/store/log/history"
	"github.com/tidemark/tidemark/internal/store/write/baseless"
)

// writersStep lists the writers that the log shows to have sent an id with no base. A later change with one
// clears nobody, since two programs on one machine may have one name. The operator accepts those that are mended.
var writersStep = step{check: func(s State) (unready []client.Unready) {
	entries, _ := s.History.All()
	listed := map[string]bool{}
	for _, e := range slices.Backward(entries) {
		meta, _ := history.DecodeMeta(e.Meta) // An unreadable account names no writer.
		if !baseless.Wrote(meta) || listed[meta.Writer] {
			continue
		}
		listed[meta.Writer] = true
		unready = append(unready, client.Unready{Kind: "writer", Name: meta.Writer, Acceptable: true,
			Why: fmt.Sprintf(`it last sent an id with no base in version %d, at %s: have it send "base", or build it with this release's Go client`,
				e.Version, time.UnixMilli(meta.Time).UTC().Format(time.RFC3339))})
	}
	return unready
}}
