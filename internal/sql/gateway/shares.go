package gateway

import "sync"

// shares keeps one tenant from taking every worker. Clients with no token have no name, and no such limit.
type shares struct {
	most int

	mu   sync.Mutex
	held map[string]int
}

func (s *shares) enter(client string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if client != "" && s.held[client] == s.most {
		return false
	}
	s.held[client]++
	return true
}

func (s *shares) leave(client string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.held[client]--; s.held[client] == 0 {
		delete(s.held, client)
	}
}
