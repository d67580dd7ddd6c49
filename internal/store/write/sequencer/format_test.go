package sequencer

import (
	"testing"

	"github.com/tidemark/tidemark/internal/protocol/logentry"
	"github.com/tidemark/tidemark/internal/retention"
	"github.com/tidemark/tidemark/internal/store/ops"
	"github.com/tidemark/tidemark/internal/store/upgrade"
	"github.com/tidemark/tidemark/placement"
)

func TestNoVersionHasAFactBeforeTheFormatAllowsIt(t *testing.T) {
	for name, c := range map[string]struct {
		head    *placement.Snapshot
		first   []placement.Fact
		commits bool
	}{
		"a store that is being upgraded":       {placement.Empty(3), nil, false},
		"an empty store of an earlier release": {placement.Empty(0), nil, false},
		"a new store":                          {placement.Empty(0), []placement.Fact{upgrade.Fact()}, true},
		"an upgraded store":                    {upgrade.Empty(3), nil, true},
	} {
		term := &term{calendar: new(retention.Calendar), Sequencer: new(Sequencer), first: c.first, touched: ops.NewRecent(c.head.Version())}
		g := (&group{tip: logentry.Position{Version: c.head.Version()}, snapshot: c.head}).next()
		_, err := term.add(g, &job{build: func(*placement.Snapshot, []logentry.Entry) (*placement.Delta, error) {
			return &placement.Delta{Facts: []placement.Fact{{Key: "k", Value: "v"}}}, nil
		}})
		if committed := g.snapshot.Fact("k") != ""; committed != c.commits || committed != (err == nil) {
			t.Errorf("%s: committed is %v, with %v", name, committed, err)
		}
	}
}
