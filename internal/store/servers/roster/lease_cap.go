package roster

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/backoff"
	"github.com/tidemark/tidemark/internal/store/log/history"
	"github.com/tidemark/tidemark/internal/store/servers/leasecap"
	"github.com/tidemark/tidemark/internal/store/servers/ledger"
	"github.com/tidemark/tidemark/placement"
)

// DefaultLeaseBytes is the most disk that leases keep on one server.
const DefaultLeaseBytes = 16 << 30

// capper is one term's count of what leases keep.
type capper struct {
	leasecap.Meter
	read placement.Version // The last that it has counted.
	// heads are those of the last grace period. Until that is over a copy stays anyway, and its version could be leased again.
	heads []datedHead
}

type datedHead struct {
	version placement.Version
	at      time.Time
}

// capLoop ends early what leases keep beyond Config.LeaseBytes. It reads the log without the roster's lock.
func (r *Roster) capLoop(ctx context.Context, l *lead) {
	defer r.metrics.leasedBytes.Set(0)
	var c capper
	for r.cfg.Since != nil && backoff.Sleep(ctx, reviseEvery) {
		if err := r.capLeases(ctx, l, &c); err != nil {
			c = capper{heads: c.heads} // It may have forgotten copies that are still kept.
			r.retry(ctx, "capping the disk that leases keep", err)
		}
	}
}

// pastGrace notes the head, and returns the last one that is older than the grace period, or 0.
func (c *capper) pastGrace(head placement.Version, grace time.Duration) placement.Version {
	c.heads = append(c.heads, datedHead{head, time.Now()})
	for len(c.heads) > 1 && time.Since(c.heads[1].at) >= grace {
		c.heads = c.heads[1:]
	}
	if time.Since(c.heads[0].at) < grace {
		return 0
	}
	return c.heads[0].version
}

func (r *Roster) capLeases(ctx context.Context, l *lead, c *capper) error {
	r.mu.Lock()
	head := r.snapshot
	r.mu.Unlock()
	leases, upTo := ledger.LeasesOf(head), c.pastGrace(head.Version(), r.cfg.Grace)
	if slices.ContainsFunc(leases, r.isTrimmed) { // What it keeps cannot be counted, and its version is refused already.
		return l.amendLeases(ctx, func(leases ledger.Leases) ledger.Leases { return slices.DeleteFunc(leases, r.isTrimmed) })
	}
	if len(leases) > 0 {
		entries, _, err := r.cfg.Since(max(c.read, leases.Oldest()))
		for i := 0; err == nil && i < len(entries) && entries[i].Version <= upTo; i++ {
			c.read, err = entries[i].Version, c.Read(entries[i], head, leases)
		}
		if err != nil {
			return err
		}
	}
	floors, fullest := c.Trim(leases, r.cfg.LeaseBytes)
	r.metrics.leasedBytes.Set(float64(fullest))
	if len(floors) == 0 {
		return nil
	}
	r.cfg.Logger.Warn("named versions keep more of a server's disk than --version-lease-bytes, so the oldest are ended", "first_kept_by_table", floors)
	return l.amendLeases(ctx, func(leases ledger.Leases) ledger.Leases {
		for table, floor := range floors {
			leases = leases.Floored(table, floor)
		}
		return leases
	})
}

func (r *Roster) isTrimmed(lease ledger.Lease) bool {
	_, _, err := r.cfg.Since(lease.Version)
	return errors.Is(err, history.ErrTrimmed)
}

func (l *lead) amendLeases(ctx context.Context, amend func(ledger.Leases) ledger.Leases) error {
	_, err := l.commit(ctx, Writer, func(head *placement.Snapshot) (*placement.Delta, error) {
		return &placement.Delta{Facts: []placement.Fact{amend(ledger.LeasesOf(head)).Fact()}}, nil
	})
	return err
}
