package postgres

// This file has pg_cancel_backend and pg_terminate_backend, by which a tool's Stop button reaches another connection.

import (
	"math"
	"math/rand/v2"
	"regexp"
	"strconv"
	"strings"
)

// signalCalls matches the words of a call with a number, or of the form that Superset sends.
var signalCalls = regexp.MustCompile(`^select (?:pg_catalog ?\. ?)?(pg_(?:cancel|terminate)_backend) \( (?:'?(\d+)'? \)|pid \) from pg_stat_activity where pid = '?(\d+)'?)$`)

// signalCall is [command.sessionCall] for those.
func signalCall(words string) []string {
	match := signalCalls.FindStringSubmatch(words)
	if match == nil {
		return nil
	}
	return []string{match[1], match[2] + match[3]}
}

func isSignal(function string) bool { return strings.HasSuffix(function, "_backend") }

// enrol gives a session its id. Ids are drawn at random, so that one from another gateway behind the same balancer names nobody here.
func (s *Server) enrol(c *session) {
	for taken := true; taken; {
		c.id = 1 + rand.Uint32N(math.MaxInt32)
		_, taken = s.sessions.LoadOrStore(c.id, c)
	}
}

// signal reports whether there was such a connection. Another tenant's is as one that does not exist.
func (s *session) signal(function, pid string) bool {
	id, err := strconv.ParseUint(pid, 10, 32)
	found, _ := s.server.sessions.Load(uint32(id))
	target, ok := found.(*session)
	if err != nil || !ok || target.grant.Client != s.grant.Client {
		return false
	}
	target.interrupt()
	if function == "pg_terminate_backend" {
		_ = target.conn.Close() // Its own goroutine then ends it.
	}
	return true
}

// interrupt stops the statement that is running, if any. Any goroutine may call it.
func (s *session) interrupt() {
	if cancel := s.running.Load(); cancel != nil {
		(*cancel)()
	}
}
