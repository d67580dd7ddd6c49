package datawire

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"
	"pgregory.net/rapid"

	"github.com/tidemark/tidemark/internal/query/choice"
)

func request(i uint64, ids []uint64) *Request {
	return &Request{
		Query: &Query{
			Table: []byte("events"), Start: -int64(i), End: 1 << 62, Flow: 1 << 31, Priority: choice.Low + choice.Priority(i%3),
			RequestID: []byte("id"), TraceParent: []byte("00-a"), Payload: []byte(`{"a":1}`),
		},
		Terms:   choice.Terms{Expect: time.Millisecond, Yield: time.Second, Patience: time.Microsecond},
		Version: i << 40, Timeout: time.Minute, IDs: ids,
	}
}

func reply(i uint64, ids []uint64) *Reply {
	load := choice.Load{Wait: time.Second, UsualWait: time.Millisecond, Pace: 2.5, Busy: 0.25, Workers: 4, Requests: 300}
	return &Reply{
		Kind: Result, Report: choice.Report{Load: load, Queued: time.Microsecond, Ran: time.Minute, Progress: int64(i) << 40},
		Sums: Sums{Segments: 1, Rows: 1 << 63, Checksum: ^i}, Missing: ids, Total: 70_000, Body: []byte("[]"),
	}
}

func TestFramesSurviveAnySplitOfTheStream(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		lists := rapid.SliceOfN(rapid.SliceOf(rapid.Uint64()), 1, 8).Draw(t, "lists")
		var stream []byte
		for i, ids := range lists {
			stream = request(uint64(i), ids).Append(stream, uint32(2*i))
			stream = reply(uint64(i), ids).Append(stream, uint32(2*i+1))
		}
		var frames Splitter
		next := uint32(0)
		check := func(kind Kind, tag uint32, body []byte) (err error) {
			if tag != next {
				t.Fatalf("got tag %d, want %d", tag, next)
			}
			next++
			var got, want any
			if i := uint64(tag / 2); kind == Ask {
				r := &Request{Query: new(Query)}
				got, want, err = r, request(i, lists[i]), r.Decode(body)
			} else {
				r := new(Reply)
				got, want, err = r, reply(i, lists[i]), r.Decode(kind, body)
			}
			if diff := cmp.Diff(want, got, cmpopts.EquateEmpty()); diff != "" {
				t.Fatalf("frame %d: %s", tag, diff)
			}
			return err
		}
		for len(stream) > 0 {
			piece := slices.Clone(stream[:rapid.IntRange(1, len(stream)).Draw(t, "piece")])
			if err := frames.Feed(piece, check); err != nil {
				t.Fatal(err)
			}
			stream = stream[len(piece):]
			clear(piece) // The caller reuses its buffer.
		}
		if int(next) != 2*len(lists) {
			t.Fatalf("got %d frames, want %d", next, 2*len(lists))
		}
	})
}

func TestAnOversizedFrameIsRefusedBeforeItIsBuffered(t *testing.T) {
	var frames Splitter
	err := frames.Feed([]byte("GET / HTTP/1.1\r\n"), func(Kind, uint32, []byte) error { return nil })
	if !errors.Is(err, ErrFrame) {
		t.Fatalf("got %v, want ErrFrame", err)
	}
}

func TestRowsThatDoNotFitNeverWrap(t *testing.T) {
	var total Sums
	for i := range 5 {
		total.Add(SumsOf("s", 1<<63-1))
		if total.Overflowed() != (i > 0) {
			t.Fatalf("after %d segments: %+v", i+1, total)
		}
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(request(7, []uint64{9, 3, 1 << 60}).Append(nil, 1)[headerSize:])
	f.Add(reply(2, []uint64{4}).Append(nil, 1)[headerSize:])
	f.Fuzz(func(t *testing.T, body []byte) {
		var reply Reply
		if reply.Decode(Result, body) == nil && (len(reply.Missing)+len(reply.Body) > len(body) || reply.Pace <= 0 || reply.Wait < 0) {
			t.Fatalf("%d bytes became %+v", len(body), reply)
		}
		first, again := Request{Query: new(Query)}, Request{Query: new(Query)}
		if first.Decode(body) != nil {
			return
		}
		err := again.Decode(first.Append(nil, 0)[headerSize:])
		if diff := cmp.Diff(first, again, cmpopts.EquateEmpty()); err != nil || diff != "" {
			t.Fatalf("%v: %s", err, diff)
		}
	})
}
