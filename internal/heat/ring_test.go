package heat

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
)

// usualReport is a busy server's: 20 tables and 10 clients, over a year of segments.
func usualReport(seed uint64) Report {
	random, r := rand.New(rand.NewPCG(seed, 0)), Report{Workers: 4, Each: 20 * time.Millisecond, Refusals: 3}
	for range 96 {
		r.Samples = append(r.Samples, Sample{
			Table: fmt.Sprint("table_", random.IntN(20)), Client: fmt.Sprint("client-", random.IntN(10)), Refused: random.IntN(8) == 0,
			Place: Place{random.Int32N(64), 1_700_000_000_000 + random.Int64N(365*86_400_000), random.Uint64N(20_000_000)},
		})
	}
	return r
}

func TestAReportIsDecodedAsItWasEncoded(t *testing.T) {
	want := usualReport(1)
	want.Samples[3].Place = Place{placement.NoPartition, placement.NoStart, math.MaxUint64}
	want.Samples[4].Place = Place{math.MaxInt32, math.MaxInt64 - 1, 0}
	if got := testkit.Must(DecodeReport(append(want.Encode(), "a later field"...))); !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

func TestAReportWithLongNamesKeepsItsWorkWithinTheBound(t *testing.T) {
	r := Report{Workers: 1, Each: time.Millisecond}
	for i := range MaxSamples {
		r.Samples = append(r.Samples, Sample{Table: fmt.Sprintf("%01024d", i), Client: strings.Repeat("é", 500)})
	}
	got := testkit.Must(DecodeReport(r.Encode()))
	if work := got.Each * time.Duration(len(got.Samples)); work != MaxSamples*time.Millisecond {
		t.Errorf("it stands for %v", work)
	}
}

func TestTheRingDropsNonsenseAndFloods(t *testing.T) {
	var ring Ring
	now, usual := time.Unix(1000, 0), usualReport(1).Encode()
	for name, report := range map[string][]byte{
		"empty": nil, "cut short": usual[:len(usual)-1], "too long": append(usual, make([]byte, MaxReportBytes)...),
		"no workers": Report{Each: 1}.Encode(), "negative work": Report{Workers: 1, Each: -1}.Encode(),
		"too many samples":  Report{Workers: 1, Each: 1, Samples: make([]Sample, MaxSamples+1)}.Encode(),
		"no such partition": Report{Workers: 1, Each: 1, Samples: []Sample{{Place: Place{Partition: -2}}}}.Encode(),
	} {
		if ring.Add(now, "a", report) {
			t.Errorf("it kept a report that is %s", name)
		}
	}
	for i := range 20_000 {
		ring.Add(now, "a", usual)
		ring.Add(now, fmt.Sprint(i), usual)
	}
	encoded := bytes.Join(ring.After(now.Add(time.Second), 0), nil)
	fromA := 0
	for _, r := range testkit.Must(DecodeSeconds(encoded))[0].Reports {
		if r.Server == "a" {
			fromA++
		}
	}
	if fromA != reportsInASecond || len(encoded) > maxSecondBytes+64 {
		t.Errorf("it kept %d bytes, with %d reports of one server", len(encoded), fromA)
	}
}

func TestTheRingServesEachClosedSecondOnceAndForgetsOldOnes(t *testing.T) {
	var ring Ring
	at := func(second int64) time.Time { return time.Unix(second, 5e8) }
	for second := range int64(20) {
		ring.Add(at(100+second), "a", usualReport(1).Encode())
	}
	for _, c := range []struct {
		now, after int64
		want       string
	}{
		{119, 116, "[117 118]"},
		{119, 118, "[]"},
		{119, 0, "[110 111 112 113 114 115 116 117 118]"},
		{119, 500, "[110 111 112 113 114 115 116 117 118]"},
		{127, 0, "[118 119]"},
		{128, 119, "[]"},
	} {
		numbers := []int64{}
		for _, s := range testkit.Must(DecodeSeconds(bytes.Join(ring.After(at(c.now), c.after), nil))) {
			numbers = append(numbers, s.Number)
		}
		if fmt.Sprint(numbers) != c.want {
			t.Errorf("at %d, after %d: got %v, want %s", c.now, c.after, numbers, c.want)
		}
	}
}

func FuzzDecodeReport(f *testing.F) {
	f.Add(usualReport(1).Encode())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if r, err := DecodeReport(encoded); err == nil && (r.Workers < 1 || r.Each < 1 || r.Refusals < 0 || len(r.Samples) > MaxSamples) {
			t.Errorf("it took %+v", r)
		}
	})
}

// One operation is a second of 600 busy servers.
func BenchmarkFleetSecond(b *testing.B) {
	servers, reports := make([]string, 600), make([][]byte, 600)
	for i := range reports {
		servers[i], reports[i] = fmt.Sprintf("server-%03d", i), usualReport(uint64(i)).Encode()
	}
	var ring Ring
	now := time.Unix(1000, 0)
	gather := func() []byte {
		for i, report := range reports {
			ring.Add(now, servers[i], report)
		}
		now = now.Add(time.Second)
		return ring.After(now, now.Unix()-2)[0]
	}
	b.Run("gather", func(b *testing.B) {
		for b.Loop() {
			b.ReportMetric(float64(len(gather())), "bytes/second")
		}
	})
	b.Run("decode", func(b *testing.B) {
		encoded := gather()
		for b.Loop() {
			testkit.Must(DecodeSeconds(encoded))
		}
	})
}

func TestTheOpenSecondShowsOnlyStrainedServersAndOnlyUntilItEnds(t *testing.T) {
	var ring Ring
	now, samples := time.Unix(1000, 0), make([]Sample, 100)
	ring.Add(now, "calm", Report{Workers: 4, Each: 20 * time.Millisecond, Samples: samples}.Encode())
	ring.Add(now, "busy", Report{Workers: 4, Each: 39 * time.Millisecond, Samples: samples}.Encode())
	ring.Add(now, "refusing", Report{Workers: 4, Each: 1, Refusals: 1}.Encode())
	latest := func(now time.Time) (text string) {
		for _, second := range testkit.Must(DecodeSeconds(bytes.Join(ring.Latest(now, 0), nil))) {
			text += fmt.Sprint(second.Number, ":")
			for _, r := range second.Reports {
				text += " " + r.Server
			}
		}
		return text
	}
	if open, closed := latest(now), latest(now.Add(time.Second)); open != "0: busy refusing" || closed != "1000: calm busy refusing" {
		t.Errorf("it gave %q, and then %q", open, closed)
	}
}
