package merge

import "math"

// Leading returns the first column of the order, and the limit, of a merge that keeps some of its rows whole. For any other the limit is 0.
func (s *Spec) Leading() (column string, downward bool, limit int) {
	if !s.whole() || s.limit == math.MaxInt {
		return "", false, 0
	}
	return s.columns[s.order[0].column].name, s.order[0].downward, s.limit
}
