package placement

// Narrowed returns the snapshot with just the named tables, or all. Unlike [Snapshot.Only], it keeps
// nothing of the others, so its own Digest is of no use.
//
// Internal use only.
func (s *Snapshot) Narrowed(tables []string) *Snapshot { return s.narrowed(tables) }

// WithServersOf returns an earlier version as it can be read now. Each server has its present address, and the worse
// of its two states, so no replica is online that was not. Its Digest is then of no use.
//
// Internal use only.
func (s *Snapshot) WithServersOf(now *Snapshot) *Snapshot {
	var changed []Server
	for was := range s.Servers() {
		is, _ := now.Server(was.ID) // A retired one is down.
		if is.Address != was.Address || is.State() > was.State() {
			was.Address, was.Declared = is.Address, max(was.Declared, is.State())
			changed = append(changed, was)
		}
	}
	servers, err := s.servers.with(changed, nil)
	if err != nil {
		panic(err) // Their names and ids are as before.
	}
	next := *s
	next.servers = servers
	return &next
}
