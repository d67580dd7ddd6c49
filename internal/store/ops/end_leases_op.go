package ops

import (
	"github.com/tidemark/tidemark/internal/store/log/history"
	"github.com/tidemark/tidemark/internal/store/servers/ledger"
	"github.com/tidemark/tidemark/internal/store/upgrade"
	"github.com/tidemark/tidemark/placement"
)

// endLeasesOp is an operator's order to keep no copy for a named version. One that is past the grace period cannot be leased again.
type endLeasesOp struct{}

func (endLeasesOp) kind() string            { return "end_leases" }
func (endLeasesOp) touch(func(history.Ref)) {}
func (endLeasesOp) apply(d *Draft) error {
	return upgrade.Require(d.head, upgrade.Format7, "ending leases")
}

var _ statement = endLeasesOp{}

func (endLeasesOp) facts(*Draft) []placement.Fact { return []placement.Fact{ledger.Leases{}.Fact()} }
