package bulk

import (
	"slices"

	"github.com/tidemark/tidemark/internal/protocol/logentry"
	"github.com/tidemark/tidemark/internal/store/log/history"
	"github.com/tidemark/tidemark/internal/store/refusal"
	"github.com/tidemark/tidemark/internal/store/write/premise"
	"github.com/tidemark/tidemark/placement"
)

// run is what writers did in the versions that are to be reverted.
type run struct {
	before  *history.Past // Less the segments of those in lone.
	lone    map[string]*loneSwitch
	servers map[placement.ServerID]placement.Server // As the run left them.
	changed map[premise.Subject]bool                // All but segments.
	// settings returns any table's, as they were before the run.
	settings func(table string) placement.Attrs
	// tiedTo is a forest. The segments of one tree took each other's place, so to
	// revert only some would lose rows or count them twice.
	tiedTo map[history.Ref]history.Ref
}

// maxListed bounds the segments of switches that a revert lists, at about a kilobyte each.
const maxListed = 1_000_000

func readRun(entries []logentry.Entry) (*run, error) { return readRunWithin(entries, maxListed) }

func readRunWithin(entries []logentry.Entry, limit int) (*run, error) {
	entries = slices.DeleteFunc(slices.Clone(entries), func(e logentry.Entry) bool {
		meta, _ := history.DecodeMeta(e.Meta) // Before reports an unreadable one.
		return premise.Observed(meta)
	})
	lone, err := takeLoneSwitches(entries)
	if err != nil {
		return nil, err
	}
	if err := checkListed(entries, limit); err != nil {
		return nil, err
	}
	before, err := history.Before(entries)
	if err != nil {
		return nil, err
	}
	for ref, old := range before.Segments {
		if w := lone[ref.Table]; w != nil && w.Changes(ref.Name) {
			w.moved[ref.Name] = old
			delete(before.Segments, ref)
		}
	}
	r := &run{
		before: before, lone: lone, servers: map[placement.ServerID]placement.Server{},
		changed: map[premise.Subject]bool{}, tiedTo: map[history.Ref]history.Ref{},
	}
	for _, e := range entries {
		step, err := history.Decode(e)
		if err != nil {
			return nil, err
		}
		for _, s := range step.Delta.Servers {
			r.servers[s.ID] = s
		}
		for _, subject := range premise.BesidesSegments(step) {
			r.changed[subject] = true
		}
		r.tie(step)
	}
	return r, nil
}

// checkListed refuses a run whose switches, now that the lone ones are out, change too many segments.
// The other versions need no limit, since their segments are in the log's own bytes.
func checkListed(entries []logentry.Entry, limit int) error {
	listed := 0
	for _, e := range entries {
		if e.Switches == nil {
			continue
		}
		switches, err := e.Switches()
		if err != nil {
			return err
		}
		for _, w := range switches {
			for range w.Edits() {
				if listed++; listed > limit {
					return refusal.New(refusal.TooLarge, "version %d is a large import or revert of table %q, and other versions in the range change the same data: "+
						"a revert can undo at most %d such segments, so use `export --at %d`, and `import --prune` that file", e.Version, w.Table, limit, entries[0].Version-1)
				}
			}
		}
	}
	return nil
}

// tie joins the segments that a version swapped. The log has effects and not ops, so
// any version that both takes data and gives some, in any tables, counts as a replace.
func (r *run) tie(step history.Step) {
	var refs []history.Ref
	var took, gave bool
	for edit := range premise.Edits(step) {
		if edit.SameData() {
			continue
		}
		refs = append(refs, edit.Ref)
		took = took || edit.Before != nil
		gave = gave || edit.After != nil
	}
	if !took || !gave {
		return
	}
	root := r.root(refs[0])
	for _, ref := range refs {
		r.tiedTo[r.root(ref)] = root
	}
}

// root returns the segment that stands for all that are tied to ref.
func (r *run) root(ref history.Ref) history.Ref {
	for {
		parent, tied := r.tiedTo[ref]
		if !tied || parent == ref {
			return ref
		}
		// Halving the path keeps a long chain of compactions cheap.
		r.tiedTo[ref] = r.tiedTo[parent]
		ref = r.tiedTo[parent]
	}
}

// hadSegments reports whether the run took any segment from a table.
func (r *run) hadSegments(table string) bool {
	for ref, old := range r.before.Segments {
		if ref.Table == table && old != nil {
			return true
		}
	}
	return r.lone[table] != nil
}

// groups returns the run's segments in order, with those that are tied together.
func (r *run) groups() (groups [][]history.Ref) {
	index := map[history.Ref]int{}
	refs := sortedRefs(r.before.Segments)
	for i, ref := range refs {
		if _, tied := r.tiedTo[ref]; !tied {
			groups = append(groups, refs[i:i+1:i+1])
			continue
		}
		root := r.root(ref)
		at, seen := index[root]
		if !seen {
			at = len(groups)
			index[root] = at
			groups = append(groups, nil)
		}
		groups[at] = append(groups[at], ref)
	}
	return groups
}
