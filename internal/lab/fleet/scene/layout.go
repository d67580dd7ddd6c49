package scene

import (
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"

	"github.com/tidemark/tidemark/internal/lab/workload/gen"
)

// Role is what a machine, or a process, is for.
type Role string

// Machines are numbered in this order, and within a role zone by zone.
const (
	Writer Role = "writer" // Sends the changes, keeps the run's clock and the log, and runs the balancer.
	Load   Role = "load"
	Member Role = "member"
	Router Role = "router"
	Server Role = "server"
)

// These are roles of processes only.
const (
	Balancer Role = "balancer"
	Lab      Role = "lab" // Beside the nodes of a machine: its echo, meter and receipts.
)

// NoZone is that of the writer and the load, which no event hits.
const NoZone = -1

// Machine is one machine of a scene.
type Machine struct {
	Index int  `json:"index"`
	Role  Role `json:"role"`
	Rank  int  `json:"rank"` // Its place among those of its role.
	Zone  int  `json:"zone"`
}

// All lists the machines. The writer is the first.
func (s *Scene) All() (all []Machine) {
	add := func(role Role, count int) {
		for rank := range count {
			m := Machine{len(all), role, rank, rank * gen.Zones / count}
			if role == Writer || role == Load {
				m.Zone = NoZone
			}
			all = append(all, m)
		}
	}
	add(Writer, 1)
	add(Load, s.Machines.Loads)
	add(Member, s.Machines.Members)
	add(Router, s.Machines.Routers)
	add(Server, s.Machines.Servers)
	return all
}

// Of lists the machines of one role.
func (s *Scene) Of(role Role) []Machine {
	return slices.DeleteFunc(s.All(), func(m Machine) bool { return m.Role != role })
}

// RoutersOn returns the numbers of a router machine's routers.
func (s *Scene) RoutersOn(m Machine) (routers []int) {
	for r := range s.Routers {
		if r*s.Machines.Routers/s.Routers == m.Rank {
			routers = append(routers, r)
		}
	}
	return routers
}

// StubsOn returns the numbers of a server machine's servers, process by process.
func (s *Scene) StubsOn(m Machine) [][]int {
	var servers []int
	inZone := s.Machines.Servers / gen.Zones
	for i := m.Zone + gen.Zones*(m.Rank%inZone); i < s.Fleet.Servers; i += s.Machines.Servers {
		servers = append(servers, i)
	}
	return slices.Collect(slices.Chunk(servers, s.StubsInProcess))
}

// Name names the n'th process of a role.
func Name(role Role, n int) string { return fmt.Sprintf("%s-%d", role, n) }

// ZoneName is a zone's label.
func ZoneName(zone int) string { return fmt.Sprint("zone-", zone) }

// Service is one of the things that a machine can listen for, besides its routers and servers.
type Service int

// The services.
const (
	Main Service = iota // A member's port, the writer's clock, or else the echo.
	Side                // A member's consensus, or the writer's sign that the placement is loaded.
	services
)

// firstPort starts the ports. No two of a scene are the same, so its machines can also be one.
const firstPort = 7000

// PortCount is how many ports the scene takes.
func (s *Scene) PortCount() int { return s.Fleet.Servers + s.Routers + int(services)*len(s.All()) }

// Address returns the host:port of a machine's service.
func (s *Scene) Address(m Machine, service Service) string {
	return s.address(m, s.Fleet.Servers+s.Routers+int(services)*m.Index+int(service))
}

// RouterAddress returns the host:port of a router, which is on m.
func (s *Scene) RouterAddress(m Machine, router int) string {
	return s.address(m, s.Fleet.Servers+router)
}

// ServerAddress returns the host:port of a server, which is on m.
func (s *Scene) ServerAddress(m Machine, server int) string { return s.address(m, server) }

func (s *Scene) address(m Machine, n int) string {
	port := firstPort + n
	if n < len(s.Ports) {
		port = s.Ports[n]
	}
	return net.JoinHostPort(strings.ReplaceAll(s.Hosts, "%d", strconv.Itoa(m.Index)), strconv.Itoa(port))
}

// Stores returns the members' URLs.
func (s *Scene) Stores() (urls []string) {
	for _, m := range s.Of(Member) {
		urls = append(urls, "http://"+s.Address(m, Main))
	}
	return urls
}
