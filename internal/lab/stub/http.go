package stub

import (
	"fmt"
	"math"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/dataserver"
	"github.com/tidemark/tidemark/internal/lab/stub/receipt"
	"github.com/tidemark/tidemark/internal/netx/httpx"
)

// DelaysPath is where a stub takes [Delays].
const DelaysPath = "/v1/delays"

// MaxDelay bounds each delay.
const MaxDelay = time.Hour

const mostSlowdown = 1000

// Delays slow a stub down, so that tests meet the races. A nil field is left
// as it is. A new delay applies to loads and requests that start after it.
type Delays struct {
	LoadMs *int64 `json:"load_ms,omitempty"`
	// LoadEachMs is what each replica takes to load, one at a time, as over one link.
	LoadEachMs *int64 `json:"load_each_ms,omitempty"`
	ReplyMs    *int64 `json:"reply_ms,omitempty"`
	// StallMs has the consumer of growing segments stand still for so long, from now. It is not reported.
	StallMs *int64 `json:"stall_ms,omitempty"`
	// Slowdown makes a stub with a model of work take so many times as long, at once.
	Slowdown *float64 `json:"slowdown,omitempty"`
}

// Status is a stub's reply to GET /v1/status.
type Status struct {
	dataserver.Status
	Delays
}

func (s *stub) addRoutes() {
	s.server.HandleRead("GET /v1/status", func(w http.ResponseWriter, _ *http.Request) {
		httpx.JSON(w, http.StatusOK, Status{s.server.Status(), s.delays()})
	})
	s.server.HandleWrite("GET "+receipt.Path, func(w http.ResponseWriter, r *http.Request) { s.receipts.stream(s.server.Serving(), w, r) })
	s.server.HandleWrite("POST "+DelaysPath, s.serveDelays)
}

func (s *stub) delays() Delays {
	ms := func(delay *atomic.Int64) *int64 { return new(time.Duration(delay.Load()).Milliseconds()) }
	d := Delays{LoadMs: ms(&s.shelf.delay), LoadEachMs: ms(&s.shelf.delayEach), ReplyMs: ms(&s.replyDelay)}
	if s.cfg.Work != nil {
		d.Slowdown = new(math.Float64frombits(s.slowdown.Load()))
	}
	return d
}

func (s *stub) serveDelays(w http.ResponseWriter, r *http.Request) {
	var d Delays
	if !httpx.Decode(w, r, 1<<10, &d) {
		return
	}
	for name, ms := range map[string]*int64{"load_ms": d.LoadMs, "load_each_ms": d.LoadEachMs, "reply_ms": d.ReplyMs, "stall_ms": d.StallMs} {
		if ms != nil && (*ms < 0 || *ms > MaxDelay.Milliseconds()) {
			httpx.Error(w, http.StatusBadRequest, fmt.Errorf("%s must be from 0 to %d", name, MaxDelay.Milliseconds()))
			return
		}
	}
	if d.Slowdown != nil {
		if s.cfg.Work == nil || *d.Slowdown < 1 || *d.Slowdown > mostSlowdown {
			httpx.Error(w, http.StatusBadRequest, fmt.Errorf("slowdown must be from 1 to %d, and needs --work", mostSlowdown))
			return
		}
		s.slowdown.Store(math.Float64bits(*d.Slowdown))
	}
	if d.LoadMs != nil {
		s.shelf.delay.Store(*d.LoadMs * int64(time.Millisecond))
	}
	if d.LoadEachMs != nil {
		s.shelf.delayEach.Store(*d.LoadEachMs * int64(time.Millisecond))
	}
	if d.StallMs != nil {
		s.shelf.consumer.Stall(time.Duration(*d.StallMs) * time.Millisecond)
	}
	if d.ReplyMs != nil {
		s.replyDelay.Store(*d.ReplyMs * int64(time.Millisecond))
	}
	httpx.JSON(w, http.StatusOK, s.delays())
}
