package feedwire

import (
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/internal/pace"
	"github.com/tidemark/tidemark/internal/protocol/logentry"
	"github.com/tidemark/tidemark/placement"
)

// StallTimeout is how long either end of a transfer waits for the other to move.
// A transfer that keeps moving may take any time.
const StallTimeout = 5 * time.Second

// OnlookerTurn is how long a member keeps its log, and a slot that another wants, for an onlooker's transfer.
const OnlookerTurn = 2 * time.Minute

// Fanout is how many checkpoints one follower is asked to send at once.
const Fanout = 3

// Sender serves CheckpointPath, on a member or on a follower.
type Sender struct {
	Identity string
	Tables   []string // what Current holds; empty for all
	Limit    int64    // of transfers at once to routers, and again to onlookers
	// Current returns the snapshot to send, or nil if there is none fit to send.
	Current func() (logentry.Position, *placement.Snapshot)

	Active, Sent, Refused, Bytes atomic.Int64

	onlookers atomic.Int64 // They are not in Active.
	unseated  atomic.Int64 // Onlookers that have found no slot.
}

// CheckIdentity names this store in the reply. If the request is for another
// store it answers 409 and returns false.
func CheckIdentity(w http.ResponseWriter, r *http.Request, identity string) bool {
	w.Header().Set(IdentityHeader, identity)
	if want := r.Header.Get(IdentityHeader); want != identity {
		http.Error(w, fmt.Sprintf("this is store %q, not %q", identity, want), http.StatusConflict)
		return false
	}
	return true
}

func (s *Sender) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if !CheckIdentity(w, r, s.Identity) {
		return
	}
	tables := r.URL.Query()[TableParam]
	position, snapshot := s.Current()
	if snapshot == nil || !Covers(s.Tables, tables) {
		http.Error(w, "no checkpoint of those tables here", http.StatusServiceUnavailable)
		return
	}
	active := &s.Active
	if IsOnlooker(r.Header) {
		active = &s.onlookers
	}
	defer active.Add(-1)
	if active.Add(1) > s.Limit {
		s.Refused.Add(1)
		if IsOnlooker(r.Header) {
			s.unseated.Add(1)
		}
		http.Error(w, fmt.Sprintf("already sending %d checkpoints", s.Limit), http.StatusTooManyRequests)
		return
	}
	w.Header().Set("Content-Type", "application/octet-stream")
	began, unseated := time.Now(), s.unseated.Load()
	out := &transfer{w: w, control: http.NewResponseController(w), bytes: &s.Bytes, outstays: func() bool {
		return IsOnlooker(r.Header) && time.Since(began) > OnlookerTurn && s.unseated.Load() > unseated
	}}
	err := WriteCheckpoint(pace.Writer(out), Label{Identity: s.Identity, Position: position, Tables: tables}, snapshot)
	// The connection may be reused. A receiver notices a short checkpoint by itself.
	_ = out.control.SetWriteDeadline(time.Time{})
	if err == nil {
		s.Sent.Add(1)
	}
}

// transfer counts bytes, and frees the slot of a receiver that stops reading.
type transfer struct {
	w        http.ResponseWriter
	control  *http.ResponseController
	bytes    *atomic.Int64
	outstays func() bool
}

func (t *transfer) Write(p []byte) (int, error) {
	if t.outstays() {
		return 0, errors.New("another onlooker needs the slot")
	}
	// Socket buffers drain in large steps, so a slow receiver looks stalled for
	// longer from this end. A front with no deadlines has timeouts of its own.
	_ = t.control.SetWriteDeadline(time.Now().Add(4 * StallTimeout))
	n, err := t.w.Write(p)
	t.bytes.Add(int64(n))
	return n, err
}
