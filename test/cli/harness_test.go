package cli

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
)

const (
	patience = clustertest.Patience
	hour     = 3_600_000
)

var must = clustertest.Must

// shell runs the program as a user would.
type shell struct {
	t     *testing.T
	env   []string
	stdin string
	// exact is for tests of bases. Without it, an import that gives no --base gets the present version.
	exact bool
}

// in returns a shell whose commands address the cluster in dir.
func in(t *testing.T, dir string) shell { return shell{t: t, env: []string{"TIDEMARK_DIR=" + dir}} }

func (s shell) piping(stdin string) shell { s.stdin = stdin; return s }

func (s shell) asTyped() shell { s.exact = true; return s }

func (s shell) command(ctx context.Context, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, clustertest.Binary(s.t), args...)
	// The race detector otherwise sleeps for a second at each exit.
	cmd.Env = append(append(os.Environ(), "GORACE=atexit_sleep_ms=0"), s.env...)
	cmd.Stdin = strings.NewReader(s.stdin)
	return cmd
}

func (s shell) try(args ...string) (stdout, stderr string, err error) {
	if len(args) > 1 && args[0] == "import" && s.env != nil && !s.exact && !slices.Contains(args, "--base") {
		args = slices.Concat(args, []string{"--base", s.version()})
	}
	clustertest.Binary(s.t) // Building does not count against the command's time.
	ctx, cancel := context.WithTimeout(s.t.Context(), patience)
	defer cancel()
	var out, errs bytes.Buffer
	cmd := s.command(ctx, args...)
	cmd.Stdout, cmd.Stderr = &out, &errs
	err = cmd.Run()
	return out.String(), errs.String(), err
}

// run returns the output of a command that must succeed.
func (s shell) run(args ...string) string {
	s.t.Helper()
	stdout, stderr, err := s.try(args...)
	if err != nil {
		s.t.Fatalf("tidemark %q: %v\n%s%s", args, err, stdout, stderr)
	}
	return stdout
}

// fails runs a command that must fail with want in its error, and returns its output.
func (s shell) fails(want string, args ...string) string {
	s.t.Helper()
	stdout, stderr, err := s.try(args...)
	if err == nil || !strings.Contains(stderr, want) {
		s.t.Fatalf("tidemark %q: %v, want an error with %q\n%s%s", args, err, want, stdout, stderr)
	}
	return stdout
}

// ask runs a command with --json.
func ask[T any](s shell, args ...string) (out T) {
	s.t.Helper()
	must(s.t, json.Unmarshal([]byte(s.run(append(args, "--json")...)), &out))
	return out
}

// version returns the store's.
func (s shell) version() string {
	s.t.Helper()
	out, _, _ := s.try("status", "--json") // It also fails for a cluster that has problems.
	var view client.Cluster
	must(s.t, json.Unmarshal([]byte(out), &view))
	return fmt.Sprint(view.Version)
}

// answers checks how many segments a query covers once the router has every change so far.
func (s shell) answers(want int, args ...string) {
	s.t.Helper()
	head := ask[client.Cluster](s, "status").Version
	got := ask[client.Answer](s, append([]string{"query", "--min-version", fmt.Sprint(head)}, args...)...)
	if got.Status != client.Complete || got.Segments != want {
		s.t.Fatalf("query %q: %+v, want %d segments", args, got, want)
	}
}

func contains(t *testing.T, text string, wants ...string) {
	t.Helper()
	for _, want := range wants {
		if !strings.Contains(text, want) {
			t.Errorf("no %q in:\n%s", want, text)
		}
	}
}

func file(t *testing.T, name, content string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), name)
	must(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func server(i int) string { return fmt.Sprintf("server-%03d", i) }

// orders is a table of n hourly segments from 1970 on, in 4 partitions, each on two of three servers.
func orders(n int) (segments []client.Segment) {
	for i := range n {
		segments = append(segments, client.Segment{
			Table: "orders", Name: fmt.Sprint("o", i), Rows: 10, Partition: new(int32(i % 4)),
			Start: new(int64(i) * hour), End: new(int64(i+1) * hour), Replicas: []string{server(i % 3), server((i + 1) % 3)},
		})
	}
	return segments
}

// lonely is a segment whose only replica is on a fourth server.
var lonely = client.Segment{Table: "events", Name: "e0", Rows: 7, Replicas: []string{server(3)}}

// start runs a cluster that holds orders(48) and lonely.
func start(t *testing.T, opts clustertest.Options) (*cluster.Cluster, shell) {
	t.Helper()
	opts.Placement = clustertest.Placement(t, append(orders(48), lonely)...)
	c := clustertest.Start(t, opts)
	return c, in(t, c.Dir())
}

// request returns the status and body of one request. headers are names and values in turn.
func request(t *testing.T, hc *http.Client, method, url, body string, headers ...string) (int, string) {
	t.Helper()
	req, err := http.NewRequestWithContext(t.Context(), method, url, strings.NewReader(body))
	must(t, err)
	for pair := range slices.Chunk(headers, 2) {
		req.Header.Set(pair[0], pair[1])
	}
	req.Host = req.Header.Get("Host")
	resp, err := hc.Do(req)
	must(t, err)
	defer resp.Body.Close()
	reply, err := io.ReadAll(resp.Body)
	must(t, err)
	return resp.StatusCode, string(reply)
}
