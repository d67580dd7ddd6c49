package gateway

import "github.com/tidemark/tidemark/client"

// noteProgress takes in a part's progress. A hybrid table reads no live row from before its boundary,
// so the router gives a part that starts before it only the live half's, which is for that half's range.
func (a *Answer) noteProgress(part client.Answer) {
	a.lowerProgress(part.Progress)
	if part.Progress != 0 {
		return
	}
	for _, half := range part.Halves {
		a.lowerProgress(half.Progress)
		if half.Progress != 0 && half.Start != nil && (a.ProgressFrom == nil || *half.Start > *a.ProgressFrom) {
			a.ProgressFrom = half.Start
		}
	}
}

func (a *Answer) lowerProgress(to int64) {
	if to != 0 && (a.Progress == 0 || to < a.Progress) {
		a.Progress = to
	}
}
