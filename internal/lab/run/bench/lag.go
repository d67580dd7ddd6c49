package bench

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/backoff"
	"github.com/tidemark/tidemark/internal/lab/check/recording"
	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/workload/trace"
)

// toNotice is how long routers have to notice that a lag has begun or ended.
const toNotice = 2 * time.Second

// LagCost is what one server's slow link did to queries.
type LagCost struct {
	// These are the shares of queries that took as long as the lag: while it should have been avoided, and outside it.
	SlowDuring  float64 `json:"slow_during"`
	SlowOutside float64 `json:"slow_outside"`
	// These are the server's shares of the bytes sent to all servers.
	ShareBefore float64 `json:"share_before"`
	ShareDuring float64 `json:"share_during"`
	ShareAfter  float64 `json:"share_after"`
}

// lagWatch measures a round that has one lag.
type lagWatch struct {
	cluster.Injector
	bench  *Bench
	server *cluster.Node // nil until the lag begins

	began, ended, noticed asked
}

// asked counts the bytes sent so far to one server, and to all.
type asked struct{ one, all int64 }

func (a asked) shareSince(earlier asked) float64 {
	return share(a.one-earlier.one, a.all-earlier.all)
}

func share(part, whole int64) float64 { return float64(part) / float64(max(whole, 1)) }

func (w *lagWatch) asked() asked {
	a := asked{one: w.server.BytesAsked()}
	for _, server := range w.bench.Nodes(cluster.Server) {
		a.all += server.BytesAsked()
	}
	return a
}

func (w *lagWatch) Inject(ctx context.Context, kind, target string, d time.Duration) (cluster.Injected, error) {
	if kind != cluster.Lag {
		return w.Injector.Inject(ctx, kind, target, d)
	}
	w.server = w.bench.Node(target)
	w.began = w.asked()
	did, err := w.Injector.Inject(ctx, kind, target, d)
	w.ended = w.asked()
	backoff.Sleep(ctx, toNotice)
	w.noticed = w.asked()
	return did, err
}

// cost reads the history of a run that has ended. It returns nil if there was no lag.
func (w *lagWatch) cost(history recording.Dir) (*LagCost, error) {
	faults, err := recording.ReadAll[recording.Fault](history, recording.Faults)
	i := slices.IndexFunc(faults, func(f recording.Fault) bool { return f.Kind == trace.Lag })
	if err != nil || i < 0 {
		return nil, err
	}
	var during, outside struct{ slow, all int64 }
	for x, err := range recording.Read[recording.Exchange](history, recording.Answers) {
		count := &during
		switch lag := &faults[i]; {
		case err != nil:
			return nil, err
		case x.Probe || x.Route:
			continue
		case x.Done < lag.Began || x.Sent > lag.Ended:
			count = &outside
		case x.Sent < lag.Began+recording.ToMicros(toNotice):
			continue
		}
		count.all++
		if (x.Done - x.Sent).Duration() >= cluster.LagBy {
			count.slow++
		}
	}
	if during.all == 0 {
		return nil, errors.New("no query was sent during the lag")
	}
	return &LagCost{
		SlowDuring: share(during.slow, during.all), SlowOutside: share(outside.slow, outside.all),
		ShareBefore: w.began.shareSince(asked{}), ShareDuring: w.ended.shareSince(w.began), ShareAfter: w.asked().shareSince(w.noticed),
	}, nil
}
