package bulk

import (
	"fmt"

	"github.com/tidemark/tidemark/internal/store/log/history"
)

// Say that one version drops A, and the next loads its rows again as B. Nothing ties the two, yet to undo
// only the first counts the rows twice, and to undo only the second loses them.
// So a revert is refused if the data that it would undo may have taken the place of data that it must keep, or the reverse.

// trade says whether a run took data from some names, and whether it left other data under them.
type trade struct{ took, gave bool }

func (t *trade) add(other trade) {
	t.took = t.took || other.took
	t.gave = t.gave || other.gave
}

// checkTrades is that rule.
func (u *undoer) checkTrades() error {
	halved := u.keptData.took && u.undone.gave || u.keptData.gave && u.undone.took
	if !halved || u.partial {
		return nil
	}
	return fmt.Errorf("%w: %d of its changes must be kept, such as that of %s, and what it took and gave may hold the same rows. "+
		"No data was changed. Revert one at a time, latest first, the versions whose rows are their own", errHalved, u.kept, u.keptNames[0])
}

// keptTrade is [run.tradeOf] for a name that the revert keeps. Data that the run gave and took again counts as given, if it is back.
func (u *undoer) keptTrade(ref history.Ref) trade {
	t := u.run.tradeOf(ref)
	_, changed := u.run.filled[ref]
	_, exists := u.head.Table(ref.Table).Lookup(ref.Name)
	t.gave = t.gave || changed && exists && !t.took
	return t
}
