package placement

import "maps"

// unheardLabel is a label, and not a field, so that every build carries it. With this
// prefix, a sequencer of any build removes it once it has compared the server with its listing.
const unheardLabel = "given:unheard-by-the-store"

// Unheard reports whether the server is alive only on the word of others: the sequencer
// has lost it. It takes queries, but no orders, and confirms nothing.
func (s Server) Unheard() bool { return s.Alive && s.Attrs[unheardLabel] != "" }

// Heard reports whether the server is alive, and reports to the sequencer.
func (s Server) Heard() bool { return s.Alive && !s.Unheard() }

// WithUnheard returns s with that mark set or cleared.
func (s Server) WithUnheard(unheard bool) Server {
	if _, marked := s.Attrs[unheardLabel]; marked == unheard {
		return s
	}
	attrs := Attrs{unheardLabel: "true"}
	maps.Copy(attrs, s.Attrs)
	if !unheard {
		delete(attrs, unheardLabel)
	}
	s.Attrs = attrs
	return s
}
