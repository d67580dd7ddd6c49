package cli

import (
	"fmt"
	"regexp"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
)

func TestStatusShowsEachNodesBuild(t *testing.T) {
	t.Parallel()
	next := clustertest.Build(t, "-ldflags=-X github.com/tidemark/tidemark/internal/build.release=v9.9.9")
	c, sh := start(t, clustertest.Options{Routers: 2})
	usual, upgraded := ask[map[string]string](shell{t: t}, "version")["version"], map[string]bool{}
	for _, name := range []string{"store:1", "router:1", server(1)} {
		n := c.Node(name)
		n.Kill()
		n.Configure(func(o *cluster.NodeOptions) { o.Binary = next })
		must(t, n.Start())
		must(t, n.WaitReady(t.Context()))
		upgraded[n.Name] = true
	}
	clustertest.Eventually(t, patience, func() error {
		view, text, builds := ask[client.Cluster](sh, "status"), sh.run("status"), map[string]string{}
		for _, m := range view.Members {
			builds[m.Name] = m.Build
		}
		for _, r := range view.Routers {
			builds[r.Name] = r.Build
		}
		for _, s := range view.Servers {
			builds[s.Name] = s.Build
		}
		if len(builds) != 9 {
			return fmt.Errorf("the nodes are %v", builds)
		}
		for name, got := range builds {
			want := usual
			if upgraded[name] {
				want = "v9.9.9"
			}
			if got != want || !regexp.MustCompile(`(?m)^`+name+` .* `+regexp.QuoteMeta(want)+` `).MatchString(text) {
				return fmt.Errorf("%s has build %q, want %q, also in:\n%s", name, got, want, text)
			}
		}
		return nil
	})
	t.Run("on the page", func(t *testing.T) {
		page := browser(t)(c.Node("store:0").URL)
		for _, section := range []string{"#members", "#routers", "#servers"} {
			page.shows(section, "v9.9.9")
		}
		page.screenshot("builds")
	})
}
