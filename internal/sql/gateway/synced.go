package gateway

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/feed/bootclock"
	"github.com/tidemark/tidemark/internal/synced"
	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
)

// noteSync has the answer say so if a table, or a half of it, may not be equal to its folder. It refuses one that must not be read.
func (a *attempt) noteSync(t *placement.Table) error {
	holders := []string{t.Name()}
	if history, live, hybrid := plan.HalvesOf(t.Settings()); hybrid {
		holders = []string{history, live}
	}
	for _, holder := range holders {
		report := synced.Report{Table: t.Name(), Trouble: synced.JudgeEarlier(a.snapshot.Table(holder).Settings(), a.latest().Table(holder).Settings(), time.Now(), a.leaseIn)}
		if report.State == "" {
			continue
		}
		// A file's name, such as tenant=acme/1.parquet, can hold a value of its rows.
		if filter, _ := a.filterOf(t.Name()); len(filter) > 0 {
			report.Why = "an operator's `status` says why"
		}
		if report.State == synced.Broken {
			return &Refusal{Reason: NeedsSync, Message: report.String()}
		}
		if !slices.Contains(a.answer.Sync, report) {
			a.answer.Sync = append(a.answer.Sync, report)
		}
	}
	return nil
}

// AllWarnings has those of streams, and then each of Sync and any Boundary in words.
func (a *Answer) AllWarnings() []string {
	warnings := slices.Clone(a.Warnings)
	for _, report := range a.Sync {
		warnings = append(warnings, report.String())
	}
	if a.Boundary != nil {
		warnings = append(warnings, boundaryWarning(*a.Boundary))
	}
	return warnings
}

// latest returns the statement's own snapshot, unless that is a named one and the gateway has a later.
func (a *attempt) latest() *placement.Snapshot {
	if !a.answer.Named {
		return a.snapshot
	}
	return cmp.Or(a.router.Feed().View().Snapshot, a.snapshot)
}

func (a *attempt) leaseIn(table string) synced.Lease {
	if latest := a.latest(); latest.Follows(table) {
		return synced.LeaseIn(latest.Table(table).Settings())
	}
	return a.unfollowed.leaseIn(table)
}

// leaseWait is the most that a statement waits to learn that it needs no warning.
const leaseWait = 250 * time.Millisecond

// leaseIn renews its copy beside the statement, unless that copy has lapsed.
func (u *unfollowed) leaseIn(table string) synced.Lease {
	last := u.last.Load()
	if last != nil && bootclock.Now() < last.expiry {
		return last.leases[table]
	}
	asked := u.asking.DoChan("", func() (any, error) { return nil, u.ask(context.Background()) })
	if last == nil || !last.leases[table].Holds(time.Now()) {
		select {
		case <-asked:
		case <-time.After(leaseWait):
		}
	}
	if last = u.last.Load(); last == nil {
		return synced.Lease{}
	}
	return last.leases[table]
}
