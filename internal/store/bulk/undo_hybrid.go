package bulk

import (
	"cmp"
	"slices"
	"strconv"

	"github.com/tidemark/tidemark/internal/hybrid"
	"github.com/tidemark/tidemark/internal/store/log/history"
	"github.com/tidemark/tidemark/internal/store/refusal"
	"github.com/tidemark/tidemark/internal/store/write/premise"
	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
)

// A join is a writer's word about certain segments. So a revert takes back, or
// brings back, the word and those segments together, or neither.

// undoHybrids says why the revert needs force, if it would part the two. Otherwise it has the revert rest on what it has read.
func (u *undoer) undoHybrids() error {
	names := sortedKeys(u.run.before.Tables)
	for table := range u.sizes {
		names = append(names, hybrid.Over(u.head, table)...)
	}
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		if why := cmp.Or(u.undoHybrid(name), u.undoLiveAdds(name), u.undoPushes(name)); why != "" {
			return refusal.New(refusal.NeedsForce, "hybrid table %q: %s; or set force if that is meant", name, why)
		}
	}
	return nil
}

func (u *undoer) undoHybrid(name string) (why string) {
	then, now := u.run.settings(name), u.head.Table(name).Settings()
	history, live, wasHybrid := plan.HalvesOf(then)
	setLater := func(key string) bool { return u.later.Has(premise.Setting(name, key)) }
	goesBack := func(key string) bool { return then[key] != now[key] && now != nil && then != nil && !setLater(key) }

	switch {
	case u.later.Has(premise.Table(name)) || slices.ContainsFunc(hybrid.Settings, setLater):
		if slices.ContainsFunc(hybrid.Settings, goesBack) {
			return "its halves have been set since, and only some of those settings would go back: join the halves yourself"
		}
	case !wasHybrid || !hybrid.Joins(then, now):
	case u.kept > 0:
		return "its halves would go back, and some of the segments that came with them would stay"
	case u.later.Has(premise.Contents(live)) || u.later.Has(premise.Contents(history)):
		return "what a writer said of its halves may no longer hold, since they have changed: join them yourself"
	default:
		u.restOn(name, map[string]string{plan.SettingHistoryTable: history, plan.SettingLiveTable: live})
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
		if s, listed := u.head.Table(live).Lookup(ref.Name); listed && !returning.Span(&s) {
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
