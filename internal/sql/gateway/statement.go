package gateway

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tidemark/tidemark/feed"
	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/split"
	"github.com/tidemark/tidemark/internal/sql/syntax"
)

// Statement is one SELECT.
type Statement struct {
	SQL        string
	Parameters []syntax.Node
	// Zone is the time zone. The default is UTC.
	Zone       string
	MinVersion uint64
}

// mostAnswerBytes bounds an answer's values, each counted with the memory that points to it.
const mostAnswerBytes, valueOverhead = 256 << 20, 24

// mostTries bounds how often a statement begins again.
const mostTries = 3

// Ask answers a statement within ctx and Config.Timeout.
func (g *Gateway) Ask(ctx context.Context, s Statement) Answer {
	select {
	case g.places <- struct{}{}:
		defer func() { <-g.places }()
	default:
		return Answer{View: g.router.Feed().View(), Refusal: &Refusal{Reason: Overloaded, Message: "the gateway has as many statements under way as --max-statements allows"}}
	}
	ctx, cancel := context.WithTimeout(ctx, g.cfg.Timeout)
	defer cancel()
	joinOnServers := true
	for try := 1; ; try++ {
		view, err := g.pin(ctx, s.MinVersion)
		a := attempt{Gateway: g, Statement: s, answer: Answer{View: view}, snapshot: view.Snapshot, joinOnServers: joinOnServers}
		if err == nil {
			err = a.run(ctx)
		}
		refusal := refusalOf(err)
		switch latest, _ := g.router.Feed().View().Version(); {
		case refusal == nil:
			return a.answer
		case try == mostTries || refusal.Reason != Incomplete && refusal.Reason != VersionGone:
		case a.excluded.Load() && (try > 1 || latest == a.snapshot.Version()):
			// The missing segments may be on servers that lack a joined table.
			joinOnServers = false
			continue
		case latest > a.snapshot.Version():
			continue
		}
		g.checkDatabase(ctx, err)
		return Answer{View: view, Refusal: refusal}
	}
}

// pin waits, as a router's query does, for a view that may be answered from.
func (g *Gateway) pin(ctx context.Context, minVersion uint64) (*feed.View, error) {
	for {
		view := g.router.Feed().View()
		var refusal *Refusal
		switch {
		case view.Snapshot == nil:
			refusal = &Refusal{Reason: NotReady, Message: view.Err().Error()}
			if view.Held() == 0 {
				return view, refusal
			}
		case view.Snapshot.Version() < minVersion:
			refusal = &Refusal{Reason: Behind, Message: "min_version did not arrive within the timeout"}
		default:
			return view, nil
		}
		select {
		case <-view.Replaced():
		case <-ctx.Done():
			return view, refusal
		}
	}
}

// checkDatabase stops the gateway if an error has left DuckDB refusing everything.
func (g *Gateway) checkDatabase(ctx context.Context, err error) {
	if fault, ok := errors.AsType[*duck.Error](err); !ok || !fault.Fatal() || g.db.Check(context.WithoutCancel(ctx)) == nil {
		return
	}
	select {
	case g.broken <- err:
	default:
	}
}

func (a *attempt) run(ctx context.Context) error {
	conn, err := a.db.Connect()
	if err != nil {
		return err
	}
	defer conn.Close()
	if err := conn.SetZone(ctx, a.Zone); err != nil {
		return err
	}
	plan, err := split.New(ctx, conn, a.functions, split.Statement{SQL: a.SQL, Parameters: a.Parameters, Now: time.Now(), Find: a.find})
	if err != nil {
		return err
	}
	if err := a.gather(ctx, conn, plan.Parts); err != nil {
		return err
	}
	a.answer.Columns = plan.Columns
	size := 0
	return plan.Rows(ctx, conn, func(row []*string) error {
		for _, value := range row {
			if size += valueOverhead; value != nil {
				size += len(*value)
			}
		}
		if size > mostAnswerBytes {
			return &Refusal{Reason: TooLarge, Message: fmt.Sprintf("the answer is over the limit of %d MiB", mostAnswerBytes>>20)}
		}
		a.answer.Rows = append(a.answer.Rows, row)
		return nil
	})
}
