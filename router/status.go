package router

import (
	"cmp"
	"fmt"
	"net/http"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/feed"
	"github.com/tidemark/tidemark/internal/build"
	"github.com/tidemark/tidemark/internal/netx/httpx"
)

type status struct {
	client.Status
	Feed feed.Stats `json:"feed"`
}

// heldWhileReady outlasts the moment for which every router may hold queries as the store
// returns. Those wait and are then answered, so a load balancer should go on sending them.
// A hold that lasts must show within 2 s.
const heldWhileReady = 1800 * time.Millisecond

func (r *Router) serveStatus(w http.ResponseWriter, _ *http.Request) {
	view := r.feed.View()
	s := status{Feed: r.feed.Stats()}
	s.Name, s.Identity, s.Stale, s.Reason = r.cfg.Name, r.cfg.Identity, view.Stale(), s.Feed.Trouble
	s.Build = build.Name()
	if version, ok := view.Version(); ok {
		s.Version = version
	}
	switch outdone := r.outdone(); {
	case view.Snapshot == nil:
		s.Reason = view.Err().Error()
	case r.front.Draining():
		s.Reason = "draining"
	case !r.warm():
		s.Reason = "warming up"
	case outdone != "":
		s.Reason = outdone
	default:
		s.Ready = true
	}
	if view.Snapshot != nil {
		s.Digest = fmt.Sprintf("%016x", view.Snapshot.Digest())
	}
	httpx.JSON(w, http.StatusOK, s)
}

// Drain fails the router's readiness for good, while it goes on answering. It is for
// a program that has queries of its own to finish before it ends [Router.Run].
func (r *Router) Drain() { r.front.Drain() }

func (r *Router) warm() bool { return r.indexed.Load() && r.front.Warm() }

// NotReady says why /readyz fails, or is empty.
//
// It leaves a stale router ready, so that an outage of the store does not empty the load
// balancer. So it does one that holds its queries, if most of its neighbours can do no better.
func (r *Router) NotReady() (reason string) {
	view := r.feed.View()
	excused := view.Held() > 0 && (view.Held() <= heldWhileReady || r.panel.Standing(time.Now()).Needed)
	if view.Snapshot == nil && !excused {
		return "catching up"
	}
	return cmp.Or(r.startingOrStopping(), r.outdone())
}

func (r *Router) startingOrStopping() (reason string) {
	switch {
	case r.front.Draining():
		return "stopping"
	case !r.warm():
		return "warming up"
	}
	return ""
}

// outdone says which check the router fails, if its neighbours should have its queries for that.
func (r *Router) outdone() (reason string) {
	switch s := r.panel.Standing(time.Now()); {
	case !s.Out:
		return ""
	case s.Outdated:
		return cmp.Or(s.Fault, "it is cut off from the store, and its version misplaces segments")
	default:
		return cmp.Or(s.Fault, "it cannot reach servers that other routers reach")
	}
}
