package holdings

import (
	"math"
	"net"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/google/go-cmp/cmp"
)

var sample = Message{
	Kind: Offer, Term: 1 << 52, Epoch: 3, Grace: time.Minute, Digest: Digest{2, math.MaxUint64}, Orphans: 4, Text: "é",
	IDs:      []uint64{9, 0, math.MaxUint64},
	Segments: []Segment{{ID: 1, Table: "t", Name: "s", Start: math.MinInt64, End: math.MaxInt64, Partition: -1, Rows: 5}},
}

func TestLargeMessageArrivesWholeAndInOrderWithoutBlockingTheSender(t *testing.T) {
	near, far := net.Pipe()
	sender, receiver := NewConn(near), NewConn(far)
	defer sender.Close()
	large := Message{Kind: Load}
	for i := range uint64(3 * frameIDs) {
		large.IDs = append(large.IDs, i)
	}
	for i := range uint64(frameSegments + 1) {
		large.Segments = append(large.Segments, Segment{ID: i, Table: strings.Repeat("t", 1024), Name: strings.Repeat("s", 1024)})
	}
	sender.Send(large)
	sender.Send(sample)
	joined := Message{Kind: Load}
	for {
		m, err := receiver.Receive()
		if err != nil {
			t.Fatal(err)
		}
		if m.Kind != Load {
			if diff := cmp.Diff([]Message{large, sample}, []Message{joined, m}); diff != "" {
				t.Fatalf("%.1000s", diff)
			}
			return
		}
		joined.IDs, joined.Segments = append(joined.IDs, m.IDs...), append(joined.Segments, m.Segments...)
	}
}

func TestMessageCutShortIsAnError(t *testing.T) {
	whole := sample.append(nil)
	// The first release ends a message before the version, the digests and each
	// segment's origin, which here take a byte for each value.
	firstRelease := len(whole) - 2 - 3*len(sample.Segments)
	if m, err := decode(whole[:firstRelease]); err != nil || !cmp.Equal(m, sample) {
		t.Errorf("a message of the first release reads as %+v, %v", m, err)
	}
	for cut := range len(whole) {
		if _, err := decode(whole[:cut]); err == nil && cut != firstRelease {
			t.Errorf("%d of %d bytes decoded", cut, len(whole))
		}
	}
}

func TestDigestTellsApartSetsWithEqualSums(t *testing.T) {
	var a, b Digest
	a.Add(1)
	a.Add(4)
	b.Add(2)
	b.Add(3)
	if a == b {
		t.Error("{1, 4} and {2, 3} have one digest")
	}
}

func TestPeerThatCouldNotBeListedIsRefused(t *testing.T) {
	for want, spoil := range map[string]func(*Peer){
		`name ""`:                func(p *Peer) { p.Name = "" },
		`name "a\nb"`:            func(p *Peer) { p.Name = "a\nb" },
		`attribute value "\xff"`: func(p *Peer) { p.Attrs = map[string]string{"zone": "\xff"} },
		`address "0.0.0.0:80"`:   func(p *Peer) { p.Address = "0.0.0.0:80" },
		`address "host"`:         func(p *Peer) { p.Address = "host" },
	} {
		p := Peer{Identity: "i", Name: "n", Address: "host:1", Incarnation: "1"}
		if spoil(&p); p.Validate() == nil || !strings.Contains(p.Validate().Error(), want) {
			t.Errorf("got %v, want an error about %s", p.Validate(), want)
		}
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(sample.append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		m, err := decode(data)
		if err != nil {
			return
		}
		if again, err := decode(m.append(nil)); err != nil || !cmp.Equal(m, again) {
			t.Errorf("%+v came back as %+v, %v", m, again, err)
		}
	})
}

func TestMessagesThatAreSentSoonArriveTogetherInOrderAndInTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		sender, receiver := NewConn(near), NewConn(far)
		defer sender.Close()
		for range 2 { // The timer is used again.
			synctest.Wait() // A write that is still under way would take the next message along.
			began := time.Now()
			for term := range uint64(3) {
				sender.SendSoon(Message{Kind: Load, Term: term})
				time.Sleep(Soon / 4)
			}
			for term := range uint64(3) {
				if m, err := receiver.Receive(); err != nil || m.Term != term || receiver.HasNext() != (term < 2) {
					t.Fatalf("message %d is %+v, with more to come %v: %v", term, m, receiver.HasNext(), err)
				}
			}
			if took := time.Since(began); took != Soon {
				t.Errorf("they took %v", took)
			}
		}
	})
}

func TestAFrameThatHasArrivedInPartIsNotNext(t *testing.T) {
	near, far := net.Pipe()
	sender, receiver := NewConn(near), NewConn(far)
	defer sender.Close()
	sender.SendLater(sample)
	sender.Send(Message{Kind: Load, Text: strings.Repeat("x", 2*receiver.in.Size())})
	if _, err := receiver.Receive(); err != nil || receiver.HasNext() {
		t.Errorf("it would not wait for the rest, or: %v", err)
	}
}
