package server

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/dataserver"
	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/order"
	"github.com/tidemark/tidemark/internal/sql/schema"
	"github.com/tidemark/tidemark/internal/sql/split"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
)

// rig is an engine with no store or router.
type rig struct {
	*engine
	t      *testing.T
	losses chan uint64
	// released says that the store lists none of its replicas.
	released atomic.Bool
	stop     func()
}

var quiet = slog.New(slog.DiscardHandler)

func newRig(t *testing.T) *rig {
	t.Parallel()
	r := &rig{t: t, losses: make(chan uint64, 8)}
	r.start(t.TempDir(), t.TempDir())
	t.Cleanup(func() { r.stop() })
	return r
}

func (r *rig) start(dir, streams string) {
	ctx, stop := context.WithCancel(context.Background())
	r.engine = testkit.Must(open(ctx, dir, 1<<30, 0, quiet))
	r.streams, r.lost = streams, func(ids ...uint64) { r.losses <- ids[0] }
	r.stateOf = func(uint64) client.HoldingState {
		if r.released.Load() {
			return client.Released
		}
		return client.Kept
	}
	r.stop = sync.OnceFunc(func() {
		stop()
		r.following.Wait()
		r.close()
	})
}

func (r *rig) restart() {
	r.stop()
	r.start(r.dir, r.streams)
}

func unbounded(id uint64, uri string) client.SegmentInfo {
	return client.SegmentInfo{ID: id, URI: uri, Start: placement.NoStart, End: placement.NoEnd, Partition: placement.NoPartition}
}

func (r *rig) parquet(rows string) []byte {
	return testkit.Must(os.ReadFile(testkit.Must(r.writePiece(r.t.Context(), 0, rows)).path))
}

// loadFile gives the engine a file whose content is its true checksum.
func (r *rig) loadFile(id uint64, rows int64, file []byte) error {
	return r.loadNamed("", id, rows, file)
}

func (r *rig) loadNamed(name string, id uint64, rows int64, file []byte) error {
	segment := unbounded(id, filepath.Join(r.streams, rand.Text()))
	segment.Name, segment.Rows, segment.Content = name, rows, fmt.Sprintf("%x", sha256.Sum256(file))
	testkit.Check(os.WriteFile(segment.URI, file, 0o600))
	return r.loadSegment(segment)
}

func (r *rig) loadSegment(segment client.SegmentInfo) error {
	return r.Load(r.t.Context(), []client.SegmentInfo{segment})
}

// orderOf asks for one value, of a table with the one column x.
func orderOf(value, kind string) order.Order {
	return order.Order{
		DuckDB: duck.Version(), SQL: "SELECT (" + value + ")::VARCHAR FROM " + duck.Name(split.Share),
		Terms: new(order.Terms),
		Share: schema.Table{Columns: []duck.Column{{Name: "x", Type: kind}}},
	}
}

func (r *rig) result(o order.Order, request dataserver.Request) (*dataserver.Result, error) {
	result := new(dataserver.Result)
	request.Payload = testkit.Must(json.Marshal(o))
	return result, r.query(r.t.Context(), result, &request)
}

func (r *rig) send(o order.Order, request dataserver.Request) (value string, progress int64, _ error) {
	ctx := r.t.Context()
	result, err := r.result(o, request)
	if err != nil {
		return "", 0, err
	}
	body, err := order.ParseResult(result.Body())
	if err != nil {
		return "", 0, fmt.Errorf("it lacks %v: %w", result.Missing(), err)
	}
	conn := testkit.Must(r.checker.Connect())
	defer conn.Close()
	testkit.Check(conn.Exec(ctx, "CREATE TEMP TABLE answer (value VARCHAR)"))
	testkit.Check(conn.Import(ctx, "answer", body.Rows))
	return testkit.Must(conn.Row(ctx, "FROM answer"))[0], result.Progress(), nil
}

func (r *rig) ask(value, kind string, ids ...uint64) (string, error) {
	got, _, err := r.send(orderOf(value, kind), dataserver.Request{IDs: ids})
	return got, err
}
