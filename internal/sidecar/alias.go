package sidecar

// The sidecar cannot check that an engine runs its unloads one at a time, and one that failed may go on in a worker
// that outlived its reply. So nothing is loaded again under an id that such an unload is known to have named.
// The engine knows the segment's next copy by an alias, and all the rest of the sidecar by its own id.

import (
	"cmp"
	"fmt"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/tidemark/tidemark/client"
)

// aliases translates between the store's ids and the engine's. The zero value has none.
type aliases struct {
	mu     sync.RWMutex
	of     map[uint64]uint64 // By the store's id.
	owners map[uint64]uint64 // By alias.
}

func (a *aliases) set(id, alias uint64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.of == nil {
		a.of, a.owners = map[uint64]uint64{}, map[uint64]uint64{}
	}
	delete(a.owners, a.of[id])
	a.of[id] = alias
	a.owners[alias] = id
}

// renew gives id its next alias. That follows from the last, so a crash before it is saved strands no copy.
func (a *aliases) renew(id uint64, identity string) {
	a.set(id, aliasAfter(a.engineID(id), identity))
}

func aliasAfter(last uint64, identity string) uint64 {
	return spareBit | xxh3.HashString(fmt.Sprintf("%q after %d", identity, last))%spareBit
}

// aliasesSought is how many of an id's aliases are looked for. Each took a failed unload of that segment on this server.
const aliasesSought = 32

// recoverAliases finds the aliases of replicas, and of their spares, that a lost or an older folder lacks.
// A copy under one is then treated as one under the id itself.
func (s *storage) recoverAliases(replicas []client.SegmentInfo) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if !s.listsMadeUp {
		return
	}
	for _, r := range replicas {
		s.recoverAlias(r.ID)
		s.recoverAlias(s.spareID(r))
	}
}

func hasMadeUp(ids idSet) bool {
	for id := range ids {
		if id&spareBit != 0 {
			return true
		}
	}
	return false
}

func (s *storage) recoverAlias(id uint64) {
	if s.unloads[id] != nil || s.spares.has(id) {
		return
	}
	alias := s.engine.aliases.engineID(id)
	for range aliasesSought {
		alias = aliasAfter(alias, s.identity)
		if s.listed.has(alias) {
			s.engine.aliases.set(id, alias)
		}
	}
}

// wasListed asks the watcher's latest listing, which may be from before id's alias was recovered. It needs the lock.
func (s *storage) wasListed(id uint64) bool {
	return s.listed.has(id) || s.listed.has(s.engine.aliases.engineID(id))
}

// get returns 0 for an id that has no alias.
func (a *aliases) get(id uint64) uint64 {
	a.mu.RLock()
	defer a.mu.RUnlock()
	return a.of[id]
}

func (a *aliases) engineID(id uint64) uint64 { return cmp.Or(a.get(id), id) }

// engineIDs returns ids as the engine knows them, and the owner of each alias among those.
func (a *aliases) engineIDs(ids []uint64) (known []uint64, owners map[uint64]uint64) {
	a.mu.RLock()
	defer a.mu.RUnlock()
	if len(a.of) == 0 {
		return ids, nil
	}
	known, owners = make([]uint64, len(ids)), map[uint64]uint64{}
	for i, id := range ids {
		known[i] = cmp.Or(a.of[id], id)
		if known[i] != id {
			owners[known[i]] = id
		}
	}
	return known, owners
}

// storeID returns what one of the engine's ids stands for. One that has been given up stands for nothing.
func (a *aliases) storeID(known uint64) (id uint64, ok bool) {
	a.mu.RLock()
	defer a.mu.RUnlock()
	if owner, isAlias := a.owners[known]; isAlias {
		return owner, true
	}
	return known, a.of[known] == 0
}
