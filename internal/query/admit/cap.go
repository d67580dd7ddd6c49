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
func (c *Cap) Take(client string) bool { return c.TakeMany(client, 1) }

// TakeMany is Take for a count. A client that has none may take more than Most.
func (c *Cap) TakeMany(client string, count int) bool {
	if client == "" {
		return true
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.held[client]+min(count, max(1, c.Most)) > c.Most {
		return false
	}
	if c.held == nil {
		c.held = map[string]int{}
	}
	c.held[client] += count
	return true
}

// Give returns what Take granted.
func (c *Cap) Give(client string) { c.GiveMany(client, 1) }

// GiveMany returns what TakeMany granted.
func (c *Cap) GiveMany(client string, count int) {
	if client == "" {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.held[client] -= count; c.held[client] == 0 {
		delete(c.held, client)
	}
}
