package store_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
)

func TestADryRunIsRefusedForAShrinkOrASettingAsTheRealRunIs(t *testing.T) {
	f := start(t, clustertest.Options{Stores: 1})
	segments := many("t", 1500, "ext")
	f.apply(declare("ext"))
	added := f.apply(each(segments, add)...)

	importing := func(file string) func(dry, force bool) error {
		return func(dry, force bool) error {
			_, err := f.Store().Import(f.ctx, strings.NewReader(file), f.asOfNow(client.ImportOptions{Prune: true, DryRun: dry, Force: force}))
			return err
		}
	}
	for name, c := range map[string]struct {
		run func(dry, force bool) error
		why string
	}{
		"a prune": {importing(jsonLines(segments[:1]).String()), "would shrink"},
		"a setting": {
			importing(`{"table":"t","segment":"new","replicas":["ext"],"settings":{"policy":"strict_groups"}}` + "\n" + jsonLines(segments).String()),
			"strict_groups",
		},
		"a revert": {func(dry, force bool) error {
			_, err := f.Store().Revert(f.ctx, client.Revert{From: added, To: added, DryRun: dry, Force: force})
			return err
		}, "would shrink"},
	} {
		t.Run(name, func(t *testing.T) {
			f := f.in(t)
			f.expectError(c.run(false, false), http.StatusConflict, c.why)
			f.expectError(c.run(true, false), http.StatusConflict, c.why)
			f.must(c.run(true, true))
			f.same("segments", len(f.head()), len(segments))
		})
	}
}
