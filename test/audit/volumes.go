package main

import "time"

// holding is a time in which an engine had a copy, by the engine's own account. Times are since the recorder started.
type holding struct {
	span          // To is never while it lasts
	Server, Table string
	Data          string // the uri, which names the rows under any segment's name
	Away          bool   // on a volume that the engine did not list
	Unloaded      bool   // it ended on the store's order
}

// shelved is a copy on a volume that is away.
type shelved struct {
	id uint64
	*segment
}

// begin and end keep the record of holdings. The caller holds the lock.
func (e *engines) begin(server string, s *segment, away bool) {
	if !e.record.Custody {
		return
	}
	h := &holding{span: span{time.Since(started), never}, Server: server, Table: s.Table, Data: s.URI, Away: away}
	e.holdings[s] = h
	keep(e.record, &e.record.Holdings, h)
}

func (e *engines) end(s *segment, unloaded bool) {
	if h := e.holdings[s]; h != nil {
		h.To, h.Unloaded = time.Since(started), unloaded
		delete(e.holdings, s)
	}
}

// put gives a server a copy, in place of any with that id. The caller holds the lock.
func (e *engines) put(server string, id uint64, s *segment) {
	if e.held[server] == nil {
		e.held[server] = map[uint64]*segment{}
	}
	e.end(e.held[server][id], false)
	e.held[server][id] = s
	e.begin(server, s, false)
}

// destroy loses a server's copies of some data, or all if that is empty.
func (e *engines) destroy(server, data string) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for id, s := range e.held[server] {
		if data == "" || s.URI == data {
			e.end(s, false)
			delete(e.held[server], id)
		}
	}
}

// unmount takes all of a server's copies away, until remount is called.
func (e *engines) unmount(server string) (remount func()) {
	e.mu.Lock()
	defer e.mu.Unlock()
	var volume []shelved
	for id, s := range e.held[server] {
		e.end(s, false)
		e.begin(server, s, true)
		volume = append(volume, shelved{id, s})
	}
	clear(e.held[server])
	return func() {
		e.mu.Lock()
		defer e.mu.Unlock()
		for _, s := range volume {
			e.end(s.segment, false)
			e.put(server, s.id, s.segment)
		}
		volume = nil
	}
}

// bar makes every load of a table fail, or work again.
func (e *engines) bar(table string, barred bool) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.barred[table] = barred
}

// halt stops a server's consumers, until resume is called.
func (e *engines) halt(server string) (resume func()) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.stalled[server] = time.Now()
	return func() {
		e.mu.Lock()
		defer e.mu.Unlock()
		delete(e.stalled, server)
	}
}

func (e *engines) progressOf(server string) int64 {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.progress(server)
}
