package model

import "time"

// Lease is the store's word, direct or through a router, that it keeps a version's replicas.
type Lease struct {
	Version uint64
	Until   time.Time
	// Online has that version's servers of each sealed segment's id.
	Online map[uint64][]string
}

// Unloaded is a copy that the store had never lost sight of, and had deleted.
type Unloaded struct {
	*Copy
	At time.Time
	// Head is the highest version that anyone had heard of by then, and Epoch the first since the last restore.
	Head, Epoch uint64
}

// Leased records a lease.
func (m *Model) Leased(l Lease) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.notef("version %d is leased until %s", l.Version, Clock(l.Until))
	m.record.Leases = append(m.record.Leases, l)
}

// Mislay says that a copy's volume is away. The store may then take it for gone.
func (m *Model) Mislay(c *Copy) {
	m.mu.Lock()
	defer m.mu.Unlock()
	c.mislaid = true
}

// Retired says that the store has forgotten a server, and so the copies that it had when that was asked for.
func (m *Model) Retired(server string, since time.Time) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, c := range m.copies {
		c.mislaid = c.mislaid || c.Server == server && c.loaded.Before(since)
	}
}

// Restored says that a new epoch has begun, which ends every lease.
func (m *Model) Restored(epoch uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.epoch = epoch
}
