package hybrid

import (
	"github.com/tidemark/tidemark/internal/store/refusal"
	"github.com/tidemark/tidemark/plan"
)

// This file is needed only until an upgrade from the last release has finished.

// checkUndeclared holds still a boundary that routers work out from the halves, since nothing guards its moves.
func (s Step) checkUndeclared() error {
	from := Boundary(s.Before, s.Table)
	if plan.HandoverOf(s.settings()) != plan.Undeclared || s.Declares || s.settings()[plan.SettingBoundary] != "" || Boundary(s.After, s.Table) == from {
		return nil
	}
	return refusal.New(refusal.Invalid, "hybrid table %q: the change would move a boundary that no writer has declared: send %s with it or before it",
		s.Table, CoverOp(s.Table, from))
}
