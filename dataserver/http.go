package dataserver

import (
	"net/http"

	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/netx"
	"github.com/tidemark/tidemark/internal/netx/httpx"
)

// Status is a server's reply to GET /v1/status.
type Status struct {
	Name     string `json:"name"`
	Identity string `json:"identity"`
	client.HolderStats
	Requests uint64 `json:"requests"`
	Missing  uint64 `json:"missing"` // Segments asked for and not held.
}

// Status describes the server now.
func (s *Server) Status() Status {
	return Status{
		Name: s.cfg.Name, Identity: s.cfg.Identity, HolderStats: s.holder.Stats(),
		Requests: s.data.counters.requests.Load(), Missing: s.data.counters.missing.Load(),
	}
}

// HandleRead adds an endpoint that needs the reader role under TLS, or replaces the
// one with that pattern of http.ServeMux. Call it before Run.
func (s *Server) HandleRead(pattern string, h http.HandlerFunc) { s.guard(netx.Read, pattern, h) }

// HandleWrite is like HandleRead, for an endpoint that needs the writer role.
func (s *Server) HandleWrite(pattern string, h http.HandlerFunc) { s.guard(netx.Write, pattern, h) }

func (s *Server) guard(role netx.Role, pattern string, h http.Handler) {
	s.routes[pattern] = s.network.Guard(role, h)
}

func (s *Server) addRoutes() {
	s.routes[httpx.HealthPattern] = httpx.Health()
	s.routes[httpx.ReadyPattern] = httpx.Ready(s.notReady)
	s.guard(netx.Node, HandlerPath, s.data)
	s.HandleRead("GET /v1/status", func(w http.ResponseWriter, _ *http.Request) { httpx.JSON(w, http.StatusOK, s.Status()) })
	// A compressor would be a good part of a small server's memory.
	s.guard(netx.Read, "GET /metrics", promhttp.HandlerFor(s.registry, promhttp.HandlerOpts{DisableCompression: true}))
	holdings := s.holder.Handler()
	s.guard(netx.Read, client.HoldingsPath, holdings)
	s.guard(netx.Write, client.HoldingsPath+"/", holdings)
	s.guard(netx.Write, "/debug/pprof/", httpx.Profiles())
}

func (s *Server) notReady() (reason string) {
	if stats := s.holder.Stats(); !stats.Ready || stats.CatchingUp != "" {
		return "not ready; /v1/status says why"
	}
	return ""
}
