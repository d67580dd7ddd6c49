package upgrade

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/testkit"
)

const (
	lastRelease, release06 = clustertest.LastRelease, clustertest.Release06
	// This build only opens what these have stored.
	formatFour, firstOfFormatFive = "97b36fe6", "31564537"
)

var must = clustertest.Must

func restart(t *testing.T, n *cluster.Node, binary string) {
	must(t, n.Terminate(t.Context()))
	startOn(t, n, binary)
	ctx, cancel := context.WithTimeout(t.Context(), clustertest.Patience)
	defer cancel()
	must(t, n.WaitReady(ctx))
}

func startOn(t *testing.T, n *cluster.Node, binary string) {
	n.Configure(func(o *cluster.NodeOptions) { o.Binary = binary })
	must(t, n.Start())
}

// command runs this build's program against a cluster, and returns all that it printed.
func command(t *testing.T, c *cluster.Cluster, args ...string) (string, error) {
	return commandOf(t, clustertest.Binary(t), c, "", args...)
}

func commandOf(t *testing.T, program string, c *cluster.Cluster, input string, args ...string) (string, error) {
	cmd := exec.CommandContext(t.Context(), program, append(args, "--stores", strings.Join(c.Store().URLs, ","))...)
	cmd.Stdin = strings.NewReader(input)
	out, err := cmd.CombinedOutput()
	if err != nil {
		err = fmt.Errorf("%q: %w\n%s", args, err, out)
	}
	return string(out), err
}

// awaitUnready waits until just these nodes, as KIND/NAME, cannot be passed over in finishing the upgrade.
func awaitUnready(t *testing.T, c *cluster.Cluster, want ...string) {
	t.Helper()
	clustertest.Eventually(t, clustertest.Patience, func() error {
		state, err := c.Store().CheckUpgrade(t.Context())
		var got []string
		for _, u := range state.Unready {
			if !u.Acceptable {
				got = append(got, u.Label())
			}
		}
		if err == nil && (state.Finished || !slices.Equal(got, want)) {
			err = fmt.Errorf("the upgrade is %+v; want it to wait for %q", state, want)
		}
		return err
	})
}

// awaitComplaint waits for a node to say something in its log or its status.
func awaitComplaint(t *testing.T, n *cluster.Node, text string) {
	t.Helper()
	clustertest.Eventually(t, clustertest.Patience, func() error {
		status, _ := n.Status(t.Context()) // Its log may tell, though it has exited.
		if !strings.Contains(status.Reason+n.Tail(1000), text) {
			return fmt.Errorf("%s has not said %q, but %q:\n%s", n.Name, text, status.Reason, n.Tail(10))
		}
		return nil
	})
}

// commit adds a segment through the given members.
func commit(t *testing.T, c *cluster.Cluster, name string, through ...*cluster.Node) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), clustertest.Patience)
	defer cancel()
	store := &client.Store{HTTP: c.HTTP()}
	for _, n := range through {
		store.URLs = append(store.URLs, n.URL)
	}
	_, err := store.Apply(ctx, client.Change{Ops: []client.Op{{Op: client.OpAdd, Segment: client.Segment{Table: table, Name: name, Replicas: []string{"server-000"}}}}})
	must(t, err)
}

// applyOn commits a change with an earlier release's own program, and returns its version.
func applyOn(t *testing.T, program string, c *cluster.Cluster, change client.Change) uint64 {
	t.Helper()
	var reply struct{ Version uint64 }
	clustertest.Eventually(t, clustertest.Patience, func() error {
		var complaint bytes.Buffer
		attempt := exec.CommandContext(t.Context(), program, "apply", "-", "--json", "--stores", strings.Join(c.Store().URLs, ","))
		attempt.Stdin, attempt.Stderr = bytes.NewReader(testkit.Must(json.Marshal(change))), &complaint
		out, err := attempt.Output()
		if err != nil {
			return fmt.Errorf("%w: %s", err, &complaint)
		}
		return json.Unmarshal(out, &reply)
	})
	return reply.Version
}

func changeOf(all ...client.Op) client.Change { return client.Change{Ops: all} }
