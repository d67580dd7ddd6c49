// Package scene describes a fleet on many machines, and the runs to make on it. Every
// machine reads the same file, and works out its own part from its index.
package scene

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/lab/check/recording"
	"github.com/tidemark/tidemark/internal/lab/workload/gen"
	"github.com/tidemark/tidemark/internal/netx/httpx"
)

// Scene is a scene file.
type Scene struct {
	Fleet   gen.Spec `json:"fleet"`
	Routers int      `json:"routers"`
	// Machines counts those of each role. There is always one writer besides.
	Machines struct {
		Members int `json:"members"`
		Loads   int `json:"loads"`
		Routers int `json:"routers"`
		Servers int `json:"servers"`
	} `json:"machines"`
	// Senders is how many independent senders each load machine has. A router hears from only one.
	Senders int `json:"senders"`
	// StubsInProcess is the most stubs that share a process.
	StubsInProcess int `json:"stubs_in_process"`
	// RouterProcs is each router's GOMAXPROCS, which is one more than its loops.
	RouterProcs int `json:"router_procs"`
	// Work is the stubs' model of work.
	Work string `json:"work"`
	// Balancer has the balancer's flags. If it is absent there is no balancer.
	Balancer []string       `json:"balancer"`
	Runs     map[string]Run `json:"runs"`

	// Ports, if set, stand in for those from [firstPort] on.
	Ports []int `json:"ports,omitempty"`
	// Hosts is each machine's name, with %d for its index.
	Hosts string `json:"-"`
}

// Seconds is a time from the start of a run, or a length of time.
type Seconds int

// Duration converts s.
func (s Seconds) Duration() time.Duration { return time.Duration(s) * time.Second }

// Micros converts s.
func (s Seconds) Micros() recording.Micros { return recording.Micros(s) * recording.Second }

// Run is one stretch of traffic.
type Run struct {
	Queries float64 `json:"queries"` // A second.
	// Echoes is how many bare echoes a second go beside the queries.
	Echoes  float64 `json:"echoes"`
	Changes float64 `json:"changes"`
	Heat    string  `json:"heat"`
	// In the Warmup the queries rise to their rate, so that the balancer can follow. It is
	// checked, but left out of the figures. It is part of the Length.
	Warmup Seconds `json:"warmup_s"`
	Length Seconds `json:"length_s"`
	Events []Event `json:"events"`
}

// Kind is a kind of event.
type Kind string

// The machines bring about the first four themselves. The rest come from outside.
const (
	Burst          Kind = "burst"           // Each change has [BurstOps] ops.
	LeaderDies     Kind = "leader-dies"     // The leader is killed, and started again.
	RoutersRestart Kind = "routers-restart" // Each in turn is stopped, and started again.
	ServersRestart Kind = "servers-restart" // So is each process of stubs.
	ZoneLost       Kind = "zone-lost"       // Nothing outside the zone reaches its machines.
	ServersPower   Kind = "servers-power"   // The zone's server machines lose power.
	StorePower     Kind = "store-power"     // Every member's machine loses power.
)

var kinds = []Kind{Burst, LeaderDies, RoutersRestart, ServersRestart, ZoneLost, ServersPower, StorePower}

// BurstOps is how many ops a change has in a burst.
const BurstOps = 20

// Event is something planned for a run.
type Event struct {
	Kind Kind    `json:"event"`
	At   Seconds `json:"at_s"`
	For  Seconds `json:"for_s"`
	Zone int     `json:"zone,omitempty"`
}

// End is when the event should be over.
func (e Event) End() Seconds { return e.At + e.For }

// Hits reports whether the event takes a whole machine away.
func (e Event) Hits(m Machine) bool {
	return e.Kind == ZoneLost && m.Zone == e.Zone ||
		e.Kind == ServersPower && m.Zone == e.Zone && m.Role == Server ||
		e.Kind == StorePower && m.Role == Member
}

// Read reads and checks a scene file.
func Read(path string) (*Scene, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	s := new(Scene)
	if err = httpx.Strict(bytes.NewReader(text), s); err == nil {
		s.Fleet.Zoned = true
		err = s.validate()
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return s, nil
}

func (s *Scene) validate() error {
	switch m := s.Machines; {
	case min(m.Members, m.Loads, m.Routers, m.Servers, s.Senders, s.StubsInProcess, s.RouterProcs) < 1:
		return errors.New("each count of machines, senders, stubs_in_process and router_procs must be at least 1")
	case m.Routers%gen.Zones != 0 || m.Servers%gen.Zones != 0:
		return fmt.Errorf("the machines for routers and for servers must divide among %d zones", gen.Zones)
	case s.Routers < max(m.Routers, gen.Zones*m.Loads*s.Senders) || m.Routers < gen.Zones*m.Loads || s.Fleet.Servers < m.Servers:
		return errors.New("each machine needs a node, and each sender a router in every zone")
	}
	for name, r := range s.Runs {
		if err := r.validate(); err != nil {
			return fmt.Errorf("run %s: %w", name, err)
		}
	}
	return s.Fleet.Validate()
}

func (r Run) validate() error {
	if min(r.Queries, r.Echoes, r.Changes) <= 0 || r.Warmup < 0 || r.Length <= r.Warmup {
		return errors.New("queries, echoes and changes must be above 0, and length_s above warmup_s")
	}
	free := r.Warmup
	for _, e := range r.Events {
		if !slices.Contains(kinds, e.Kind) || e.Zone < 0 || e.Zone >= gen.Zones {
			return fmt.Errorf("an event is one of %v, in a zone from 0 to %d", kinds, gen.Zones-1)
		}
		if e.At < free || e.For < 1 || e.End() > r.Length {
			return fmt.Errorf("%s must follow the warm-up and the event before it, and end within the run", e.Kind)
		}
		free = e.End()
	}
	return new(gen.Heat).Set(r.Heat)
}

// Run finds a run by its name.
func (s *Scene) Run(name string) (Run, error) {
	r, ok := s.Runs[name]
	if !ok {
		return r, fmt.Errorf("the run %q is not one of %v", name, slices.Sorted(maps.Keys(s.Runs)))
	}
	return r, nil
}
