package upgrade

import (
	"fmt"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/sidecar/enginetest"
)

func TestAnEngineThatLearnsToKeepAnIdentityDuringTheUpgradeNeedsNoAdoption(t *testing.T) {
	t.Parallel()
	const name = "server-000"
	engine := enginetest.Start(t, name)
	engine.SetFlaws(enginetest.Flaws{NoClock: true, NoDeadline: true, NoIdentity: true})
	c := clustertest.Start(t, clustertest.Options{Binary: clustertest.Release(t, release06), Routers: 1, Servers: 1, ServerFlags: []string{"--engine=" + engine.URL}})
	serves := func(segments int) {
		t.Helper()
		version := clustertest.Apply(t, c, client.Op{Op: client.OpAdd, Segment: client.Segment{Table: "t", Name: fmt.Sprint(segments), Replicas: []string{name}}})
		router := client.Router{URL: c.Node("router:0").URL, HTTP: c.HTTP()}
		clustertest.Eventually(t, clustertest.Patience, func() error {
			answer, err := router.Query(t.Context(), client.Query{Table: "t", MinVersion: version})
			if err != nil || answer.Status != client.Complete || answer.Segments != segments {
				return fmt.Errorf("got %+v: %w", answer, err)
			}
			return nil
		})
	}
	serves(1)
	engine.SetFlaws(enginetest.Flaws{})
	for _, n := range c.All() {
		restart(t, n, clustertest.Binary(t))
	}
	if engine.Store() == "" {
		t.Fatal("the sidecar is ready, and its engine names no store")
	}
	clustertest.FinishUpgrade(t, c)
	clustertest.Settle(t, c)
	serves(2)
}
