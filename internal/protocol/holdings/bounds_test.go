package holdings

import (
	"net"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/bounds"
)

func TestTheLargestBoundsOfManyReplicasFitInFrames(t *testing.T) {
	long := strings.Repeat("x", 240)
	set, _ := bounds.NewSet("a,b,c,d,e,f,g,"+long, slices.Repeat([]bounds.Range{bounds.Texts(long, long)}, bounds.MaxColumns))
	sent := Message{Kind: Confirm}
	for id := range uint64(frameIDs) {
		sent.AddConfirmed(id, "")
		sent.AddBounds(set)
	}
	near, far := net.Pipe()
	server, member := NewConn(near), NewConn(far)
	defer server.Close()
	server.Send(sent)
	for got := 0; got < frameIDs; {
		m, err := member.Receive()
		if err != nil || len(m.Bounds) != len(m.IDs) {
			t.Fatalf("%d of %d replicas have bounds: %v", len(m.Bounds), len(m.IDs), err)
		}
		got += len(m.IDs)
	}
}

func TestColumnsAndBoundsSurviveEncoding(t *testing.T) {
	set, _ := bounds.NewSet("x", []bounds.Range{bounds.Numbers(1, 2)})
	for _, m := range []Message{
		{Kind: Load, Segments: []Segment{{ID: 1}, {ID: 2, Measure: "x"}}},
		{Kind: Load, Urgency: 3, Segments: []Segment{{ID: 1, Measure: "x,y"}, {ID: 2, Growing: true}}},
		{Kind: Confirm, IDs: []uint64{1, 2}, Bounds: map[uint64]bounds.Set{2: set}},
	} {
		got, err := decode(m.append(nil))
		if err != nil || !reflect.DeepEqual(got.Segments, m.Segments) || !reflect.DeepEqual(got.Bounds, m.Bounds) || got.Urgency != m.Urgency {
			t.Errorf("%+v came back as %+v, %v", m, got, err)
		}
	}
	damaged := Message{Kind: Confirm, IDs: []uint64{1}, Bounds: map[uint64]bounds.Set{1: set + "?"}}
	if got, err := decode(damaged.append(nil)); err != nil || len(got.Bounds) > 0 {
		t.Errorf("damaged bounds came back as %v, %v", got.Bounds, err)
	}
}
