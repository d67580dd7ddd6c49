package router

// This file has an answer say since when, and why, its table is behind its source. See journal/seeing-trouble.md.

import (
	"cmp"
	"encoding/json"
	"math"
	"time"

	"github.com/go-faster/jx"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/synced"
	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
)

func (j *job) writeBehind(w *jx.Writer, named bool) {
	snapshot := j.scatter.Snapshot()
	if j.taken != nil {
		snapshot = j.taken.snapshot
	}
	if snapshot == nil {
		return
	}
	latest := snapshot
	if named {
		latest = cmp.Or(j.router.feed.View().Snapshot, snapshot)
	}
	if all := behind(&j.worker.marks, snapshot, latest, j.query.Table, j.began); all != nil {
		text, _ := json.Marshal(all) // Strings and integers cannot fail.
		w.RawStr(`,"behind":`)
		w.Raw(text)
	}
}

// behind judges a table, or each half of it. For one that is current, it takes no lock and allocates nothing.
func behind(memo *synced.Memo, snapshot, latest *placement.Snapshot, table string, now time.Time) (all []client.Behind) {
	judge := func(name string, settings placement.Attrs) {
		if synced.Unmarked(settings) {
			return
		}
		lately := settings
		if latest != snapshot {
			lately = latest.Table(name).Settings()
		}
		trouble := memo.Judge(settings, lately, now, func(keeper string) synced.Lease {
			if !latest.Follows(keeper) { // It cannot see the lease, and would call every such table unwatched.
				return synced.Lease{Watcher: memo.MarkIn(lately).Lease.Watcher, Until: math.MaxInt64}
			}
			return memo.LeaseIn(latest.Table(keeper).Settings())
		})
		if trouble.State != "" {
			all = append(all, client.Behind{Table: name, State: string(trouble.State), Since: trouble.Since, Why: trouble.Why})
		}
	}
	settings := snapshot.Table(table).Settings()
	if history, live, hybrid := plan.HalvesOf(settings); hybrid {
		judge(history, snapshot.Table(history).Settings())
		judge(live, snapshot.Table(live).Settings())
	} else {
		judge(table, settings)
	}
	return all
}
