package member_test

import (
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestAnOverruledRestoreWhoseWrongDateHasPassedKeepsLaterChanges(t *testing.T) {
	s := newScene(t, clustertest.Options{Stores: 5})
	// The clock was ahead, and has been put right. The date that it gave has come before the member starts.
	testkit.KnownBug(t, "after a reboot, an overruled restore whose wrong date has passed undoes a change that was acknowledged after it", !s.restoreAhead(time.Now))
}
