package bench

import (
	"errors"
	"math"
	"slices"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/check/recording"
)

// ZoneCost is what the loss of a zone did to writers, and to the routers of the other zones.
type ZoneCost struct {
	// ChangeMaxMS is the longest that a change took from its first attempt. It leaves out the
	// Stranded ones, which move a replica into the lost zone and so need it to return.
	ChangeMaxMS float64 `json:"change_max_ms"`
	Stranded    int     `json:"stranded_changes"`
	// CalmP99MS is of the queries before the loss, and WorstP99MS of those due in its WorstSecond, counted from 0.
	CalmP99MS   float64 `json:"calm_p99_ms"`
	WorstP99MS  float64 `json:"worst_p99_ms"`
	WorstSecond int     `json:"worst_second"`
	// P99MS has every second of the loss.
	P99MS []float64 `json:"p99_ms"`
	// Incomplete counts the queries of those seconds that were partial, refused or unanswered.
	Incomplete int `json:"incomplete"`
	// LossP99MS is of all those seconds together.
	LossP99MS float64 `json:"loss_p99_ms"`
	// AfterWorstP99MS and AfterIncomplete are as WorstP99MS and Incomplete, from the zone's return on.
	AfterWorstP99MS float64 `json:"after_worst_p99_ms"`
	AfterIncomplete int     `json:"after_incomplete"`
}

// zoneLoss is all of a run's faults taken together.
type zoneLoss struct {
	nodes        []string
	began, ended recording.Micros
}

// zoneCost reads the history of a run whose only faults are one zone's.
func zoneCost(history recording.Dir, warmup time.Duration) (*ZoneCost, error) {
	loss := zoneLoss{began: math.MaxInt64}
	for f, err := range recording.Read[recording.Fault](history, recording.Faults) {
		if err != nil {
			return nil, err
		}
		loss = zoneLoss{append(loss.nodes, f.Nodes...), min(loss.began, f.Began), max(loss.ended, f.Undoing)}
	}
	cost := new(ZoneCost)
	if err := errors.Join(cost.readChanges(history, loss), cost.readQueries(history, loss, warmup)); err != nil {
		return nil, err
	}
	return cost, nil
}

func (l zoneLoss) strands(op client.Op) bool {
	return op.Op == client.OpMove && slices.Contains(l.nodes, op.To)
}

func (c *ZoneCost) readChanges(history recording.Dir, loss zoneLoss) error {
	for w, err := range recording.Read[recording.Write](history, recording.Writes) {
		switch {
		case err != nil:
			return err
		case w.Done > loss.ended && slices.ContainsFunc(w.Ops, loss.strands):
			if w.Sent < loss.ended {
				c.Stranded++
			}
		default:
			c.ChangeMaxMS = max(c.ChangeMaxMS, float64(w.Done-w.Sent)/1000)
		}
	}
	return nil
}

func (c *ZoneCost) readQueries(history recording.Dir, loss zoneLoss, warmup time.Duration) error {
	latencies := func() *hdrhistogram.Histogram { return hdrhistogram.New(1, time.Hour.Microseconds(), 3) }
	p99 := func(h *hdrhistogram.Histogram) float64 { return float64(h.ValueAtPercentile(99)) / 1000 }
	// A last part of a second has too few queries for a p99 of its own.
	last := max(0, int((loss.ended-loss.began).Duration()/time.Second)-1)
	calm, whole := latencies(), latencies()
	var seconds, after []*hdrhistogram.Histogram
	for x, err := range recording.Read[recording.Exchange](history, recording.Answers) {
		into := calm
		switch {
		case err != nil:
			return err
		case x.Probe || x.Route || x.Due.Duration() < warmup || slices.Contains(loss.nodes, x.Router):
			continue
		case x.Due > loss.ended:
			second := int((x.Due - loss.ended).Duration() / time.Second)
			for len(after) <= second {
				after = append(after, latencies())
			}
			into = after[second]
			if x.Answer.Status != client.Complete {
				c.AfterIncomplete++
			}
		case x.Done >= loss.began:
			second := min(last, int(max(0, x.Due-loss.began).Duration()/time.Second))
			for len(seconds) <= second {
				seconds = append(seconds, latencies())
			}
			into = seconds[second]
			if x.Answer.Status != client.Complete {
				c.Incomplete++
			}
		}
		if err := into.RecordValue(int64(x.Done - x.Due)); err != nil {
			return err
		}
	}
	if calm.TotalCount() == 0 || len(seconds) == 0 {
		return errors.New("the other zones had no queries before the loss, or none during it")
	}
	for _, h := range seconds {
		c.P99MS = append(c.P99MS, p99(h))
		whole.Merge(h)
	}
	for _, h := range after[:max(0, len(after)-1)] {
		c.AfterWorstP99MS = max(c.AfterWorstP99MS, p99(h))
	}
	c.LossP99MS = p99(whole)
	c.CalmP99MS, c.WorstP99MS = p99(calm), slices.Max(c.P99MS)
	c.WorstSecond = slices.Index(c.P99MS, c.WorstP99MS)
	return nil
}
