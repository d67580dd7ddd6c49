package consensus

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

// slowCopy applies an entry each second for a while, and leads from some time on.
type slowCopy struct {
	began            time.Time
	applies, leadsAt time.Duration
}

func (c slowCopy) AppliedIndex() uint64 {
	return uint64(min(time.Since(c.began), c.applies) / time.Second)
}
func (c slowCopy) Lead() uint64 { return uint64(time.Since(c.began) / c.leadsAt) }

func TestARecoveryWaitsForItsCopyOnlyWhileThatMakesProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 20*stuckAlone)
		defer cancel()
		if err := awaitLead(ctx, slowCopy{time.Now(), 3 * stuckAlone, 3 * stuckAlone}); err != nil {
			t.Errorf("a long replay gave %v", err)
		}
		began := time.Now()
		err := awaitLead(ctx, slowCopy{began, stuckAlone, time.Hour})
		if took := time.Since(began); err == nil || errors.Is(err, ErrDamaged) || took.Round(time.Second) != 2*stuckAlone {
			t.Errorf("a copy that is stuck gave %v after %v", err, took)
		}
	})
}
