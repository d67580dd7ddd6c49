package client

// Behind says that a table's rows lag behind their source, though its answers may be complete and fresh.
type Behind struct {
	Table string `json:"table"`
	// State is [Stalled] or [Warned] for a stream. For a table that `sync` keeps, it is "behind", "stuck", "unwatched" or "broken".
	State string `json:"state"`
	// Since is in milliseconds, or 0 if it is not known.
	Since int64  `json:"since,omitempty"`
	Why   string `json:"why"`
}

// The states of a table that is behind a stream.
const (
	// Stalled means that even the furthest replica of a growing segment is over a minute behind.
	Stalled = "stalled"
	// Warned means that all of them have a [StreamWarning], as when its producer has died. Any time is in its words.
	Warned = "warned"
)
