package sidecar

import (
	"log/slog"
	"maps"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/sidecar/enginetest"
)

func startSigned(t *testing.T, e *enginetest.Engine, server string) *signedStorage {
	return newSignedStorage(start(t, e, t.TempDir()).storage, server, slog.New(slog.DiscardHandler))
}

func (s *signedStorage) take(t *testing.T, replicas ...client.SegmentInfo) {
	t.Helper()
	must(t, s.Load(t.Context(), replicas))
	must(t, s.Record(replicas))
}

func expectCopies(t *testing.T, e *enginetest.Engine, want ...string) {
	t.Helper()
	if got := slices.Sorted(maps.Values(e.Held())); !slices.Equal(got, want) {
		t.Fatalf("the engine has %v, want %v", got, want)
	}
}

func TestNothingIsUnloadedFromAnEngineThatAnotherServerHasSigned(t *testing.T) {
	e := enginetest.Start(t)
	a, b := startSigned(t, e, "a"), startSigned(t, e, "b")
	a.take(t, segment(1, "x"))
	b.take(t, segment(1, "x"))
	// It takes no source, no running rival and no memory of one.
	e.FailLoads(true)
	for _, s := range []*signedStorage{a, b, startSigned(t, e, "b")} {
		if err := s.Unload([]uint64{1}); err == nil || e.Held()["1"] != "x" {
			t.Fatalf("got %v, and the engine has %v", err, e.Held())
		}
	}

	theirs := strconv.FormatUint(a.signatureOf(1), 10)
	if err := b.Unload([]uint64{1}); !strings.Contains(err.Error(), `{"ids":["`+theirs+`"]}`) {
		t.Errorf("the refusal does not say how to end it: %v", err)
	}
	e.Lose(theirs)
	must(t, b.Unload([]uint64{1}))
	expectCopies(t, e)
}

func TestASignatureIsOneCopyOfASealedSegmentAndLeavesWithIt(t *testing.T) {
	e := enginetest.Start(t)
	s := startSigned(t, e, "a")
	growing, small := segment(1, "growing"), segment(3, "small")
	growing.Growing, growing.Rows, small.Rows = true, 0, 1
	s.take(t, growing)
	expectCopies(t, e, "growing")
	s.take(t, segment(2, "large"), small)
	s.take(t, segment(4, "more"))
	expectCopies(t, e, "growing", "large", "more", "small", "small")

	must(t, s.Unload([]uint64{3, 4}))
	expectCopies(t, e, "growing", "large")
	s.sign(t.Context(), s.soundReplicas)
	expectCopies(t, e, "growing", "large", "large")

	// A sidecar that has lost its folder knows its own.
	again := startSigned(t, e, "a")
	again.take(t, segment(5, "new"))
	must(t, again.Unload([]uint64{5}))
	expectCopies(t, e, "growing", "large", "large")
}

func TestAnotherStoresSignatureHoldsNoUnload(t *testing.T) {
	e := enginetest.Start(t)
	foreign := start(t, e, t.TempDir()).storage
	foreign.identity = "another"
	newSignedStorage(foreign, "b", slog.New(slog.DiscardHandler)).take(t, segment(1, "theirs"))
	s := startSigned(t, e, "a")
	s.take(t, segment(2, "ours"))
	must(t, s.Unload([]uint64{2}))
	expectCopies(t, e, "theirs", "theirs")
}

func TestASourceThatCanBeReadOnlyOnceFailsNoLoad(t *testing.T) {
	e := enginetest.Start(t)
	s := startSigned(t, e, "a")
	e.BeforeReply(func(path string) {
		if path == "/load" {
			e.FailLoads(true)
		}
	})
	s.take(t, segment(1, "x"))
	expectCopies(t, e, "x")

	e.FailLoads(false)
	s.restUntil = time.Time{}
	s.sign(t.Context(), s.soundReplicas)
	expectCopies(t, e, "x", "x")
}
