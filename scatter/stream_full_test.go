package scatter_test

import (
	"slices"
	"testing"

	"github.com/tidemark/tidemark/scatter"
)

// begunStream has passed on one of its two segments, and has released the other.
func begunStream(t *testing.T) *fleet {
	f := newFleet(t, source(replicated(2, 0, 1)...), noHedges)
	f.ask(streamOfAll())
	f.Release(f.now, 1)
	f.deliver(f.one())
	if _, ok := f.Take(); !ok || !f.Release(f.now, 1) {
		t.Fatal("the stream has not begun")
	}
	return f
}

// awaitRequest lets time pass until there is a request to send.
func (f *fleet) awaitRequest() scatter.Request {
	for {
		if request, ok := f.Next(f.now); ok {
			request.IDs = slices.Clone(request.IDs)
			return request
		}
		if f.sleep(); f.Done() {
			f.t.Fatalf("nothing more was asked: %+v", f.Outcome())
		}
	}
}

func TestAStreamThatHasBegunGoesOnOnceEitherFullReplicaHasRoom(t *testing.T) {
	for roomy := range 2 {
		f := begunStream(t)
		for tries := 0; ; tries++ {
			request := f.awaitRequest()
			if tries < 6 || int(request.Server) != roomy {
				f.Full(f.now, request.Ticket)
				continue
			}
			f.deliver(request)
			if result, _ := f.Take(); !slices.Equal(result[1:], request.IDs) {
				t.Fatalf("took %v", result)
			}
			break
		}
		if f.End(); !f.Done() || f.Outcome().Status != scatter.Complete {
			t.Fatalf("%+v", f.Outcome())
		}
	}
}

func TestAStreamWhoseServersStayFullIsRefusedWithinItsTimeoutAndAfterFewTries(t *testing.T) {
	f := begunStream(t)
	released := f.now
	for !f.Done() {
		f.Full(f.now, f.awaitRequest().Ticket)
	}
	o, took := f.Outcome(), f.now.Sub(released)
	if o.Reason != scatter.Overloaded || took < scatter.DefaultTimeout/2 || took >= scatter.DefaultTimeout || o.Effort.Requests > 40 {
		t.Fatalf("after %v: %+v", took, o)
	}
}

func TestAStreamThatHasNotBegunIsRefusedAtOnceByFullServers(t *testing.T) {
	f := newFleet(t, source(replicated(2, 0)...), noHedges)
	f.ask(streamOfAll())
	f.Release(f.now, 1)
	if f.Full(f.now, f.one().Ticket); f.Refusal() != scatter.Overloaded {
		t.Fatalf("%+v", f.Outcome())
	}
}
