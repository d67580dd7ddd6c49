package client

// Behind says that a table's rows lag behind their source, though its answers may be complete and fresh.
type Behind struct {
	Table string `json:"table"`
	// State is [Stalled] for a stream. For a table that `sync` keeps, it is "behind", "stuck", "unwatched" or "broken".
	State string `json:"state"`
	// Since is in milliseconds, or 0 if it is not known.
	Since int64  `json:"since,omitempty"`
	Why   string `json:"why"`
}

// Stalled is the state of a table with a growing segment whose furthest replica is over a minute behind.
const Stalled = "stalled"
