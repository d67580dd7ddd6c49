package main

import (
	"context"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/testkit"
)

// A member that starts while a restore has its folder exits, and nothing starts it again.
func TestAKillOutlastsItsPlanUntilItIsEnded(t *testing.T) {
	if testing.Short() {
		t.Skip("runs a cluster")
	}
	cfg := config{dir: t.TempDir(), stores: 1, routers: 1}
	cfg.binary = testkit.Must(build(cfg.dir))
	c := testkit.Must(startCluster(cfg, []line{{key: key{ledger, "first"}, Replicas: []string{serverName(0)}}}))
	defer c.stop()
	member := c.Stores[0]

	ctx, end := context.WithCancel(t.Context())
	ended := make(chan error)
	go func() {
		ended <- c.killUntil(ctx, planned{lasts: time.Second, kind: "kill", target: "store:0"}, new(record))
	}()
	if !eventually(time.Minute, func() bool { return !listens(member) }) {
		t.Error("the member was not killed")
	}
	if eventually(3*time.Second, func() bool { return listens(member) }) {
		t.Error("the member started before the kill was ended")
	}
	end()
	if err := <-ended; err != nil || !c.ready(member) {
		t.Errorf("the member did not return: %v", err)
	}
}
