package model

import (
	"maps"
	"time"
)

// Lease is the store's word, direct or through a router, that it keeps a version's replicas.
type Lease struct {
	Version uint64
	Until   time.Time
	// Online has that version's servers of each sealed segment's id.
	Online map[uint64][]Registration
}

// Registration is a server as the store knows it. One that is retired, and returns under its name, gets another id.
type Registration struct {
	Name string
	ID   uint32
}

// Registered takes in a version's servers.
func (m *Model) Registered(version uint64, servers []Registration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if version < m.head {
		return
	}
	maps.Copy(m.record.Retired, m.registered)
	for _, server := range servers {
		m.registered[server] = time.Now()
		delete(m.record.Retired, server)
	}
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

// Restored says that a new epoch has begun, which ends every lease.
func (m *Model) Restored(epoch uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.epoch = epoch
}
