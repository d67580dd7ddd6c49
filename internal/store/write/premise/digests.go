package premise

import (
	"slices"

	"github.com/tidemark/tidemark/internal/protocol/logentry"
	"github.com/tidemark/tidemark/internal/store/log/history"
)

// onlyDigested reports, by subject, whether all that the store's own version did to it was to record first rows.
// That follows nearly every commit of a stream, and no writer can read it, so it must cause no conflict.
func onlyDigested(e logentry.Entry) map[Subject]bool {
	if meta, err := history.DecodeMeta(e.Meta); err != nil || !Observed(meta) {
		return nil
	}
	step, err := history.Decode(e)
	if err != nil {
		return nil
	}
	only := map[Subject]bool{}
	for edit := range Edits(step) {
		digested := edit.isLastResort() && slices.Equal(edit.Before.Online, edit.After.Online)
		only[Segment(edit.Table, edit.Name)] = digested
		soFar, seen := only[Contents(edit.Table)]
		only[Contents(edit.Table)] = digested && (soFar || !seen)
	}
	return only
}
