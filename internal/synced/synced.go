// Package synced says how a table stands to the folder that it is made from. `sync` records that in the table's settings,
// so it has the same version as the segments, and gateways and `status` read it there.
package synced

import (
	"cmp"
	"encoding/json"
	"strconv"
	"time"
)

// The settings of `sync` that others read too.
const (
	// SettingSource holds the folder.
	SettingSource = "x_sync_source"
	// SettingMark holds a [Mark].
	SettingMark = "x_sync_mark"
	// SettingPending is set once a pass has found something to publish, and removed by any that ends. It holds the time, in milliseconds.
	SettingPending = "x_sync_pending"
	// SettingLease holds a [Lease], in one of a watcher's tables. So the others cost nothing while they are idle.
	SettingLease = "x_sync_lease"
	// SettingReplicas is what a pass last set replicas to. While the two differ, replicas is an operator's.
	SettingReplicas = "x_sync_replicas"
	// SettingBounds is the same for bounds, except that --bounds overrules an operator.
	SettingBounds = "x_sync_bounds"
)

// State is why a table may not be equal to its source.
type State string

// The states.
const (
	// Behind means that the source has moved on.
	Behind State = "behind"
	// Stuck means that the last pass failed.
	Stuck State = "stuck"
	// Unwatched means that the table's watcher has not been heard from.
	Unwatched State = "unwatched"
	// Broken means that rows may count twice, so the table must not be read.
	// An append-only table's file has gone or changed, or the last release served a table format's files.
	Broken State = "broken"
)

// Trouble is a state, with its cause. The zero value is none.
type Trouble struct {
	State State `json:"state,omitempty"`
	// Since is in milliseconds, or 0 if it is not known.
	Since int64  `json:"since,omitempty"`
	Why   string `json:"why,omitempty"`
}

// String follows a table's name and "is".
func (t Trouble) String() string {
	if t.Since == 0 {
		return string(t.State) + ": " + t.Why
	}
	return string(t.State) + " since " + time.UnixMilli(t.Since).UTC().Format(time.RFC3339) + ": " + t.Why
}

// Report is a table's trouble, as answers and `status` give it.
type Report struct {
	Table string `json:"table"`
	Trouble
}

func (r Report) String() string {
	return "table " + strconv.Quote(r.Table) + " is " + r.Trouble.String()
}

// Lease is a watcher's word that its tables' marks are true.
type Lease struct {
	// Watcher is the same for all that watch the same data.
	Watcher string `json:"watcher"`
	// From and Until are in milliseconds, by the watcher's clock.
	From  int64 `json:"from"`
	Until int64 `json:"until"`
}

// Ingest is the watcher of a table that is made from a Kafka topic.
const Ingest = "ingest"

// mostSkew is how far a watcher's clock may be ahead of a reader's. Its lease would otherwise outlast it by any time.
const mostSkew = 30 * time.Second

// Holds reports whether the lease is in force.
func (l Lease) Holds(now time.Time) bool {
	return l.From <= now.Add(mostSkew).UnixMilli() && now.UnixMilli() < l.Until
}

func (l Lease) String() string { return encode(l) }

// LeaseIn returns the zero value for a table that holds none.
func LeaseIn(settings map[string]string) (l Lease) {
	if json.Unmarshal([]byte(settings[SettingLease]), &l) != nil {
		return Lease{}
	}
	return l
}

// Mark is what the last pass recorded.
type Mark struct {
	Trouble
	// Edition names the manifest that was published, if the files came from one.
	Edition string `json:"edition,omitempty"`
	// AppendOnly says that a watcher has taken the table to be so. Files may then come during an explicit run.
	AppendOnly bool `json:"append_only,omitempty"`
	// Vetted says that a pass has found the table's files to be no table format's. The last release did not look for every sign.
	Vetted bool `json:"vetted,omitempty"`
	// Doubted says that another writer has changed the table's files since a pass worked out its columns.
	Doubted bool `json:"doubted,omitempty"`
	// Lease is the watcher's when it wrote the mark, if the table has a watcher. Later ones are in the table Keeper.
	Lease  Lease  `json:"lease,omitzero"`
	Keeper string `json:"keeper,omitempty"`
}

func (m Mark) String() string { return encode(m) }

// Doubt is the trouble of a table that is [Mark.Doubted], and has no other.
var Doubt = Trouble{State: Behind, Why: "an import or a revert has changed its files, and its columns may not suit them: run `tidemark-sql sync`"}

// WithDoubt returns the mark of a table whose files another writer has changed.
func (m Mark) WithDoubt() Mark {
	m.Doubted, m.Trouble = true, cmp.Or(m.Trouble, Doubt)
	return m.Fitted()
}

// MarkIn returns the zero value for a table that has none.
func MarkIn(settings map[string]string) (m Mark) {
	if text := settings[SettingMark]; text != "" && json.Unmarshal([]byte(text), &m) != nil {
		return Mark{Trouble: Trouble{State: Broken, Why: "its setting " + SettingMark + " is damaged: run `tidemark-sql sync`"}}
	}
	return m
}

func encode(v any) string {
	text, _ := json.Marshal(v) // Strings and integers cannot fail.
	return string(text)
}

// InProgress reports whether a table has a watcher, a pass that has not ended, or trouble. It needs no clock, so the store can ask it.
func InProgress(settings map[string]string) bool {
	mark := MarkIn(settings)
	return mark.Lease.Watcher != "" || mark.State != "" || settings[SettingPending] != ""
}

// Unmarked reports whether neither `sync` nor `ingest` has said anything of a table, so that it has no trouble.
func Unmarked(settings map[string]string) bool {
	return settings[SettingMark] == "" && settings[SettingPending] == ""
}

// pendingGrace is how long a pass may load files before its table counts as behind.
const pendingGrace = 2 * time.Second

// Judge returns a table's trouble. It calls leaseIn only if the mark's own lease has lapsed.
func Judge(settings map[string]string, now time.Time, leaseIn func(table string) Lease) Trouble {
	return JudgeEarlier(settings, settings, now, leaseIn)
}

// JudgeEarlier is [Judge] for an earlier version of a table. Every lease in that lapses in time, so the watcher is judged by the latest settings.
func JudgeEarlier(earlier, latest map[string]string, now time.Time, leaseIn func(table string) Lease) Trouble {
	return judge(earlier, latest, now, MarkIn, leaseIn)
}

func judge(earlier, latest map[string]string, now time.Time, markIn func(settings map[string]string) Mark, leaseIn func(table string) Lease) Trouble {
	mark := markIn(earlier)
	trouble := mark.Trouble
	if latest[SettingMark] != earlier[SettingMark] {
		mark = markIn(latest)
	}
	return cmp.Or(trouble, mark.unwatched(now, leaseIn), pending(earlier[SettingPending], now))
}

// Watcher returns the mark's watcher, unless its lease has lapsed.
func (m Mark) Watcher(now time.Time, leaseIn func(table string) Lease) string {
	if m.unwatched(now, leaseIn).State != "" {
		return ""
	}
	return m.Lease.Watcher
}

func (m Mark) unwatched(now time.Time, leaseIn func(table string) Lease) Trouble {
	last := m.Lease
	if last.Watcher == "" || last.Holds(now) {
		return Trouble{}
	}
	if kept := leaseIn(m.Keeper); kept.Watcher == last.Watcher && (kept.From > last.From || kept.Holds(now)) {
		last = kept
	}
	if last.Holds(now) {
		return Trouble{}
	}
	if last.Watcher == Ingest {
		return Trouble{Unwatched, last.From, "its `ingest` has stopped, cannot reach the store, or has a wrong clock, so no rows are sealed, and no new partition or field is read"}
	}
	return Trouble{Unwatched, last.From, "its `sync --watch` has stopped, cannot reach the store, or has a wrong clock; if none is meant to run, run `sync --unwatch`"}
}

func pending(value string, now time.Time) Trouble {
	if value == "" {
		return Trouble{}
	}
	since, _ := strconv.ParseInt(value, 10, 64) // The last release gives no time.
	if now.Sub(time.UnixMilli(since)).Abs() < pendingGrace {
		return Trouble{}
	}
	return Trouble{Behind, since, "a sync has found changes, and is still loading them or has died"}
}
