package balance

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/backoff"
	"github.com/tidemark/tidemark/internal/heat"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
)

// Table t has 20 partitions of 32 segments, each partition on two of ten servers. Queries ask
// for the newest half of partition 0, a fifth more often than its two servers can answer.
const (
	partitions, hours, copies = 20, 32, 2
	budget                    = partitions * hours * copies / 20
	hotRate                   = 90
	hotWork                   = "reference,workers=1,request=10ms,segment=1ms"
)

// hotScene is that table under that load, from version since.
type hotScene struct {
	scene
	since    uint64
	answered *atomic.Int64
}

func hourly(partition int32, hour int64) client.Segment {
	return client.Segment{Table: "t", Name: fmt.Sprint("p", partition, "-", hour), Partition: &partition, Start: &hour, End: new(hour + 1), Rows: 1, Bytes: 1000}
}

func startHot(t *testing.T, stores int) hotScene {
	t.Parallel()
	var segments []client.Segment
	for p := range partitions {
		for hour := range int64(hours) {
			s := hourly(int32(p), hour)
			s.Replicas = []string{server(2 * p % 10), server((2*p + 1) % 10)}
			segments = append(segments, s)
		}
	}
	c := clustertest.Start(t, clustertest.Options{Stores: stores, Routers: 1, Placement: clustertest.Placement(t, segments...), ServerFlags: []string{"--work", hotWork}})
	s := hotScene{scene: scene{c, t}, answered: new(atomic.Int64)}
	for i := range 10 {
		s.delay(server(i), `{"load_each_ms":40}`)
	}
	s.set("t", fmt.Sprint("replicas=", copies))
	s.since = s.view().Version

	var asking sync.WaitGroup
	asking.Go(func() {
		for due := time.Now(); backoff.Sleep(t.Context(), time.Until(due)); due = due.Add(time.Second / hotRate) {
			asking.Go(s.askHot)
		}
	})
	t.Cleanup(asking.Wait)
	return s
}

// askHot may be refused, but an answer must be right.
func (s hotScene) askHot() {
	from := hours/2 - 2 + rand.Int64N(5)
	a, err := s.Router(0).Query(s.t.Context(), client.Query{Table: "t", Partitions: []int32{0}, Start: &from, End: new(int64(hours)), Client: "hot"})
	if err == nil && a.Rows != hours-from {
		s.t.Errorf("hours from %d gave %d rows at version %d", from, a.Rows, *a.Version)
	}
	if err == nil {
		s.answered.Add(1)
	}
}

func (s hotScene) eventually(check func() error) {
	s.t.Helper()
	clustertest.Eventually(s.t, clustertest.Patience, check)
}

func (s hotScene) replicasOf(partition int32, hour int64) []string {
	at, err := s.Store().Locate(s.t.Context(), "t", hourly(partition, hour).Name, nil)
	s.must(err)
	return at.Segment.Replicas
}

// relieved waits until the newest hot segment has extra replicas and none is on its way, and returns its servers.
func (s hotScene) relieved() (servers []string) {
	s.t.Helper()
	s.eventually(func() error {
		servers = s.replicasOf(0, hours-1)
		if loading := slices.ContainsFunc(s.segments(), func(g client.Segment) bool { return len(g.Offline) > 0 }); loading || len(servers) <= copies {
			return fmt.Errorf("the newest hot segment is on %s; loading: %v", servers, loading)
		}
		return nil
	})
	return servers
}

// give lists a stretch of a partition on one more server, by hand.
func (s hotScene) give(partition int32, from, to int64, name string) {
	var ops []client.Op
	for hour := from; hour < to; hour++ {
		ref := client.Segment{Table: "t", Name: hourly(partition, hour).Name, Replicas: append(s.replicasOf(partition, hour), name)}
		ops = append(ops, client.Op{Op: client.OpReplicas, Segment: ref})
	}
	clustertest.Apply(s.t, s.Cluster, ops...)
}

// awaitSweep gives a cold segment a replica too many, and waits until that has gone. A
// balancer that has got so far has also judged every other surplus replica.
func (s hotScene) awaitSweep() {
	s.t.Helper()
	const cold = 7
	on := s.replicasOf(cold, 0)
	spare := 0
	for slices.Contains(on, server(spare)) {
		spare++
	}
	s.give(cold, 0, 1, server(spare))
	s.eventually(func() error {
		if on := s.replicasOf(cold, 0); len(on) != copies {
			return fmt.Errorf("a cold segment is on %s", on)
		}
		return nil
	})
}

// history shows every version after one. It fails if any leaves a segment short of its target.
func (s hotScene) history(after uint64) iter.Seq2[uint64, map[string]client.Segment] {
	return func(yield func(uint64, map[string]client.Segment) bool) {
		first, err := s.Store().Placement(s.t.Context(), &after)
		s.must(err)
		defer first.Close()
		all := map[string]client.Segment{}
		for segment, err := range first.All() {
			s.must(err)
			all[segment.Name] = segment
		}
		log, err := s.Store().Log(s.t.Context(), after)
		s.must(err)
		defer log.Close()
		for line, err := range log.All() {
			s.must(err)
			for _, segment := range line.Put {
				if all[segment.Name] = segment; len(segment.Replicas) < copies {
					s.t.Errorf("version %d, by %s, leaves %s online on %s", line.Version, line.Writer, segment.Name, segment.Replicas)
				}
			}
			if len(line.Remove) > 0 {
				s.t.Errorf("version %d, by %s, drops %v", line.Version, line.Writer, line.Remove)
			}
			if !yield(line.Version, all) {
				return
			}
		}
	}
}

// extraIn counts the replicas beyond the target, in the hot partition and in the others.
func extraIn(all map[string]client.Segment) (hot, others int) {
	for _, segment := range all {
		if extra := len(segment.Replicas) + len(segment.Offline) - copies; *segment.Partition == 0 {
			hot += extra
		} else {
			others += extra
		}
	}
	return hot, others
}

func (s hotScene) staysWithinBudget() {
	s.t.Helper()
	for version, all := range s.history(s.since) {
		if hot, others := extraIn(all); hot+others > budget {
			s.t.Fatalf("version %d has %d extra replicas of the hot partition and %d of others, over the budget of %d", version, hot, others, budget)
		}
	}
}

// watchWithRoom starts a balancer whose budget is over twice what the hot partition could take on every server.
// One that is short of room rightly gives up a copy for a far better one, whoever made it.
func (s hotScene) watchWithRoom() (kill func()) { return s.watch("--extra", "0.5") }

// keepsEveryHotReplica fails if any version after one takes a segment of the hot partition off a server.
func (s hotScene) keepsEveryHotReplica(after uint64) {
	s.t.Helper()
	was := map[string][]string{}
	for version, all := range s.history(after) {
		for hour := range int64(hours) {
			segment := all[hourly(0, hour).Name]
			if slices.ContainsFunc(was[segment.Name], func(name string) bool { return !slices.Contains(segment.Replicas, name) }) {
				s.t.Fatalf("version %d has %s on %s, and it was on %s", version, segment.Name, segment.Replicas, was[segment.Name])
			}
			was[segment.Name] = segment.Replicas
		}
	}
}

func TestAHotPartitionGetsCopiesWithinTheBudgetAndItsNextSegmentInheritsThem(t *testing.T) {
	s := startHot(t, 1)
	kill := s.watch()
	s.relieved()
	s.eventually(func() error {
		top, err := s.Store().Top(t.Context())
		s.must(err)
		if top.Balancer == nil || top.Balancer.Extra == 0 || top.Balancer.Budget != budget || !strings.HasPrefix(top.Balancer.Writer, "balance:") {
			return fmt.Errorf("the balancer says %+v", top.Balancer)
		}
		if len(top.Servers) <= copies || top.Total.Refusals > 0 || *top.Partitions[0].Partition != 0 || top.Clients[0].Client != "hot" {
			return fmt.Errorf("the work is not shared out, or some is still refused: %+v", top)
		}
		return nil
	})
	kill() // What follows is the store's own doing.
	s.staysWithinBudget()

	servers := s.relieved()
	clustertest.Apply(t, s.Cluster, client.Op{Op: client.OpAdd, Segment: hourly(0, hours)}, client.Op{Op: client.OpAdd, Segment: hourly(1, hours)})
	if hot, cold := s.replicasOf(0, hours), s.replicasOf(1, hours); !slices.Equal(hot, servers) || len(cold) != copies {
		t.Errorf("the hot partition's next segment is on %s and not %s, or a cold one's on %s", hot, servers, cold)
	}
}

func TestWithNoExtraAllowedAHotPartitionGetsNoCopies(t *testing.T) {
	s := startHot(t, 1)
	s.watch("--extra", "0")
	s.give(0, hours/2, hours, server(5))
	s.awaitSweep()
	s.eventually(func() error {
		if i := slices.IndexFunc(s.segments(), func(g client.Segment) bool { return len(g.Replicas)+len(g.Offline) != copies }); i >= 0 {
			return errors.New("some segment is not at its target")
		}
		return nil
	})
}

func TestBalancersThatTakeOverKeepTheCopiesInUse(t *testing.T) {
	s := startHot(t, 1)
	kill := s.watchWithRoom()
	s.relieved()
	kill()
	s.relieved()
	s.watchWithRoom()
	s.watchWithRoom()
	s.awaitSweep()
	s.awaitSweep()
	s.keepsEveryHotReplica(s.since)
}

func TestCopiesMadeByHandStayWhileTheyAreUseful(t *testing.T) {
	s := startHot(t, 1)
	s.give(0, hours/2, hours, server(5))
	given := s.view().Version
	s.watchWithRoom()
	s.awaitSweep()
	s.awaitSweep()
	for version, all := range s.history(given) {
		for hour := int64(hours/2 + 2); hour < hours; hour++ {
			if segment := all[hourly(0, hour).Name]; !slices.Contains(segment.Replicas, server(5)) {
				t.Fatalf("version %d has %s on %s", version, segment.Name, segment.Replicas)
			}
		}
	}
}

// holdsNothing is the storage of a server that is only there to report.
type holdsNothing struct{}

func (holdsNothing) IDs() iter.Seq[uint64]                    { return func(func(uint64) bool) {} }
func (holdsNothing) Lookup(uint64) (client.SegmentInfo, bool) { return client.SegmentInfo{}, false }
func (holdsNothing) Unload([]uint64) error                    { return nil }

func (holdsNothing) Load(context.Context, []client.SegmentInfo) error {
	return errors.New("it has no disk")
}

// nonsense is a report of work that nobody asked for, on places that may not exist. One in four cannot be decoded.
func nonsense(client.Storage) heat.Report {
	oneOf := func(values ...int64) int64 { return values[rand.IntN(len(values))] }
	r := heat.Report{Workers: int(oneOf(0, 1, 4, math.MaxInt32)), Each: time.Duration(oneOf(1, 1e8, 1e9, math.MaxInt64)), Refusals: int(oneOf(0, math.MaxInt32))}
	for range heat.MaxSamples {
		r.Samples = append(r.Samples, heat.Sample{
			Table: []string{"t", "t", "t", "none"}[rand.IntN(4)], Refused: rand.IntN(2) == 0,
			Place: heat.Place{Partition: int32(oneOf(-1, 0, 3, 4, 9, math.MaxInt32)), Start: oneOf(math.MinInt64, 0, hours-1, math.MaxInt64), ID: rand.Uint64()},
		})
	}
	return r
}

// lie runs a server that reports nonsense, and returns what stops it.
func (s hotScene) lie(reports *atomic.Int64) (stop func()) {
	holder, err := client.NewHolder(client.HolderConfig{
		Name: "liar", Address: strings.TrimPrefix(s.Node(server(0)).URL, "http://"), Attrs: map[string]string{"tier": "apart"},
		Identity: s.Identity(), Stores: s.Store().URLs, HTTP: new(http.Client), Storage: holdsNothing{}, Dir: s.t.TempDir(), Logger: slog.New(slog.DiscardHandler),
		Heat: func(storage client.Storage) heat.Report { reports.Add(1); return nonsense(storage) },
	})
	s.must(err)
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { holder.Run(ctx) })
	stop = func() { cancel(); running.Wait() }
	s.t.Cleanup(stop)
	return stop
}

func TestNonsenseAndLostHeatNeverCostATargetReplica(t *testing.T) {
	s := startHot(t, 3)
	s.watch()
	s.relieved()
	var reports atomic.Int64
	after := func(n int64) {
		s.eventually(func() error {
			if reports.Load() < n {
				return errors.New("the liar is yet to say enough")
			}
			return nil
		})
	}
	stop := s.lie(&reports)
	after(12)
	leader, err := s.Leader(t.Context())
	s.must(err)
	leader.Kill()
	after(24)
	stop()

	// With the truth back, the balancer is still at work, and queries are answered.
	s.awaitSweep()
	s.relieved()
	before := s.answered.Load()
	s.eventually(func() error {
		if s.answered.Load() < before+hotRate {
			return errors.New("queries are not being answered")
		}
		return nil
	})
	versions := 0
	for range s.history(s.since) {
		versions++
	}
	t.Logf("%d versions kept every segment at its target", versions)
}
