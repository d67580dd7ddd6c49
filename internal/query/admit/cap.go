package admit

import "sync"

// Cap limits how many of something each named client holds at once. Those with no name
// could be anybody, and so have no limit. It is safe for concurrent use.
type Cap struct {
	Most int

	mu   sync.Mutex
	held map[string]int
}

// Take reports whether the client may have one more. The name is kept until it has none.
func (c *Cap) Take(client string) bool {
	if client == "" {
		return true
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.held[client] >= c.Most {
		return false
	}
	if c.held == nil {
		c.held = map[string]int{}
	}
	c.held[client]++
	return true
}

// Give returns what Take granted.
func (c *Cap) Give(client string) {
	if client == "" {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.held[client]--; c.held[client] == 0 {
		delete(c.held, client)
	}
}
