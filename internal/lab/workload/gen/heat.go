package gen

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tidemark/tidemark/client"
)

// HeatKind is a way in which the popular data changes during a run.
type HeatKind string

// The kinds. A period is [Heat.Period], and the share is [Heat.Share] of all queries.
const (
	// Steady keeps the reference mix.
	Steady HeatKind = "steady"
	// Drift passes each table's traffic on to the next table, over a period.
	Drift HeatKind = "drift"
	// Daily has the even and the odd tables be busy by turns, once each in a period.
	Daily HeatKind = "daily"
	// Step gives a cold partition the share, at once and for good, after one period.
	Step HeatKind = "step"
	// Surge has a cold partition's traffic rise to the share and fade, another in each period.
	Surge HeatKind = "surge"
	// Spikes gives a cold partition the share for 2.5 s, another in each period.
	Spikes HeatKind = "spikes"
	// Newest has the share ask for a table's last hours, and whatever arrives later.
	Newest HeatKind = "newest"
	// Tip is Step on only the last hours of the partition.
	Tip HeatKind = "tip"
	// Single is Step on one old segment of the partition.
	Single HeatKind = "single"
	// Backfill is Surge on some old days of a whole table.
	Backfill HeatKind = "backfill"
)

// HeatKinds lists every kind, the reference one first.
var HeatKinds = []HeatKind{Steady, Drift, Daily, Step, Surge, Spikes, Newest, Tip, Single, Backfill}

// Heat says how the popular data changes. The zero value is steady. It is a flag's value,
// such as "surge" or "surge,share=0.3,period=2m".
type Heat struct {
	Kind   HeatKind
	Share  float64
	Period time.Duration
}

// Usual returns the kind with its own parameters.
func (k HeatKind) Usual() Heat {
	h := Heat{Kind: k, Share: 0.2, Period: time.Minute}
	if k == Spikes {
		h.Period = 15 * time.Second
	}
	if k == Newest {
		h.Share = 0.7
	}
	return h
}

// Set reads a kind, followed by any parameters that differ from its own.
func (h *Heat) Set(text string) (err error) {
	parts := strings.Split(text, ",")
	*h = HeatKind(parts[0]).Usual()
	if !slices.Contains(HeatKinds, h.Kind) {
		return fmt.Errorf("%q is not one of %v", h.Kind, HeatKinds)
	}
	for _, part := range parts[1:] {
		switch key, value, _ := strings.Cut(part, "="); key {
		case "share":
			h.Share, err = strconv.ParseFloat(value, 64)
		case "period":
			h.Period, err = time.ParseDuration(value)
		default:
			return fmt.Errorf("%q is not share or period", key)
		}
		if err != nil || !(h.Share >= 0 && h.Share <= 1) || h.Period <= 0 {
			return fmt.Errorf("%q: the share is from 0 to 1, and the period a time such as 90s", part)
		}
	}
	return nil
}

func (h *Heat) String() string {
	if h.Kind == "" || h.Kind == Steady {
		return string(Steady)
	}
	return fmt.Sprintf("%s,share=%v,period=%v", h.Kind, h.Share, h.Period)
}

// Type names the flag's value.
func (*Heat) Type() string { return "kind" }

// query draws one query that is due at some time into the run.
func (h Heat) query(f *Fleet, r *rand.Rand, at time.Duration) client.Query {
	rank := f.popular.draw(r)
	if h.Kind == "" || h.Kind == Steady {
		return f.tables[rank].query(r)
	}
	turn, phase := int(at/h.Period), float64(at%h.Period)/float64(h.Period)
	// A cold table is one of the second to fourth tenths: large, but little read.
	cold := &f.tables[(len(f.tables)/10+int(mix(f.Spec.Seed, uint64(turn))%uint64(1+len(f.tables)*3/10)))%len(f.tables)]
	hump := math.Pow(math.Sin(math.Pi*phase), 2)
	switch chance := r.Float64(); {
	case h.Kind == Drift:
		rank += turn
		if chance < phase {
			rank++
		}
	case h.Kind == Daily:
		rank &^= 1
		if chance < hump {
			rank++
		}
	case h.Kind == Step && turn > 0 && chance < h.Share:
		return f.tables[len(f.tables)/5].queryOn(r, 0)
	case h.Kind == Tip && turn > 0 && chance < h.Share:
		t := &f.tables[len(f.tables)/5]
		return t.lastHours(r, t.queryOn(r, 0))
	case h.Kind == Single && turn > 0 && chance < h.Share:
		t := &f.tables[len(f.tables)/5]
		q, start := t.queryOn(r, 0), Now-int64(t.slots/2)*t.span+t.span/2
		q.Start, q.End = &start, new(start+1)
		return q
	case h.Kind == Surge && chance < h.Share*hump,
		h.Kind == Spikes && at%h.Period >= h.Period-2500*time.Millisecond && chance < h.Share:
		return cold.queryOn(r, turn)
	case h.Kind == Newest && chance < h.Share:
		return f.tables[rank].lastHours(r, f.tables[rank].query(r))
	case h.Kind == Backfill && chance < h.Share*hump:
		start := Now - int64(cold.slots/2)*cold.span + r.Int64N(48*cold.span)
		return client.Query{Table: cold.name, Start: &start, End: new(start + 8*cold.span)}
	}
	return f.tables[rank%len(f.tables)].query(r)
}

// lastHours has a query ask for the table's last one to four slots, and whatever arrives later.
func (t *table) lastHours(r *rand.Rand, q client.Query) client.Query {
	q.Start, q.End = new(Now-int64(float64(t.span)*(1+3*r.Float64()))), nil
	return q
}

// queryOn draws one of the table's usual queries, but of one tenant: its n'th least popular partition.
func (t *table) queryOn(r *rand.Rand, n int) client.Query {
	q := t.query(r)
	if t.shape != Flat {
		q.Partitions = []int32{int32(shuffled(t.partitions-1-n%t.partitions, t.partitions, t.seed))}
	}
	return q
}
