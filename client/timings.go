package client

// Timings says where an answer's time went, in microseconds. An answer waits for its last result, so
// the parts follow that one, and add up to Total. An answer that was shared, or got no result, has only Total.
type Timings struct {
	// Total runs from when the router had read the query until it wrote the answer, or a streamed one's first byte.
	Total int64 `json:"total_us"`
	// Server sent the last result. Request says why it was asked: "first", "retry", "hedge" or "move".
	Server  string `json:"server,omitempty"`
	Request string `json:"request,omitempty"`

	Before  int64 `json:"before_us"`  // In the router, until it made the query's first request.
	Earlier int64 `json:"earlier_us"` // From then until it made this one, while it waited for others.
	Work    int64 `json:"work_us"`    // On one of the server's workers.
	Queue   int64 `json:"queue_us"`   // Waiting for that worker.
	Link    int64 `json:"link_us"`    // There and back, with each end's delay in writing and reading.
	After   int64 `json:"after_us"`   // In the router again: fetching long results, and merging.
}
