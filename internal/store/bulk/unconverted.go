package bulk

import (
	"github.com/tidemark/tidemark/internal/hybrid"
	"github.com/tidemark/tidemark/plan"
)

// undoPushes says why the revert needs force, if it drops history from before an unconverted table's boundary.
// The store cannot tell a change of a revert that only drops from any other drop.
func (u *undoer) undoPushes(name string) (why string) {
	settings := u.head.Table(name).Settings()
	if !plan.IsUnconverted(settings) {
		return ""
	}
	history := settings[plan.SettingHistoryTable]
	for _, ref := range u.dropped {
		if ref.Table != history {
			continue
		}
		if segment, listed := u.head.Table(history).Lookup(ref.Name); listed {
			if err := hybrid.CheckTakenBack(settings, &segment); err != nil {
				return err.Error()
			}
		}
	}
	return ""
}
