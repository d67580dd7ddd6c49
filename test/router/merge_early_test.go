package router_test

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/apache/arrow-go/v18/arrow"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/dataserver"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/query/columns/arrowtest"
)

var countEach = &client.Merge{By: []string{"id"}, Sum: []string{"n"}}

// rowForEach is a result of about so many bytes that counts each id once.
func rowForEach(ids []uint64, size int, asArrow bool) []byte {
	var rows []string
	for _, id := range ids {
		rows = append(rows, fmt.Sprintf(`{"id":"%d","n":1,"pad":"%s"}`, id, strings.Repeat("x", size/len(ids))))
	}
	text := "[" + strings.Join(rows, ",") + "]"
	if !asArrow {
		return []byte(text)
	}
	return arrowtest.Stream([]arrow.Field{
		{Name: "id", Type: arrow.BinaryTypes.String}, {Name: "n", Type: arrow.PrimitiveTypes.Int64}, {Name: "pad", Type: arrow.BinaryTypes.String},
	}, []string{text})
}

// countsEachOnce checks an answer of rowForEach's results.
func (r result) countsEachOnce(t *testing.T, segments int) {
	t.Helper()
	type row struct{ N int }
	clustertest.Must(t, r.err)
	rows := decode[[]row](t, r.Result)
	missing := cmp.Or(r.Missing, new(client.Missing)).Count
	if len(rows)+missing != segments || slices.ContainsFunc(rows, func(r row) bool { return r.N != 1 }) {
		t.Fatalf("%d segments became %s, and %d missing", segments, r.Result, missing)
	}
}

// moody is an engine that does by chance all that makes a router ask again. It sends
// its results even when told to stop, as a server whose reply is already on its way does.
type moody struct {
	random *rand.Rand
	// No server has any segment but its first, on the version that a payload names. A request on that calls outdate.
	outdate func()
}

func (m *moody) Start(_ time.Time, call *dataserver.Call) {
	mood, ids := m.random.IntN(12), slices.Clone(call.IDs)
	size, asArrow := []int{0, 100 << 10, 300 << 10, 1100 << 10}[m.random.IntN(4)], m.random.IntN(4) == 0
	delay := time.Duration(m.random.IntN(2)*m.random.IntN(60)) * time.Millisecond
	outdated := string(call.Payload) == fmt.Sprint(call.Version)
	go func() {
		time.Sleep(delay)
		if outdated {
			m.outdate()
		}
		if mood == 0 || outdated {
			call.Result.Lack(ids[1:]...)
			ids = ids[:1]
		}
		body := rowForEach(ids, size, asArrow || mood == 1)
		if mood == 1 {
			body = body[:len(body)-8] // Every row is there, and must not count.
		}
		call.Result.SetSums(dataserver.Sums{Segments: uint64(len(ids))})
		_, err := call.Result.Write(body)
		if mood == 2 {
			err = errors.New("by chance")
		}
		call.FinishAsync(err)
	}()
}

func (*moody) Stop(time.Time, *dataserver.Call) {}
func (*moody) Turn(time.Time) time.Time         { return time.Time{} }

func TestResultsThatAreMergedAsTheyArriveCountEachSegmentOnce(t *testing.T) {
	t.Parallel()
	const servers, count = 6, 60
	c := clustertest.Start(t, clustertest.Options{Stores: 1, Routers: 1, RouterFlags: []string{"--hedge-after", "10ms"}})
	var due atomic.Bool
	var changes atomic.Int64
	change := func() client.Op {
		return setTable(table, map[string]string{"quota_qps": fmt.Sprint(1_000_000 + changes.Add(1))})
	}
	asked, outdated := make(chan struct{}, 1), make(chan struct{}, 1)
	for i := range servers {
		declareEngine(t, c, fmt.Sprint("s", i), &moody{rand.New(rand.NewPCG(1, uint64(i))), func() {
			if due.Swap(false) {
				asked <- struct{}{}
				select {
				case <-outdated:
				case <-t.Context().Done():
				}
			}
		}})
	}
	var list []client.Segment
	random := rand.New(rand.NewPCG(2, 0))
	for i := range count {
		on := random.Perm(servers)
		list = append(list, segments(fmt.Sprint("g", i), 1, fmt.Sprint("s", on[0]), fmt.Sprint("s", on[1]), fmt.Sprint("s", on[2]))...)
	}
	version := add(t, c, list)

	reached := func() bool {
		return min(metric(t, c, `tidemark_router_server_requests_total{kind="hedge"}`), metric(t, c, "tidemark_router_query_restarts_total")) >= 3
	}
	for round := 0; round < 30 || !reached(); round++ {
		if round == 1000 {
			t.Fatal("no hedges, or no restarts")
		}
		q := withPayload(`"%d"`, round)
		if round%6 == 5 {
			q = withPayload(`%d`, version)
			due.Store(true)
		}
		q.Merge, q.AllowPartial, q.TimeoutMS = countEach, true, 300_000
		answered := make(chan result, 1)
		go func() { answered <- ask(t, c, q) }()
		for waiting := true; waiting; {
			select {
			case <-asked:
				version = commit(t, c, change())
				outdated <- struct{}{}
			case got := <-answered:
				got.countsEachOnce(t, count)
				waiting = false
			}
		}
	}
	awaitNothingHeld(t, c)
}

// No request is sent on the second version, so nothing but the restart itself can drop what was merged.
func TestWhatWasMergedIsDroppedWhenAQueryBeginsAgainOnNoSegments(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Stores: 1, Routers: 1, RouterFlags: []string{"--hedge-after", "1m"}})
	// The second server is asked only once the first one's result counts.
	declare(t, c, "first", func(_ uint64, ids []uint64, reply *scriptedReply) {
		holdsAll(0, ids[:1], reply)
		reply.Body, reply.Missing = rowForEach(ids[:1], 2<<20, false), ids[1:]
	})
	asked, dropped := make(chan struct{}), make(chan struct{})
	declare(t, c, "second", func(_ uint64, ids []uint64, reply *scriptedReply) {
		close(asked)
		<-dropped
		reply.Missing = ids
	})
	add(t, c, segments("s", 2, "first", "second"))
	lastResort(t, c, "second")

	q := withPayload(`1`)
	q.Merge = countEach
	answered := hold(t, c, q)
	<-asked
	drop := func(name string) client.Op {
		return client.Op{Op: client.OpDrop, Segment: client.Segment{Table: table, Name: name}}
	}
	commit(t, c, drop("s-0"), drop("s-1"))
	close(dropped)
	(<-answered).countsEachOnce(t, 0)
	awaitNothingHeld(t, c)
}

func TestAMergeMayReadFarMoreThanTheRouterHasMemoryFor(t *testing.T) {
	t.Parallel()
	const servers, each = 36, 2 << 20
	c := clustertest.Start(t, clustertest.Options{Stores: 1, Routers: 1, RouterFlags: []string{"--query-memory", fmt.Sprint(56 << 20)}})
	var ops []client.Op
	var list []client.Segment
	for i := range servers {
		name := fmt.Sprint("s", i)
		s := listen(t, c, "127.0.0.1:0", name, c.Identity(), func(_ uint64, ids []uint64, reply *scriptedReply) {
			holdsAll(0, ids, reply)
			reply.Body = rowForEach(ids, each, false)
		})
		ops = append(ops, client.Op{Op: client.OpServer, Server: name, State: client.Up, Address: s.address})
		list = append(list, segments(name, 1, name)...)
	}
	commit(t, c, ops...)
	add(t, c, list)
	q := withPayload(`1`)
	q.Merge, q.TimeoutMS = countEach, 300_000
	ask(t, c, q).countsEachOnce(t, servers)

	q.Merge = &client.Merge{Sum: []string{"id"}}
	ask(t, c, q).refused(t, http.StatusUnprocessableEntity, "rejected")
	awaitNothingHeld(t, c)
}

func TestMalformedArrowIsAFailedRequest(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, oneRouter)
	var size atomic.Int64
	declare(t, c, "broken", func(_ uint64, ids []uint64, reply *scriptedReply) {
		holdsAll(0, ids, reply)
		whole := rowForEach(ids, int(size.Load()), true)
		reply.Body = whole[:len(whole)-9]
	})
	declare(t, c, "sound", func(_ uint64, ids []uint64, reply *scriptedReply) {
		holdsAll(0, ids, reply)
		reply.Body = rowForEach(ids, int(size.Load()), true)
	})
	add(t, c, slices.Concat(segments("both", 2, "broken", "sound"), segments("only", 1, "broken")))
	lastResort(t, c, "sound")
	for i, bytes := range []int64{0, 100 << 10, 2 << 20} { // in one frame, in parts, and parked
		size.Store(bytes)
		q := withPayload(`"%c"`, 'a'+i) // Each kind of query has its own budget of retries.
		q.Merge, q.AllowPartial, q.TimeoutMS = countEach, true, 300_000
		got := ask(t, c, q)
		if got.countsEachOnce(t, 3); got.Missing.Count != 1 || !strings.Contains(got.Missing.Errors["broken"], "malformed Arrow") {
			t.Errorf("with %d bytes: %+v", bytes, got.Missing)
		}
	}
	awaitNothingHeld(t, c)
}
