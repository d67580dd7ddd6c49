package premise

import (
	"crypto/rand"
	"fmt"
	"iter"
	"strings"

	"github.com/tidemark/tidemark/internal/protocol/logentry"
	"github.com/tidemark/tidemark/internal/store/log/history"
	"github.com/tidemark/tidemark/internal/store/write/stage"
)

// observer is the writer of the versions that hold what the store has seen for
// itself: servers that came or went, and replicas that they lack or have loaded.
const observer = "roster"

const (
	importPrefix = "import-"
	prunePrefix  = importPrefix + "prune-"
)

// Job names an import or a revert. Each of its changes has the name as its
// [history.Meta.Token]. A plain change belongs to no job, which is the empty one.
type Job string

// Import returns the name of one run of an import.
func Import(prunes bool) Job {
	prefix := importPrefix
	if prunes {
		prefix = prunePrefix
	}
	return Job(prefix + rand.Text()[:12] + "-")
}

func (j Job) prunes() bool { return strings.HasPrefix(string(j), prunePrefix) }

// IsImport reports whether j names an import.
func (j Job) IsImport() bool { return strings.HasPrefix(string(j), importPrefix) }

// Revert returns the name of the revert of a run of versions. A second attempt
// has the same one, so it carries on where the first stopped.
func Revert(from, to uint64) Job { return Job(fmt.Sprintf("%s%d-%d-", revertPrefix, from, to)) }

const revertPrefix = "revert-"

// IsRevert reports whether j names a revert.
func (j Job) IsRevert() bool { return strings.HasPrefix(string(j), revertPrefix) }

// Run returns the versions that a revert undoes, or zeros for any other job.
func (j Job) Run() (from, to uint64) {
	if j.IsRevert() {
		_, _ = fmt.Sscanf(string(j), revertPrefix+"%d-%d-", &from, &to) // [Revert] wrote them.
	}
	return from, to
}

// overlaps reports whether j and the job that wrote an entry are reverts with a version in common.
func (j Job) overlaps(e logentry.Entry) bool {
	if !j.IsRevert() {
		return false
	}
	meta, _ := history.DecodeMeta(e.Meta) // Whoever decodes the whole entry meets the error.
	other := Job(meta.Token)
	if !other.IsRevert() {
		return false
	}
	from, to := j.Run()
	otherFrom, otherTo := other.Run()
	return max(from, otherFrom) <= min(to, otherTo)
}

// Observed reports whether a version is the store's own, and not a writer's.
func Observed(meta history.Meta) bool { return meta.Writer == observer }

// Heeds reports whether an entry is a rival to the job's work. A job gives way
// to other writers only: not to itself, nor to what the store has observed.
// For a plain change, every version counts.
func (j Job) Heeds(e logentry.Entry) bool {
	if j == "" {
		return true
	}
	meta, _ := history.DecodeMeta(e.Meta) // Whoever decodes the whole entry meets the error.
	return !Observed(meta) && meta.Token != string(j)
}

// Changed yields what a rival version takes out of the job's hands. A dropped [Table] stands for the segments that went with it.
func (j Job) Changed(step history.Step) iter.Seq[Subject] {
	return func(yield func(Subject) bool) {
		var last Subject // Edits come by table, so this spares most repeats.
		dropped := droppedTables(step)
		for edit := range Edits(step) {
			if edit.After == nil && dropped[edit.Table] || j != "" && edit.isLastResort() {
				continue
			}
			subject := j.subjectOf(edit)
			if !yield(subject) {
				return
			}
			tablewide := last
			if subject.kind == replicas {
				tablewide = Moves(edit.Table)
			} else if j != "" && edit.Before == nil && Job(step.Token).IsImport() {
				tablewide = Imported(edit.Table)
			}
			if tablewide != last {
				last = tablewide
				if !yield(tablewide) {
					return
				}
			}
		}
		for _, s := range BesidesSegments(step) {
			if !yield(s) {
				return
			}
		}
	}
}

// subjectOf returns what an edit changed, as the job sees it. Were a job to give way
// to a move, a balancer at work beside it would make it leave the wrong data in place.
func (j Job) subjectOf(edit Edit) Subject {
	if j != "" && edit.SameData() && stage.SameDescription(edit.Before, edit.After) {
		return Replicas(edit.Table, edit.Name, edit.After.ID)
	}
	return Segment(edit.Table, edit.Name)
}
