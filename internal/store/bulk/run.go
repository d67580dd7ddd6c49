package bulk

import (
	"cmp"
	"fmt"
	"net/url"
	"slices"
	"strings"

	"github.com/tidemark/tidemark/internal/protocol/logentry"
	"github.com/tidemark/tidemark/internal/store/log/history"
	"github.com/tidemark/tidemark/internal/store/refusal"
	"github.com/tidemark/tidemark/internal/store/write/premise"
	"github.com/tidemark/tidemark/partition"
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
	// layouts has, by table, those that were replaced or dropped in the run or since.
	layouts map[string][]partition.Layout
	// tiedTo is a forest. The segments of one tree took each other's place, so to
	// revert only some would lose rows or count them twice.
	tiedTo map[history.Ref]history.Ref
	// filled has the names whose data the run changed, and says whether it left any under each.
	filled map[history.Ref]bool
	// resumes has the growing segments that began in a numbered partition after one of its streams had ended.
	resumes map[history.Ref]bool
	// vacant counts the streams that have ended, and that nothing has resumed.
	vacant map[tablePartition]int
}

type tablePartition struct {
	table  string
	number int32
}

// maxListed bounds the segments of switches that a revert lists, at about a kilobyte each.
const maxListed = 1_000_000

// A drop of tables counts as a switch once it has one in so many of that bound.
const packedShare = 10

func readRun(entries []logentry.Entry) (*run, error) { return readRunWithin(entries, maxListed) }

func readRunWithin(entries []logentry.Entry, limit int) (*run, error) {
	entries = slices.DeleteFunc(slices.Clone(entries), func(e logentry.Entry) bool {
		meta, _ := history.DecodeMeta(e.Meta) // Before reports an unreadable one.
		return premise.Observed(meta)
	})
	for i := range entries {
		var err error
		if entries[i], err = packDrops(entries[i], limit/packedShare); err != nil {
			return nil, err
		}
	}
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
		changed: map[premise.Subject]bool{}, tiedTo: map[history.Ref]history.Ref{}, filled: map[history.Ref]bool{},
		resumes: map[history.Ref]bool{}, vacant: map[tablePartition]int{},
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
		r.followStreams(step)
	}
	return r, nil
}

// checkListed refuses a run whose switches, now that the lone ones are out, change too many segments.
// The other versions need no limit, since their segments are in the log's own bytes.
func checkListed(entries []logentry.Entry, limit int) error {
	var switches []placement.Switch
	for _, e := range entries {
		if e.Switches == nil {
			continue
		}
		more, err := e.Switches()
		if err != nil {
			return err
		}
		switches = append(switches, more...)
	}
	listed := map[history.Ref]bool{} // A name is held once, however many switches change it.
	for _, w := range switches {
		for before, after := range w.Edits() {
			listed[history.Ref{Table: w.Table, Name: cmp.Or(before, after).Name}] = true
			if len(listed) > limit {
				return tooManyListed(switches, entries[0].Version-1, limit)
			}
		}
	}
	return nil
}

// tooManyListed advises reads of single tables, since a whole export would take every table back.
func tooManyListed(switches []placement.Switch, version uint64, limit int) error {
	reads := map[string]bool{}
	for _, w := range switches {
		reads[fmt.Sprintf("/v1/placement?table=%s&version=%d", url.QueryEscape(w.Table), version)] = true
	}
	return refusal.New(refusal.TooLarge, "the range has large imports or reverts whose data its other versions change too, and a revert can undo at most %d such segments. "+
		"To take their tables back, read %s with the header `Prefer: export` into one file, and `import --prune` it with the present version as its `--base`. "+
		"That also undoes what writers have changed in those tables since, and undoes nothing in any other", limit, strings.Join(sortedKeys(reads), " and "))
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
		r.filled[edit.Ref] = edit.After != nil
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

// followStreams notes which growing segments carry on the streams that the run began with.
func (r *run) followStreams(step history.Step) {
	var begun []premise.Edit
	for edit := range premise.Edits(step) {
		if edit.SameData() {
			continue
		}
		if was := edit.Before; was != nil && was.End == placement.NoEnd {
			if first := r.before.Segments[edit.Ref]; r.resumes[edit.Ref] || first != nil && first.ID == was.ID {
				r.vacant[tablePartition{edit.Table, was.Partition}]++
			}
			delete(r.resumes, edit.Ref)
		}
		if is := edit.After; is != nil && is.Growing && is.Partition != placement.NoPartition {
			begun = append(begun, edit)
		}
	}
	for _, edit := range begun {
		if place := (tablePartition{edit.Table, edit.After.Partition}); r.vacant[place] > 0 {
			r.vacant[place]--
			r.resumes[edit.Ref] = true
		}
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

// tradeOf returns what the run did, on balance, to the data under a name that it lists.
func (r *run) tradeOf(ref history.Ref) trade {
	filled, changed := r.filled[ref]
	return trade{took: changed && r.before.Segments[ref] != nil, gave: filled}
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
