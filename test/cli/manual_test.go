package cli

import (
	"testing"

	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/testkit/pagetest"
)

// Each page begins on a new cluster, with the segments of the trial's first example.
func TestTheManualsExamplesPrintWhatItShows(t *testing.T) {
	t.Parallel()
	program := clustertest.Binary(t)
	clustertest.Reserve(t)
	for _, page := range []string{"trial", "exports", "skipping", "versions"} {
		t.Run(page, func(t *testing.T) {
			c := clustertest.Start(t, clustertest.Options{Stores: 1, Routers: 1, Servers: 3})
			sh := pagetest.New(t, map[string]string{"tidemark": program, "trial": c.Dir()})
			if page != "trial" {
				sh.RunFirst("../../docs/trial.md")
			}
			sh.Run("../../docs/" + page + ".md")
		})
	}
}
