package ingest

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/sql/kafka"
	"github.com/tidemark/tidemark/internal/sql/stream"
	"github.com/tidemark/tidemark/internal/synced"
)

const (
	renewEvery = 10 * time.Second
	// leaseLife outlasts a renewal that must wait for a change.
	leaseLife = renewEvery + storePatience + 5*time.Second
	// briefTrouble is how long a failure may last unmarked, as when two writers meet or a partition's leader moves.
	briefTrouble = 2 * time.Second
)

// marker knows what the table's mark should say.
type marker struct {
	trouble synced.Trouble
	// failingSince is zero while all is well.
	failingSince time.Time
	// logged is the last cause in the log.
	logged string
}

// sign puts the mark, with a new lease, in a table's settings.
func (m *marker) sign(settings map[string]string) {
	now := time.Now()
	lease := synced.Lease{Watcher: synced.Ingest, From: now.UnixMilli(), Until: now.Add(leaseLife).UnixMilli()}
	settings[synced.SettingMark] = synced.Mark{Trouble: m.trouble, Lease: lease}.Fitted().String()
}

// note takes the outcome of a look. A trouble that is on record, as from before a restart, keeps its time.
func (m *marker) note(why string, recorded synced.Trouble, now time.Time) {
	switch {
	case why == "":
		m.trouble, m.failingSince = synced.Trouble{}, time.Time{}
	case recorded.State != "":
		m.trouble = synced.Trouble{State: synced.Stuck, Since: recorded.Since, Why: why}
	case m.failingSince.IsZero():
		m.failingSince = now
	case now.Sub(m.failingSince) >= briefTrouble:
		m.trouble = synced.Trouble{State: synced.Stuck, Since: m.failingSince.UnixMilli(), Why: why}
	}
}

// mark records what holds the table up, or that nothing does.
func (in *Ingester) mark(ctx context.Context, failure error) {
	recorded, m := synced.MarkIn(in.table.settings), &in.marker
	if ctx.Err() != nil {
		return
	}
	m.note(in.explain(failure), recorded.Trouble, time.Now())
	due := time.Since(time.UnixMilli(recorded.Lease.From)).Abs() >= renewEvery
	if !due && m.trouble.State == recorded.State {
		return
	}
	if m.trouble.Why != m.logged && m.trouble.State != "" {
		in.Logger.Error("the table is stuck", "table", in.Table, "why", m.trouble.Why)
	}
	if m.logged = m.trouble.Why; !in.table.isOf(in.Topic) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, renewEvery)
	defer cancel()
	op := client.Op{Op: client.OpTable, Segment: client.Segment{Table: in.Table}, Settings: map[string]string{}}
	m.sign(op.Settings)
	// The guard keeps it from making again a table that has been dropped. If it keeps failing, the lease lapses.
	if _, err := in.Store.Apply(ctx, client.Change{Ops: []client.Op{op}, IfVersion: &in.table.version}); err != nil && ctx.Err() == nil {
		in.Logger.Debug("cannot mark the table", "table", in.Table, "error", err)
	}
}

// explain says what an operator can do.
func (in *Ingester) explain(failure error) string {
	bad, isBad := errors.AsType[*kafka.BadRecord](failure)
	pass := fmt.Sprintf("`tidemark-sql table set %s %s=%s`", in.Table, settingBad, setAside)
	switch {
	case failure == nil:
		return ""
	case errors.Is(failure, kafka.ErrLost):
		failure = fmt.Errorf("%w; to go on without them, run `tidemark-sql table set %s %s=true`", failure, in.Table, settingSkipLost)
	case errors.Is(failure, kafka.ErrNoTopic) && !in.table.isClosed():
		failure = fmt.Errorf("%w; if it has been deleted, run `tidemark-sql table set %s %s=true` to seal what has been read", failure, in.Table, settingSkipLost)
	case isBad && errors.As(bad.Why, new(stream.Misfit)):
		failure = fmt.Errorf("%w; give --types a type that holds it, or run %s", failure, pass)
	case isBad:
		failure = fmt.Errorf("%w; to go on without such records, run %s", failure, pass)
	}
	return synced.Shorten(failure.Error())
}
