package run

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strconv"
	"sync"
	"time"

	"github.com/tidemark/tidemark/internal/backoff"
	"github.com/tidemark/tidemark/internal/lab/check/recording"
	"github.com/tidemark/tidemark/internal/netx"
	"github.com/tidemark/tidemark/internal/netx/httpx"
)

// Sharding spreads a run's queries over several machines. Shard 0 also sends
// the changes, follows the log, and checks everyone's answers. The others meet
// it to start together, to bound their clocks against its own, and to hand
// over their histories. Only monotonic clocks are read, so dates may jump.
type Sharding struct {
	Shard, Shards int
	// Meet is the host:port at which the others find shard 0. It listens on that port.
	Meet string
}

func (s Sharding) checkShards() error {
	switch {
	case s.Shard < 0 || s.Shard >= max(1, s.Shards):
		return fmt.Errorf("there is no shard %d of %d: they count from 0", s.Shard, s.Shards)
	case s.Shards > 1 && s.Meet == "":
		return errors.New("shards need an address to meet at")
	}
	return nil
}

const (
	clockPath   = "/lab/v1/clock"
	openPath    = "/lab/v1/open" // The clock, for as long as shards may join.
	joinPath    = "/lab/v1/join/"
	historyPath = "/lab/v1/history/"
	// headerField carries a shard's header along with its answers.
	headerField = "Tidemark-History"
	// headStart lets every shard learn of time zero before it comes.
	headStart = time.Second
	// maxHistory bounds one shard's compressed answers.
	maxHistory = 16 << 30
	// gathering is how long shards wait for each other to be ready.
	gathering = 10 * time.Minute
)

// meeting is shard 0's end.
type meeting struct {
	*runner
	epoch   time.Time // The clock that the others read counts from here.
	started chan struct{}
	zero    time.Time
	close   func()

	mu                sync.Mutex
	joined, delivered map[int]bool
}

func (r *runner) convene() (*meeting, error) {
	m := &meeting{runner: r, epoch: time.Now(), started: make(chan struct{}), close: func() {}, joined: map[int]bool{}, delivered: map[int]bool{}}
	if r.Shards <= 1 {
		return m, nil
	}
	l, err := r.Network.Listen(r.Meet)
	if err != nil {
		return nil, err
	}
	mux := http.NewServeMux()
	mux.HandleFunc("GET "+clockPath, m.tellTime)
	mux.HandleFunc("GET "+openPath, m.untilStart(m.tellTime))
	mux.HandleFunc("POST "+joinPath+"{shard}/{shards}", m.untilStart(m.forShard(m.join)))
	mux.HandleFunc("POST "+historyPath+"{shard}/{shards}", m.forShard(m.receive))
	ctx, cancel := context.WithCancel(context.Background())
	var serving sync.WaitGroup
	serving.Go(func() { _ = httpx.Serve(ctx, l, r.Network.Guard(netx.Write, mux), time.Second) })
	m.close = func() { cancel(); serving.Wait() }
	return m, nil
}

func (m *meeting) tellTime(w http.ResponseWriter, _ *http.Request) {
	httpx.JSON(w, http.StatusOK, recording.ToMicros(time.Since(m.epoch)))
}

// untilStart turns latecomers away. The other shards finish before shard 0, so
// in a series of runs they come back while it is still ending the last one.
func (m *meeting) untilStart(next http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, req *http.Request) {
		select {
		case <-m.started:
			httpx.Error(w, http.StatusConflict, errors.New("shard 0's run has already begun"))
		default:
			next(w, req)
		}
	}
}

func (m *meeting) forShard(do func(shard int, req *http.Request) (recording.Micros, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, req *http.Request) {
		shard, _ := strconv.Atoi(req.PathValue("shard"))
		if shard < 1 || shard >= m.Shards || req.PathValue("shards") != strconv.Itoa(m.Shards) {
			httpx.Error(w, http.StatusBadRequest, fmt.Errorf("shard 0 expects shards 1 to %d of %d", m.Shards-1, m.Shards))
			return
		}
		_ = http.NewResponseController(w).SetReadDeadline(time.Time{}) // A history may take minutes to send.
		req.Body = http.MaxBytesReader(w, req.Body, maxHistory)
		if at, err := do(shard, req); err != nil {
			httpx.Error(w, http.StatusInternalServerError, err)
		} else {
			httpx.JSON(w, http.StatusOK, at)
		}
	}
}

func (m *meeting) note(set map[int]bool, shard int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	set[shard] = true
}

// join replies with time zero, once there is one.
func (m *meeting) join(shard int, req *http.Request) (recording.Micros, error) {
	m.note(m.joined, shard)
	select {
	case <-m.started:
		return recording.ToMicros(m.zero.Sub(m.epoch)), nil
	case <-req.Context().Done():
		return 0, req.Context().Err()
	}
}

func (m *meeting) receive(shard int, req *http.Request) (recording.Micros, error) {
	var header recording.Header
	dir := m.dir.Sub(fmt.Sprint("shard-", shard))
	if err := errors.Join(json.Unmarshal([]byte(req.Header.Get(headerField)), &header), os.MkdirAll(string(dir), 0o755)); err != nil {
		return 0, err
	}
	file, err := os.Create(dir.Path(recording.Answers))
	if err != nil {
		return 0, err
	}
	_, err = io.Copy(file, req.Body)
	if err = errors.Join(err, file.Close(), dir.WriteHeader(header)); err == nil {
		m.note(m.delivered, shard)
	}
	return 0, err
}

func (m *meeting) await(ctx context.Context, set map[int]bool, what string, limit time.Duration) error {
	for deadline := time.Now().Add(limit); ; {
		var absent []int
		m.mu.Lock()
		for shard := 1; shard < m.Shards; shard++ {
			if !set[shard] {
				absent = append(absent, shard)
			}
		}
		m.mu.Unlock()
		if len(absent) == 0 {
			return nil
		}
		if time.Now().After(deadline) || !backoff.Sleep(ctx, 20*time.Millisecond) {
			return errors.Join(fmt.Errorf("shards %v did not %s", absent, what), ctx.Err())
		}
	}
}

// start waits for the other shards, and fixes time zero.
func (m *meeting) start(ctx context.Context) (time.Time, error) {
	err := m.await(ctx, m.joined, "join", gathering)
	if m.zero = time.Now().Add(20 * time.Millisecond); m.Shards > 1 {
		m.zero = m.zero.Add(headStart)
	}
	if err == nil {
		close(m.started)
	}
	return m.zero, err
}

func (m *meeting) collect(ctx context.Context) error {
	return m.await(ctx, m.delivered, "hand over their histories", clusterTimeout)
}
