package bulk

import (
	"cmp"
	"iter"
	"slices"
	"strconv"

	"github.com/tidemark/tidemark/internal/hybrid"
	"github.com/tidemark/tidemark/internal/store/log/history"
	"github.com/tidemark/tidemark/internal/store/refusal"
	"github.com/tidemark/tidemark/internal/store/write/premise"
	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
)

// A boundary is a writer's word about certain segments. So a revert takes back, or
// brings back, the word and those segments together, or neither.

// undoHybrids says why the revert needs force, if it would part the two. Otherwise it has the revert rest on what it has read.
func (u *undoer) undoHybrids() error {
	names := sortedKeys(u.run.before.Tables)
	for table := range u.sizes {
		names = append(names, hybrid.Over(u.head, table)...)
	}
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		if why := cmp.Or(u.undoHybrid(name), u.undoLiveAdds(name)); why != "" {
			return refusal.New(refusal.NeedsForce, "hybrid table %q: %s; or set force if that is meant", name, why)
		}
	}
	return nil
}

func (u *undoer) undoHybrid(name string) (why string) {
	then, now := u.run.settings(name), u.head.Table(name).Settings()
	history, live, wasHybrid := plan.HalvesOf(then)
	was, is := hybrid.Stated(then), hybrid.Stated(now)
	setLater := func(key string) bool { return u.later.Has(premise.Setting(name, key)) }

	switch rejoins := hybrid.Joins(then, now); {
	case u.later.Has(premise.Table(name)) || slices.ContainsFunc(hybrid.Settings, setLater):
		if rejoins {
			was = placement.NoStart
		}
		if slices.ContainsFunc(hybrid.Settings, func(key string) bool { return then[key] != now[key] && now != nil && then != nil && !setLater(key) }) {
			return "its halves or its boundary have been set since, and only some of those settings would go back: join the halves yourself"
		}
		_, setInRun := u.run.before.Tables[name]
		for s := range u.undoneData(now[plan.SettingHistoryTable]) {
			if max(s.Start, was) < min(s.End, is) {
				return "a later version has declared the history whole at the time of segment " + strconv.Quote(s.Name) + ": first take the boundary back with a cover op, or replace the segment"
			}
			// The run may have taken a push back, which a writer has since made again under other names.
			if setInRun && s.Start < was {
				return "its boundary has been set since, so it would not go back with segment " + strconv.Quote(s.Name) + ", whose time may have been pushed again: revert the later versions too"
			}
		}
	case !wasHybrid:
		return ""
	case (rejoins || was != is) && u.kept > 0:
		return "its boundary would go back, and some of the segments that came with it would stay"
	case rejoins && u.later.Has(premise.Contents(live)), (rejoins || was > is) && u.later.Has(premise.Contents(history)):
		return "what a writer said of its halves may no longer hold, since they have changed: join or cover them yourself"
	case rejoins:
		u.restOn(name, map[string]string{plan.SettingHistoryTable: history, plan.SettingLiveTable: live})
		return ""
	case was > is:
		u.restOn(name, map[string]string{plan.SettingHistoryTable: history}) // To name a half is to rest on its contents.
		return ""
	case was < is:
		return ""
	}
	if _, undone := u.sizes[now[plan.SettingHistoryTable]]; undone {
		u.restOn(name, map[string]string{plan.SettingBoundary: now[plan.SettingBoundary]})
	}
	return ""
}

// undoLiveAdds says why the revert needs force, if it drops live rows that no commit brought. The store would take a growing
// segment that comes back for their successor, since it has no range. Only the run shows which segments took its place.
func (u *undoer) undoLiveAdds(name string) (why string) {
	then, now := u.run.settings(name), u.head.Table(name).Settings()
	_, live, isHybrid := plan.HalvesOf(now)
	if !isHybrid || hybrid.Joins(then, now) {
		return ""
	}
	boundary := hybrid.Stated(then)
	if u.later.Has(premise.Setting(name, plan.SettingBoundary)) {
		boundary = hybrid.Stated(now)
	}
	var sealed hybrid.Spans
	// These are by root. A tree absorbs a segment that came and went within the run, which nothing brings back.
	commits, replaces, absorbs := map[history.Ref]bool{}, map[history.Ref]bool{}, map[history.Ref]bool{}
	for ref, was := range u.run.before.Segments {
		if filled, changed := u.run.filled[ref]; changed && !filled && was == nil {
			absorbs[u.run.root(ref)] = true
		}
		if !u.run.tradeOf(ref).took {
			continue
		}
		replaces[u.run.root(ref)] = true
		if ref.Table == live && was.End == placement.NoEnd {
			commits[u.run.root(ref)] = true
		} else if ref.Table == live {
			sealed = sealed.With(was)
		}
	}
	if len(commits) == 0 {
		return ""
	}
	returning := sealed.Times()
	for _, ref := range sortedRefs(u.run.before.Segments) {
		root := u.run.root(ref)
		succeeded := commits[root] || replaces[root] && !absorbs[root] || u.run.resumes[ref]
		if ref.Table != live || !u.run.tradeOf(ref).gave || succeeded || u.later.Has(premise.Segment(live, ref.Name)) {
			continue
		}
		if s, listed := u.head.Table(live).Lookup(ref.Name); listed && s.End > boundary && !returning.Span(&s) {
			return "segment " + strconv.Quote(s.Name) + " came with no commit that is undone, so nothing takes its place: revert the commits apart from its version"
		}
	}
	return ""
}

// restOn sets settings to what the revert leaves them anyway, so that a writer who gets in first stops it.
func (u *undoer) restOn(table string, settings map[string]string) {
	op := undoWith(setting(table, settings))
	op.uncounted = true
	u.tables = append(u.tables, unit{op})
}

// undoneData yields the segments of a table whose data the run took away or brought.
func (u *undoer) undoneData(table string) iter.Seq[*placement.Segment] {
	return func(yield func(*placement.Segment) bool) {
		differing := func(was, is *placement.Segment) bool {
			return was != nil && is != nil && was.ID == is.ID || (was == nil || yield(was)) && (is == nil || yield(is))
		}
		for ref, was := range u.run.before.Segments {
			if ref.Table != table {
				continue
			}
			var is *placement.Segment
			if s, found := u.head.Table(table).Lookup(ref.Name); found {
				is = &s
			}
			if !differing(was, is) {
				return
			}
		}
		if w := u.run.lone[table]; w != nil {
			for was, is := range w.Edits() {
				if !differing(was, is) {
					return
				}
			}
		}
	}
}
