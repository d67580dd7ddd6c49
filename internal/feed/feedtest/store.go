package feedtest

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tidemark/tidemark/internal/netx/moved"
	"github.com/tidemark/tidemark/internal/protocol/logentry"
	"github.com/tidemark/tidemark/internal/store/feedserver"
	"github.com/tidemark/tidemark/internal/store/log/history"
	"github.com/tidemark/tidemark/placement"
)

// Store is real feed servers on loopback, with a mutex in place of consensus.
type Store struct {
	Identity string
	Members  []*Member
	// NoQuorum makes members prove nothing. They still serve their logs.
	NoQuorum atomic.Bool
	// NoAncestry makes their reads of the stints fail.
	NoAncestry atomic.Bool
	// Listed are the URLs that members give for the store, and Awaited says that a node waits for them to change.
	Listed  atomic.Pointer[[]string]
	Awaited atomic.Bool

	stop    context.CancelFunc
	running sync.WaitGroup

	mu     sync.Mutex
	log    Log
	epoch  uint64
	stints []logentry.Position
	pages  []logentry.Page
	stint  logentry.Stint // Zero if the next commit begins one.
}

// Member is one feed server of a Store.
type Member struct {
	URL     string
	Feed    *feedserver.Server
	History *history.History
	Metrics *prometheus.Registry
}

// Start runs a store until Close.
func Start(identity string, members int) *Store {
	ctx, stop := context.WithCancel(context.Background())
	s := &Store{Identity: identity, log: NewLog(identity), stop: stop}
	s.Listed.Store(new([]string))
	urls := moved.Handler(ctx, identity, func() []string { return *s.Listed.Load() })
	for i := range members {
		m := &Member{History: history.New(s.log.Position, s.log.Snapshot), Metrics: prometheus.NewRegistry()}
		m.Feed = feedserver.New(feedserver.Config{
			Identity: identity, Member: fmt.Sprint("store-", i), Source: m.History, Registerer: m.Metrics,
			Ancestry:   s.readAncestry,
			QuorumHead: s.quorumHead,
		})
		mux := http.NewServeMux()
		mux.Handle("/", m.Feed.Handler())
		mux.HandleFunc(moved.Path, func(w http.ResponseWriter, r *http.Request) {
			s.Awaited.CompareAndSwap(false, r.URL.RawQuery != "")
			urls.ServeHTTP(w, r)
		})
		server := httptest.NewServer(mux)
		m.URL = server.URL
		s.Members = append(s.Members, m)
		s.running.Go(func() {
			_ = m.Feed.Run(ctx)
			server.CloseClientConnections()
			server.Close()
		})
	}
	return s
}

// Close stops every member.
func (s *Store) Close() {
	s.stop()
	s.running.Wait()
}

// URLs lists the members.
func (s *Store) URLs() (urls []string) {
	for _, m := range s.Members {
		urls = append(urls, m.URL)
	}
	return urls
}

// Head returns the log as it stands.
func (s *Store) Head() Log {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.log
}

// Commit appends the delta that build makes, and returns its version.
func (s *Store) Commit(build func(*Log) *placement.Delta) placement.Version {
	s.mu.Lock()
	defer s.mu.Unlock()
	entry := s.log.Append(build(&s.log))
	s.record(entry)
	for _, m := range s.Members {
		if err := m.History.Publish([]logentry.Entry{entry}, s.log.Snapshot); err != nil {
			panic(err)
		}
	}
	return entry.Version
}

// record keeps what a real log does of an entry, for good.
func (s *Store) record(entry logentry.Entry) {
	stint, pageChanged := s.stint.Extend([]logentry.Entry{entry})
	s.stint = stint
	if stint.First == entry.Position() {
		s.stints = append(s.stints, stint.First)
	}
	if pageChanged {
		s.pages = slices.DeleteFunc(s.pages, func(p logentry.Page) bool { return p.First == stint.Page.First })
		s.pages = append(s.pages, stint.Page)
	}
}

// Put commits the named segments as one version.
func (s *Store) Put(table string, names ...string) placement.Version {
	return s.Commit(func(l *Log) *placement.Delta { return l.Put(table, names...) })
}

// Trim makes every member forget all the entries that nobody holds.
func (s *Store) Trim() {
	for _, m := range s.Members {
		m.History.Trim(0, 0)
	}
}

// Reset puts the whole store at another log, as a rollback does.
func (s *Store) Reset(l Log) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.log = l
	s.stints = slices.DeleteFunc(s.stints, func(p logentry.Position) bool { return p.Version > l.Position.Version })
	s.pages = slices.DeleteFunc(s.pages, func(p logentry.Page) bool { return p.First > l.Position.Version })
	s.stint = logentry.Stint{}
	for _, m := range s.Members {
		if err := m.History.Reset(l.Position, nil, l.Snapshot); err != nil {
			panic(err)
		}
	}
}

// ForgetStints makes the log so far that of a release which recorded none.
func (s *Store) ForgetStints() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.stints, s.pages, s.stint = nil, nil, logentry.Stint{}
}

// Restore is Reset to the start of a new epoch.
func (s *Store) Restore(l Log) {
	s.Reset(l)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.epoch = l.Position.Version
}

func (s *Store) quorumHead(context.Context) (logentry.Position, error) {
	if s.NoQuorum.Load() {
		return logentry.Position{}, errors.New("no quorum")
	}
	return s.Head().Position, nil
}

func (s *Store) readAncestry(context.Context, logentry.Ancestry) (logentry.Ancestry, error) {
	if s.NoAncestry.Load() {
		return logentry.Ancestry{}, errors.New("no ancestry")
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return logentry.Ancestry{Epoch: s.epoch, Through: s.log.Position.Version, Stints: slices.Clone(s.stints), Pages: slices.Clone(s.pages)}, nil
}

// Mark returns the mark of a version.
func (s *Store) Mark(version uint64) logentry.Mark {
	s.mu.Lock()
	defer s.mu.Unlock()
	return (&logentry.Ancestry{Stints: s.stints}).Mark(version)
}

// Total adds up a counter over the members.
func (s *Store) Total(metric string) (total float64) {
	for _, m := range s.Members {
		families, err := m.Metrics.Gather()
		if err != nil {
			panic(err)
		}
		for _, family := range families {
			for _, sample := range family.GetMetric() {
				if family.GetName() == metric {
					total += sample.GetCounter().GetValue()
				}
			}
		}
	}
	return total
}
