package client

// Unready is something that keeps an upgrade from finishing.
type Unready struct {
	Kind string `json:"kind"` // "member", "router", "server", "table", "segment" or "writer".
	Name string `json:"name"`
	Why  string `json:"why"` // And what to do about it.
	// Acceptable is set if the operator may finish in spite of it.
	Acceptable bool `json:"acceptable,omitempty"`
}
