package choice

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/placement"
)

// Instant is a time on one router's own clock, since an arbitrary start. It is never zero.
type Instant = time.Duration

// A server that is avoided sends no news. So a report fades, and after forgotten
// nothing is left of it: the server counts as ordinary and idle, and is tried again.
const forgotten = 2 * time.Second

// Servers is one router's knowledge of every server. It is safe for concurrent use, and
// takes no lock once it has met them all. Updates may overwrite each other, which only loses one.
type Servers struct {
	byID atomic.Pointer[[]*Server]
	mu   sync.Mutex // held to add to it
}

// Server is what is known of one server. It fills a cache line.
type Server struct {
	Standing
	Link
	heard, answered atomic.Int64 // Instants, or zero
	wait            atomic.Int64
	counts          atomic.Uint32 // its workers, and above them its requests, in 16 bits each
	pace            atomic.Uint32 // a float32; zero if it never said
}

func (s *Servers) all() []*Server {
	if all := s.byID.Load(); all != nil {
		return *all
	}
	return nil
}

// Of returns a server's record.
func (s *Servers) Of(id placement.ServerID) *Server {
	if all := s.all(); int(id) < len(all) {
		return all[id]
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	grown := s.all()
	for len(grown) <= int(id) {
		grown = append(grown, new(Server))
	}
	s.byID.Store(&grown)
	return grown[id]
}

// Resting counts the servers that plans now avoid.
func (s *Servers) Resting(now Instant) (n int) {
	for _, server := range s.all() {
		if server.Resting(now) {
			n++
		}
	}
	return n
}

// Heard records a sign of life, and the load that came with it, if any.
func (s *Server) Heard(now Instant, load *Load) {
	s.heard.Store(int64(now))
	if load == nil {
		return
	}
	s.wait.Store(int64(bounded(load.Wait)))
	s.counts.Store(boundedCount(load.Workers) | boundedCount(load.Requests)<<16)
	s.pace.Store(math.Float32bits(boundedPace(load.Pace)))
}

func boundedCount(n int) uint32 { return uint32(min(max(n, 0), math.MaxUint16)) }

// LastHeard returns when the server last showed life, or zero.
func (s *Server) LastHeard() Instant { return Instant(s.heard.Load()) }

// Answered records that the server gave a result.
func (s *Server) Answered(now Instant) { s.answered.Store(int64(now)) }

// LastAnswered returns when the server last gave a result, or zero. A server whose engine
// is stuck is still heard from.
func (s *Server) LastAnswered() Instant { return Instant(s.answered.Load()) }

// Reports is true for a server that says how busy it is, and so also beats while it owes a reply.
func (s *Server) Reports() bool { return s.pace.Load() != 0 }

// Outlook is how a server would treat a request that was sent now.
type Outlook struct {
	// Wait is in nanoseconds, and includes the lag of the link. The others are as in Load.
	Wait, Pace float32
	Workers    int
}

// Outlook ages the server's last report. A flow that is not itself a flood passes the queue of one that is.
func (s *Server) Outlook(now Instant, floods bool) Outlook {
	age, counts := max(now-s.LastHeard(), 0), s.counts.Load()
	o := Outlook{Pace: 1, Workers: max(int(counts&math.MaxUint16), 1)}
	if !s.Reports() || age > forgotten {
		return o
	}
	fading := float32(age) / float32(forgotten)
	trust := 1 - fading*fading
	o.Pace += trust * (math.Float32frombits(s.pace.Load()) - 1)
	// The queue that was reported may have drained, but whatever made it has probably made another.
	wait := time.Duration(s.wait.Load())
	if wait > FloodWait && !floods {
		// It waits for one round of the workers, however many rounds are queued.
		wait /= time.Duration(max(int(counts>>16)/o.Workers-1, 1))
	}
	o.Wait = trust*float32(wait) + float32(s.Lag(now))
	return o
}
