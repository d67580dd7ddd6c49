package client_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/protocol/holdings"
	"github.com/tidemark/tidemark/internal/testkit"
)

// script plays the sequencing member to one holder.
type script struct {
	t      *testing.T
	holder *client.Holder
	link   *holdings.Conn
}

func startScript(t *testing.T, storage client.Storage) *script {
	return startScriptIn(t, storage, t.TempDir())
}

func startScriptIn(t *testing.T, storage client.Storage, dir string) *script {
	links := make(chan *holdings.Conn, 100)
	member := httptest.NewServer(linksOnly(func(w http.ResponseWriter, _ *http.Request) { links <- testkit.Must(holdings.Upgrade(w)) }))
	s := &script{t: t, holder: testkit.Must(client.NewHolder(client.HolderConfig{
		Name: "a", Address: "127.0.0.1:1", Identity: "test", Stores: []string{member.URL}, Storage: storage, Dir: dir,
	}))}
	var running sync.WaitGroup
	running.Go(func() { s.holder.Run(t.Context()) })
	s.link = <-links
	timeout := time.AfterFunc(20*time.Second, s.link.Close)
	t.Cleanup(func() { timeout.Stop(); running.Wait(); s.link.Close(); member.Close() })
	s.link.Send(holdings.Message{Kind: holdings.Offer, Term: 1, Grace: time.Millisecond})
	s.await(holdings.Accept)
	return s
}

// await returns the next message of any of the kinds.
func (s *script) await(kinds ...holdings.Kind) holdings.Message {
	s.t.Helper()
	for {
		m, err := s.link.Receive()
		if err != nil {
			s.t.Fatalf("waiting for a message of kind %v: %v", kinds, err)
		}
		if m.Kind == holdings.Beat {
			s.link.Send(holdings.Message{Kind: holdings.Echo})
		}
		if slices.Contains(kinds, m.Kind) {
			return m
		}
	}
}

func (s *script) order(seg holdings.Segment) {
	s.link.Send(holdings.Message{Kind: holdings.Load, Segments: []holdings.Segment{seg}})
}

func (s *script) load(seg holdings.Segment, want holdings.Kind) holdings.Message {
	s.t.Helper()
	s.order(seg)
	m := s.await(holdings.Confirm, holdings.Refuse, holdings.Failed)
	if m.Kind != want || !slices.Equal(m.IDs, []uint64{seg.ID}) {
		s.t.Fatalf("ordering %+v gave %+v, want kind %d", seg, m, want)
	}
	return m
}

// hooked is a storage with digests, whose unloads first call a function.
type hooked struct {
	memory
	beforeUnload func(ids []uint64)
}

func (h *hooked) Load(_ context.Context, segments []client.SegmentInfo) error {
	if segments[0].URI == "nowhere" {
		return http.ErrMissingFile
	}
	h.segments.Store(segments[0].ID, segments[0])
	return nil
}

func (h *hooked) Unload(ids []uint64) error {
	if h.beforeUnload != nil {
		h.beforeUnload(ids)
	}
	return h.memory.Unload(ids)
}

func (h *hooked) Digest(id uint64) string {
	r, _ := h.Lookup(id)
	return r.URI
}

func TestAnUnloadThatIsSlowAndCallsLostHoldsUpOnlyItsOwnIDs(t *testing.T) {
	storage, began := new(hooked), make(chan struct{})
	slow, finish := context.WithCancel(t.Context())
	defer finish()
	s := startScript(t, storage)
	storage.beforeUnload = func(ids []uint64) {
		close(began)
		s.holder.Lost(ids...)
		<-slow.Done()
	}
	first := holdings.Segment{ID: 1, Table: "t", Name: "first"}
	s.load(first, holdings.Confirm)
	s.link.SendIDs(holdings.Release, []uint64{1})
	s.await(holdings.Ask)
	s.link.SendIDs(holdings.Unload, []uint64{1})
	<-began

	s.order(first)
	s.load(holdings.Segment{ID: 2, Table: "t", Name: "second"}, holdings.Confirm)
	s.await(holdings.Beat)
	finish()
	m := s.await(holdings.Confirm)
	if _, held := storage.Lookup(1); !held || !slices.Equal(m.IDs, []uint64{1}) {
		t.Errorf("confirmed %v after the unload; held: %v", m.IDs, held)
	}
}

// recording is a storage whose records wait for a slow disk.
type recording struct {
	hooked
	waiting chan uint64
	synced  chan struct{}
}

func (r *recording) Record(loaded []client.SegmentInfo) error {
	r.waiting <- loaded[0].ID
	<-r.synced
	return nil
}

func TestALoadThatWaitsForItsRecordIsNotConfirmedAndHoldsUpNoOther(t *testing.T) {
	const loads = 100
	storage := &recording{waiting: make(chan uint64, loads), synced: make(chan struct{})}
	finish := sync.OnceFunc(func() { close(storage.synced) })
	defer finish()
	s := startScript(t, storage)
	for id := range uint64(loads) {
		s.order(holdings.Segment{ID: id + 1, Table: "t", Name: "s"})
	}
	for len(storage.waiting) < loads {
		if m := s.await(holdings.Beat, holdings.Confirm); m.Kind == holdings.Confirm {
			t.Fatalf("confirmed %v with no record", m.IDs)
		}
	}
	finish()
	for confirmed := 0; confirmed < loads; {
		confirmed += len(s.await(holdings.Confirm).IDs)
	}
}

func TestAnIDThatIsHeldForAnotherSegmentIsRefusedAndItsDataKept(t *testing.T) {
	for _, other := range []holdings.Segment{
		{ID: 1, Table: "t", Name: "other", Content: "c"}, {ID: 1, Table: "other", Name: "s", Content: "c"}, {ID: 1, Table: "t", Name: "s", Content: "other"},
	} {
		storage := new(hooked)
		s := startScript(t, storage)
		mine := holdings.Segment{ID: 1, Table: "t", Name: "s", Content: "c"}
		s.load(mine, holdings.Confirm)
		s.load(mine, holdings.Confirm)
		s.load(other, holdings.Refuse)
		s.link.SendIDs(holdings.Release, []uint64{1})
		s.load(holdings.Segment{ID: 2}, holdings.Confirm) // The release has been seen.
		if held, _ := storage.Lookup(1); held != client.SegmentInfo(mine) || s.holder.Stats().Orphans != 1 {
			t.Errorf("after %+v it holds %+v; %+v", other, held, s.holder.Stats())
		}
	}
}

func TestAReplicaThatLoadsOtherDataIsUnloadedAndOneWithAMendedURIIsLoaded(t *testing.T) {
	storage := new(hooked)
	s := startScript(t, storage)
	right := holdings.HashData("right")
	if m := s.load(holdings.Segment{ID: 1, URI: "nowhere", DataDigest: right}, holdings.Failed); m.Text == "" {
		t.Error("no reason was given")
	}
	s.order(holdings.Segment{ID: 1, URI: "wrong", DataDigest: right})
	s.await(holdings.Refuse)
	s.order(holdings.Segment{ID: 1, URI: "right", DataDigest: right})
	if m := s.await(holdings.Confirm); !slices.Equal(m.DataDigests, []uint64{right}) {
		t.Errorf("confirmed with digests %v", m.DataDigests)
	}
	s.load(holdings.Segment{ID: 2, URI: "wrong", DataDigest: right}, holdings.Refuse)
	if _, held := storage.Lookup(2); held {
		t.Error("the wrong data can be queried")
	}
}

func TestWhatARestoredStoreLoadsAndDropsDuringItsFirstComparisonIsNoOrphan(t *testing.T) {
	storage := new(hooked)
	storage.segments.Store(uint64(1), client.SegmentInfo{ID: 1, Name: "forgotten"})
	s := startScript(t, storage)
	s.load(holdings.Segment{ID: 2, Name: "dropped"}, holdings.Confirm)
	s.link.SendIDs(holdings.Release, []uint64{1, 2})
	s.link.Send(holdings.Message{Kind: holdings.Verified})
	if m := s.await(holdings.Orphans); len(m.Segments) != 1 || m.Segments[0].ID != 1 {
		t.Errorf("the orphans are %+v", m.Segments)
	}
}

// linksOnly is a member that serves nothing but servers' links.
func linksOnly(link http.HandlerFunc) http.Handler {
	mux := http.NewServeMux()
	mux.Handle(holdings.Path, link)
	return mux
}
