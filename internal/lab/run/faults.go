package run

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/internal/lab/check/recording"
	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/jsonl"
	"github.com/tidemark/tidemark/internal/lab/workload/gen"
	"github.com/tidemark/tidemark/internal/lab/workload/trace"
)

// checkFaults refuses, before anything is changed, a schedule that could not be carried out.
func (r *runner) checkFaults() error {
	if len(r.Trace.Faults) == 0 {
		return nil
	}
	if r.Cluster == nil {
		return errors.New("the trace has faults, and only a cluster given by its folder takes them")
	}
	m := r.Cluster.Manifest()
	for i, f := range r.Trace.Faults {
		if role, index := f.Target.Split(); index >= len(nodesOf(m, role)) {
			return fmt.Errorf("fault %d: the cluster has no %s", i+1, f.Target)
		}
		if f.Kind.Cuts() && !m.Faults {
			return fmt.Errorf("fault %d is a cut, which needs a cluster started with --faults", i+1)
		}
		if f.Kind == trace.Delay && !m.Fronts {
			return fmt.Errorf("fault %d is a delay, which needs a cluster started for a drill that has one", i+1)
		}
		if (f.Kind == trace.Slow || f.Kind == trace.Narrow || f.Kind == trace.Far) && !m.Links {
			return fmt.Errorf("fault %d is a slow link, which needs a cluster started by lab bench", i+1)
		}
	}
	return nil
}

func nodesOf(m cluster.Manifest, role trace.Role) []cluster.NodeInfo {
	return map[trace.Role][]cluster.NodeInfo{trace.Store: m.Stores, trace.Router: m.Routers, trace.Server: m.Servers, trace.Engine: m.Engines, trace.Balancer: m.Balancers}[role]
}

// Aim has random faults choose among the nodes of a cluster.
func Aim(h *gen.Havoc, m cluster.Manifest) {
	h.Stores, h.Routers, h.Servers, h.Engines, h.Balancers = len(m.Stores), len(m.Routers), len(m.Servers), len(m.Engines), len(m.Balancers)
	if len(h.Kinds) == 0 && m.Links {
		h.Kinds = trace.CombinedFaults
	}
}

// injector keeps faults within the fault model. The schedule alone cannot,
// since it does not know how long a member takes to return.
type injector struct {
	*runner
	out *jsonl.Writer
	// members is shared by faults of members. A restore or a swap has it alone.
	members sync.RWMutex
	// badDisk is held until a member that lost its disk has caught up.
	badDisk sync.Mutex
	// witness is shared by faults of router 0. A restore has it alone, so that
	// there is a router to roll forward from.
	witness sync.RWMutex
}

// inject carries out the schedule, and records each fault as it really happened.
func (r *runner) inject(ctx context.Context) error {
	out, err := r.dir.Create(recording.Faults)
	if err != nil {
		return err
	}
	in := &injector{runner: r, out: out}
	group, ctx := errgroup.WithContext(ctx)
	for _, f := range r.Trace.Faults {
		group.Go(func() error {
			if !r.sleepUntil(ctx, f.At) {
				return ctx.Err()
			}
			return in.inTurn(ctx, f)
		})
	}
	return errors.Join(group.Wait(), out.Close())
}

func (in *injector) inTurn(ctx context.Context, f trace.Fault) error {
	var locks []sync.Locker
	switch role, index := f.Target.Split(); {
	case f.Kind == trace.Restore:
		locks = []sync.Locker{&in.members, &in.witness}
	case f.Kind == trace.Swap:
		locks = []sync.Locker{&in.members}
	case role == trace.Store && f.Kind.LosesDisk():
		locks = []sync.Locker{&in.badDisk, in.members.RLocker()}
	case role == trace.Store:
		locks = []sync.Locker{in.members.RLocker()}
	case role == trace.Router && index == 0:
		locks = []sync.Locker{in.witness.RLocker()}
	}
	for _, lock := range locks {
		lock.Lock()
		defer lock.Unlock()
	}
	if f.Kind == trace.Restore {
		return in.aroundRestore(ctx, func() (cluster.Injected, error) { return in.carryOut(ctx, f) })
	}
	_, err := in.carryOut(ctx, f)
	return err
}

func (in *injector) carryOut(ctx context.Context, f trace.Fault) (cluster.Injected, error) {
	role, index := f.Target.Split()
	m := in.Cluster.Manifest()
	if role == trace.Router && f.Kind.Silences() {
		defer in.driver.Skip(m.Routers[index].Name)()
	}
	if role == trace.Router && f.Kind.Sickens() {
		defer in.steerByReadiness(ctx, m.Routers[index])()
	}
	did, err := in.Cluster.Inject(ctx, string(f.Kind), string(f.Target), f.For.Duration())
	if err != nil {
		return did, fmt.Errorf("%s %s: %w", f.Kind, f.Target, err)
	}
	in.say("%.1f to %.1f s: %s %v", in.at(did.Began).Duration().Seconds(), in.at(did.Ended).Duration().Seconds(), f.Kind, did.Nodes)
	if role == trace.Engine { // To the rest of the cluster, an engine's fault is its server's.
		did.Nodes = append(did.Nodes, m.Servers[index].Name)
	}
	in.out.Add(recording.Fault{Kind: f.Kind, Nodes: did.Nodes, Began: in.at(did.Began), InForce: in.at(did.InForce), Undoing: in.at(did.Undoing), Ended: in.at(did.Ended)})
	for _, member := range m.Stores {
		if (f.Kind.LosesDisk() || f.Kind.IsUpkeep()) && err == nil && slices.Contains(did.Nodes, member.Name) {
			_, err = in.awaitNodes(ctx, []string{member.URL}, in.header.Version)
		}
	}
	return did, err
}
