package main

import (
	"fmt"
	"slices"
	"time"

	"github.com/tidemark/tidemark/placement"
)

// resizings are the events of an outage that change the fleet for good, at the start of its middle third.
var resizings = map[string]func(*trial) placement.Delta{"drain": drainSome, "join": startJoiners}

// drainEvery is the part of the servers that drain. It is prime, so they are of every zone and place in a group.
const drainEvery = 11

func drainSome(t *trial) (delta placement.Delta) {
	for server := range t.fleet.snapshot.Servers() {
		if server.ID%drainEvery == 0 {
			server.Declared = placement.Draining
			delta.Servers = append(delta.Servers, server)
		}
	}
	return delta
}

// addJoiners lists half as many servers again, empty and down.
func (f *fleet) addJoiners() (err error) {
	var delta placement.Delta
	first := len(f.Fleet.Servers())
	f.withJoiners = slices.Clone(f.Fleet.Servers())
	for id := first; id < first+first/2; id++ {
		name := fmt.Sprint("joiner-", id)
		f.withJoiners = append(f.withJoiners, name)
		delta.Servers = append(delta.Servers, placement.Server{ID: placement.ServerID(id), Name: name, Attrs: placement.Attrs{"zone": zoneOf(id)}})
	}
	f.snapshot, err = f.snapshot.Seal(&delta)
	return err
}

// Servers returns their names, by id.
func (f *fleet) Servers() []string {
	if f.withJoiners != nil {
		return f.withJoiners
	}
	return f.Fleet.Servers()
}

func startJoiners(t *trial) (delta placement.Delta) {
	for server := range t.fleet.snapshot.Servers() {
		if !server.Alive {
			server.Alive = true
			delta.Servers = append(delta.Servers, server)
		}
	}
	return delta
}

func resize(t *trial, event func(*trial) placement.Delta, at time.Duration) {
	t.at(t.zero.Add(at), func() { t.store.seal(new(event(t))) })
}
