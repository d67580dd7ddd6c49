package engine

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/check"
	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/testkit"
)

const (
	// module is an engine with its own router and transport, written to the embedding manual of the
	// first release (00c2b0e) on scatter.Do and client.Holder. Its Go files must never need a change.
	module = "testdata/released"
	// example is that engine as users should copy it. A file that is the same in both is kept only there.
	example = "../../examples/pageviews"
	// releasedSum is the SHA-256 of the released engine's Go files, in order of name.
	releasedSum = "a9c5c352715dbf2400a56a044478df4f4322045e5410ff9fcb6baa1468b5902d"
)

type totals struct {
	Views  int64 `json:"views"`
	Millis int64 `json:"ms"`
}

// engine is that program running on a real store.
type engine struct {
	*cluster.Cluster
	binary, archive, audit string
	random                 *rand.Rand
}

// releasedOverlay returns a file for go build's -overlay, which completes module from example.
func releasedOverlay(t *testing.T) string {
	sum, sources := sha256.New(), map[string]string{}
	for _, name := range []string{"controller.go", "main.go", "router.go", "segment.go", "server.go", "storage.go"} {
		text, err := os.ReadFile(filepath.Join(module, name))
		if errors.Is(err, fs.ErrNotExist) {
			sources[name] = testkit.Must(filepath.Abs(filepath.Join(example, name)))
			text, err = os.ReadFile(sources[name])
		}
		clustertest.Must(t, err)
		sum.Write(text)
	}
	if hex.EncodeToString(sum.Sum(nil)) != releasedSum {
		t.Fatalf("this is not the released engine: before changing a file in %s, copy it to %s", example, module)
	}
	path := filepath.Join(t.TempDir(), "overlay.json")
	clustertest.Must(t, os.WriteFile(path, testkit.Must(json.Marshal(map[string]any{"Replace": sources})), 0o600))
	return path
}

func start(t *testing.T) *engine {
	dir := t.TempDir()
	e := &engine{
		binary: filepath.Join(dir, "engine"), archive: filepath.Join(dir, "archive"), audit: filepath.Join(dir, "audit"),
		random: rand.New(rand.NewPCG(1, 2)),
	}
	// As for anyone who upgrades, go may add Tidemark's new dependencies. It does so in a copy of go.mod.
	for _, file := range []string{"go.mod", "go.sum"} {
		text, err := os.ReadFile(filepath.Join(module, file))
		clustertest.Must(t, err)
		clustertest.Must(t, os.WriteFile(filepath.Join(dir, file), text, 0o600))
	}
	build := exec.Command("go", "build", "-C", module, "-mod=mod", "-modfile="+filepath.Join(dir, "go.mod"), "-overlay="+releasedOverlay(t), "-buildvcs=false", "-o", e.binary)
	if out, err := build.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	e.Cluster = clustertest.Start(t, clustertest.Options{Routers: 2, Servers: 4, StoreFlags: []string{"--grace=11s"}, Nodes: map[string]cluster.NodeOptions{
		"router": {Binary: e.binary},
		"server": {Binary: e.binary, Flags: []string{"--archive=" + e.archive, "--audit=" + e.audit}},
	}})
	return e
}

func (e *engine) control(command, table string, stdin []byte) error {
	cmd := exec.Command(e.binary, command, "--table="+table, "--archive="+e.archive, "--stores="+strings.Join(e.Store().URLs, ","))
	cmd.Stdin = bytes.NewReader(stdin)
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", command, err, out)
	}
	return nil
}

// ingest adds views to some minutes, and to the totals for pages under /docs.
func (e *engine) ingest(table string, first, minutes int64, docs map[string]totals) error {
	var lines []byte
	for range 100 * minutes {
		page, ms := fmt.Sprint([]string{"/docs/", "/blog/"}[e.random.IntN(2)], e.random.IntN(5)), e.random.Int64N(5000)
		lines = fmt.Appendf(lines, `{"time":%d,"user":%d,"page":%q,"ms":%d}`+"\n", epoch+first*minute+e.random.Int64N(minutes*minute), e.random.Uint32(), page, ms)
		if docs != nil && strings.HasPrefix(page, "/docs") {
			docs[page] = totals{docs[page].Views + 1, docs[page].Millis + ms}
		}
	}
	return e.control("ingest", table, lines)
}

// report runs the engine's own query. It returns nil unless the answer is complete.
func (e *engine) report(ctx context.Context, router *cluster.Node) map[string]totals {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	body := fmt.Sprintf(`{"table":"views","start":%d,"end":%d,"page_prefix":"/docs"}`, epoch, epoch+settled*minute)
	req, _ := http.NewRequestWithContext(ctx, http.MethodPost, router.URL+"/v1/query", strings.NewReader(body))
	resp, err := e.HTTP().Do(req)
	if err != nil {
		return nil
	}
	defer resp.Body.Close()
	answer := struct {
		Status client.Outcome
		Pages  map[string]totals
	}{Pages: map[string]totals{}}
	if json.NewDecoder(resp.Body).Decode(&answer) != nil || answer.Status != client.Complete {
		return nil
	}
	return answer.Pages
}

func TestAnEngineWrittenForTheFirstReleaseKeepsThePromisesUnderFaults(t *testing.T) {
	e := start(t)
	want := map[string]totals{}
	for range 2 { // Twice, so that there is something to compact.
		clustertest.Must(t, e.ingest("views", 0, settled, want))
	}
	clustertest.Must(t, e.ingest("clicks", 0, settled, nil))
	clustertest.Settle(t, e.Cluster)

	running, stop := context.WithCancel(t.Context())
	var others sync.WaitGroup
	rounds, reports := 0, 0
	others.Go(func() {
		for ; running.Err() == nil; time.Sleep(time.Second) {
			// A fault may make the store refuse a change, which then must not have happened.
			if err := e.ingest("views", settled+e.random.Int64N(settled), 1, nil); err != nil {
				t.Log(err)
			} else if err := e.control([]string{"compact", "rebalance"}[rounds%2], "views", nil); err != nil {
				t.Log(err)
			} else {
				rounds++
			}
		}
	})
	others.Go(func() {
		for i := 0; running.Err() == nil; i++ {
			if got := e.report(running, e.Nodes(cluster.Router)[i%2]); got != nil {
				if reports++; !maps.Equal(got, want) {
					t.Errorf("a complete report is %v, want %v", got, want)
					return
				}
			}
			time.Sleep(20 * time.Millisecond)
		}
	})
	dir, err := runFaults(t, e.Cluster)
	stop()
	others.Wait()
	clustertest.Must(t, err)

	// The servers' audit log is the evidence for the fifth promise.
	scans, err := os.ReadFile(e.audit)
	clustertest.Must(t, err)
	var receipts []json.RawMessage
	for line := range bytes.Lines(scans) {
		receipts = append(receipts, line)
	}
	checkPromises(t, check.Options{}, dir, receipts)
	if rounds < 2 || reports == 0 {
		t.Errorf("the run showed too little: %d rounds of the controller and %d reports", rounds, reports)
	}
}
