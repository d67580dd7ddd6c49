package steps

import (
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/build"
	"github.com/tidemark/tidemark/internal/store/servers/ledger"
	"github.com/tidemark/tidemark/internal/store/upgrade"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
)

func TestARestoreFinishesAnUpgradeButLowersNoFormat(t *testing.T) {
	for _, s := range []*placement.Snapshot{placement.Empty(7), upgrade.Empty(7)} {
		if got := testkit.Must(Restored(s, 99, time.Now())); !upgrade.Finished(got) || got.Version() != 99 {
			t.Errorf("format %d was restored as format %d, in version %d", upgrade.Format(s), upgrade.Format(got), got.Version())
		}
	}
	later := testkit.Must(placement.Empty(0).Seal(&placement.Delta{Facts: []placement.Fact{upgrade.FactOf(build.Format + 1)}}))
	if _, err := Restored(later, 99, time.Now()); err == nil {
		t.Error("a later format was restored")
	}
}

func TestNoRevertReachesBackAcrossTheFinish(t *testing.T) {
	before := placement.Empty(7)
	after := testkit.Must(before.Seal(Migrate(before, build.Format, time.Now())))
	for from, want := range map[uint64]bool{7: false, 8: false, 9: true} {
		if err := upgrade.CheckRevert(after, from); (err == nil) != want {
			t.Errorf("a revert from version %d: %v", from, err)
		}
	}
	fresh := testkit.Must(placement.Empty(0).Seal(Migrate(placement.Empty(0), build.Format, time.Now())))
	for _, s := range []*placement.Snapshot{before, fresh} {
		if err := upgrade.CheckRevert(s, 1); err != nil {
			t.Errorf("in a store that has had one format: %v", err)
		}
	}
}

func TestOnlyANewStoreIsKnownToHaveARecordOfEveryFormerHalf(t *testing.T) {
	migrated := func(s *placement.Snapshot) *placement.Snapshot {
		return testkit.Must(s.Seal(Migrate(s, build.Format, time.Now())))
	}
	fresh, all := migrated(placement.Empty(0)), ledger.AllFormerHalves(true)
	if fresh.Fact(all.Key) != all.Value {
		t.Error("a new store is not")
	}
	for name, s := range map[string]*placement.Snapshot{"an upgraded": migrated(placement.Empty(7)), "a restored": testkit.Must(Restored(fresh, 99, time.Now()))} {
		if s.Fact(all.Key) != "" {
			t.Errorf("%s store is too", name)
		}
	}
}

func TestOneFinishRunsTheStepsOfEachFormatThatTheStoreLacks(t *testing.T) {
	for from, want := range map[uint64]int{upgrade.Format5: len(toFormat6) + len(toFormat7), upgrade.Format6: len(toFormat7), upgrade.Format7: 0} {
		if got := len(due(upgrade.EmptyIn(from, 7), upgrade.Format7)); got != want {
			t.Errorf("format %d has %d steps due, want %d", from, got, want)
		}
	}
}

func TestARestoreEndsEveryLease(t *testing.T) {
	leases := ledger.Leases{}.With(ledger.Lease{LeaseScope: client.LeaseScope{Version: 7, All: true}, Granted: 8})
	backup := testkit.Must(upgrade.Empty(7).Seal(&placement.Delta{Facts: []placement.Fact{leases.Fact()}}))
	if before, after := ledger.LeasesOf(backup), ledger.LeasesOf(testkit.Must(Restored(backup, 99, time.Now()))); len(before) != 1 || len(after) != 0 {
		t.Errorf("%v was restored as %v", before, after)
	}
}
