package bulk

// Some settings say how a table's data is read, and who keeps it. A writer that finds them right does not set
// them again, so nothing on record ties a segment to them. A revert takes them to hold for all data that came after them.

import (
	"slices"
	"strings"

	"github.com/tidemark/tidemark/internal/synced"
	"github.com/tidemark/tidemark/placement"
)

// isOfColumns reports whether a setting is a piece of a SQL table's description, which means nothing without the others.
func isOfColumns(key string) bool { return strings.HasPrefix(key, "x_sql") }

func describesData(key string) bool {
	if key == synced.SettingReplicas || key == synced.SettingBounds {
		return false // Each goes back with the setting that it copies, or that would pass for an operator's.
	}
	return isOfColumns(key) || strings.HasPrefix(key, "x_sync_") || strings.HasPrefix(key, "x_kafka_")
}

// isOfWatcher reports whether a setting is the state of a running `sync`, which no revert brings back.
func isOfWatcher(key string) bool {
	return key == synced.SettingMark || key == synced.SettingPending || key == synced.SettingLease
}

// keepsNewData reports whether the revert leaves a table any data that came in the run, or after it.
func (u *undoer) keepsNewData(table string) bool {
	lone := u.run.lone[table]
	keepsSwitch := lone != nil && !slices.ContainsFunc(u.switches, func(back switchBack) bool { return back.loneSwitch == lone })
	return u.keptNew[table] || keepsSwitch || len(u.later.Arrivals(u.head, table)) > 0
}

// misdescribes reports whether data has come, by a later head, to a table whose description the revert sets back.
func (u *undoer) misdescribes(head *placement.Snapshot) bool {
	for table, described := range u.described {
		if described && len(u.later.Arrivals(head, table)) > 0 {
			return true
		}
	}
	return false
}

// doubtColumns returns the edit that marks a synced table whose files change while its columns stay, or nil if none is needed.
// A file may have widened a column, as from numbers to text. Only a pass can tell.
func doubtColumns(settings placement.Attrs) map[string]string {
	mark := synced.MarkIn(settings)
	if settings[synced.SettingSource] == "" || mark.Doubted {
		return nil
	}
	return map[string]string{synced.SettingMark: mark.WithDoubt().String()}
}
