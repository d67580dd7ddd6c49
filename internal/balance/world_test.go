package balance

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/heat"
	"github.com/tidemark/tidemark/internal/retention"
	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
)

// world stands in for the store and its servers. A round takes a second, and a
// load one round. It fails the test if a step ever costs a replica that was needed.
type world struct {
	t    testing.TB
	head *placement.Snapshot
	// broken servers finish no load.
	broken map[serverID]bool
	// failing says that they report their loads as failed, and do not just hang.
	failing                 bool
	added, removed, dropped int
	// heat, if set, gives each round's reports.
	heat func() heat.Second
	// hot is the partition that a demand is on.
	hot int32
	// behind is how many of its newest segments the demand passes over.
	behind int
	// away are the servers of an outage. Their replicas count towards a target, beside two that run.
	away     []serverID
	date     time.Time // By which segments are aged.
	lastID   placement.SegmentID
	unsealed map[string][]placement.Segment // By table.
	// These save reading a table that has not changed. loadless has those with no replica offline.
	loadless map[string]*placement.Table
	reported map[demandOn]heat.Second
}

// newWorld has a server for each of sites, which are "zone" or "zone/tier".
func newWorld(t testing.TB, sites ...string) *world {
	w := &world{t: t, head: placement.Empty(0), broken: map[serverID]bool{}, unsealed: map[string][]placement.Segment{}, loadless: map[string]*placement.Table{}, reported: map[demandOn]heat.Second{}}
	w.join(sites...)
	return w
}

func plain(servers int) []string { return make([]string, servers) }

func newPlanner() *Planner { return NewPlanner(Defaults.Limits) }

func (w *world) seal(d placement.Delta) {
	w.t.Helper()
	next, err := w.head.Seal(&d)
	if err != nil {
		w.t.Fatal(err)
	}
	w.head = next
	clear(w.reported)
}

func (w *world) join(sites ...string) {
	for _, at := range sites {
		id := w.head.NextServerID()
		zone, tier, _ := strings.Cut(at, "/")
		labels := placement.Attrs{"zone": zone, "tier": tier}
		maps.DeleteFunc(labels, func(_, value string) bool { return value == "" })
		w.seal(placement.Delta{Servers: []placement.Server{{ID: id, Name: fmt.Sprint("s", id), Alive: true, Attrs: labels}}})
	}
}

func (w *world) edit(how func(*placement.Server), ids ...serverID) {
	for _, id := range ids {
		s, _ := w.head.Server(id)
		how(&s)
		w.seal(placement.Delta{Servers: []placement.Server{s}})
	}
}

func kill(s *placement.Server)     { s.Alive = false }
func revive(s *placement.Server)   { s.Alive = true }
func drain(s *placement.Server)    { s.Declared = placement.Draining }
func outsider(s *placement.Server) { s.External = true }

func (w *world) set(table, settings string) {
	attrs := placement.Attrs{}
	for setting := range strings.FieldsSeq(settings) {
		key, value, _ := strings.Cut(setting, "=")
		attrs[key] = value
	}
	w.seal(placement.Delta{Tables: []placement.TableDelta{{Name: table, Settings: attrs}}})
}

func (w *world) put(table string, segments ...placement.Segment) {
	for i := range segments {
		if segments[i].ID == 0 {
			w.lastID++
			segments[i].ID = w.lastID
		}
		slices.Sort(segments[i].Online)
		slices.Sort(segments[i].Offline)
	}
	w.seal(placement.Delta{Tables: []placement.TableDelta{{Name: table, Put: segments}}})
}

// fill adds n segments in four partitions.
func (w *world) fill(table string, n int, where func(i int) []serverID) {
	segments := make([]placement.Segment, n)
	for i := range segments {
		segments[i] = placement.Segment{Name: fmt.Sprint("g", int(w.lastID)+i), Start: int64(i), End: int64(i + 1), Partition: int32(i % 4), Online: where(i)}
	}
	w.put(table, segments...)
}

// ring puts each segment on so many neighbours among the first servers.
func ring(servers, replicas int) func(int) []serverID {
	return func(i int) (ids []serverID) {
		for k := range replicas {
			ids = append(ids, serverID((i+k)%servers))
		}
		return ids
	}
}

func on(ids ...serverID) func(int) []serverID {
	return func(int) []serverID { return slices.Clone(ids) }
}

func (w *world) usable(ids []serverID) int {
	return count(ids, func(id serverID) bool { return w.head.ServerState(id) != placement.Down })
}

// standing counts the replicas that meet a target.
func (w *world) standing(ids []serverID) int {
	if w.usable(ids) < 2 {
		return w.usable(ids)
	}
	return w.usable(ids) + len(ids) - len(without(ids, w.away))
}

// round has every planner plan on the same version. As with if_version, the first to write wins.
func (w *world) round(budget int, planners ...*Planner) (busy bool) {
	w.t.Helper()
	w.finishLoads()
	base, written := w.head, map[ref]bool{}
	for _, p := range planners {
		p.Observe(base, time.Second)
		if w.heat != nil {
			p.Feel(w.heat())
		}
		failing := map[string]int{}
		for id := range w.broken {
			failing[fmt.Sprint("s", id)] = p.fleet.servers[id].loading * ifSo(w.failing)
		}
		p.Failing(failing)
		steps := p.Next(budget)
		if len(steps) > budget {
			w.t.Fatalf("%d steps on a budget of %d", len(steps), budget)
		}
		for _, step := range steps {
			if !written[ref{step.Table, step.Segment}] {
				written[ref{step.Table, step.Segment}] = true
				s, _ := base.Table(step.Table).Lookup(step.Segment)
				w.stage(step, s)
				p.Made(step)
			}
		}
		w.flush()
		busy = busy || p.Status().Busy()
	}
	return busy
}

func (w *world) apply(step Step, s placement.Segment) {
	w.t.Helper()
	w.stage(step, s)
	w.flush()
}

// stage checks a step, and leaves it to be sealed with others.
func (w *world) stage(step Step, s placement.Segment) {
	w.t.Helper()
	if step.Drop {
		w.dropped++
		w.seal(placement.Delta{Tables: []placement.TableDelta{{Name: step.Table, Remove: []string{s.Name}}}})
		return
	}
	var ids []serverID
	for _, name := range step.Replicas {
		server, _ := w.head.ServerByName(name)
		ids = append(ids, server.ID)
	}
	listed := listingOf(&s).all()
	added, removed := without(ids, listed), without(listed, ids)
	w.added += len(added)
	w.removed += len(removed)

	rules := rulesOf(w.head.Table(step.Table))
	if stages, _ := plan.ReadStages(w.head.Table(step.Table).Settings()); stages != nil {
		// A planner's date may be behind, so the floor is the least of the segment's stage and those before it.
		for _, stage := range stages[:retention.StageOf(stages, s.End, w.date)+1] {
			rules.Replicas = min(rules.Replicas, stage.Replicas)
		}
	}
	if rules.Everywhere {
		rules.Replicas = 0
		for server := range w.head.Servers() {
			rules.Replicas += ifSo(server.State() == placement.Up)
			// The floor alone would let a draining server's replica stand in for this one.
			if server.State() == placement.Up && slices.Contains(removed, server.ID) {
				w.t.Fatalf("%+v took a replica from %s, which is up", step, server.Name)
			}
		}
	}
	whole := func() int {
		if !rules.strict {
			return 0
		}
		return w.standing(w.head.Table(step.Table).Holders(s.Partition, nil))
	}
	hadWhole, had := whole(), w.standing(s.Online)
	s.Online, s.Disabled = without(s.Online, removed), without(s.Disabled, removed)
	s.Offline = append(without(s.Offline, removed), added...)
	// Only the check of whole partitions needs a version for each step.
	if w.unsealed[step.Table] = append(w.unsealed[step.Table], s); rules.strict {
		w.flush()
	}
	if w.standing(s.Online) < min(had, rules.Replicas-len(s.Disabled)) || len(s.Online) == 0 && had > 0 {
		w.t.Fatalf("%+v left %+v, which had %d usable replicas", step, s, had)
	}
	if rules.strict && whole() < min(hadWhole, rules.Replicas) {
		w.t.Fatalf("%+v left %d servers with the whole partition, of %d", step, whole(), hadWhole)
	}
}

// flush seals the steps that are staged.
func (w *world) flush() {
	for table, segments := range w.unsealed {
		w.put(table, segments...)
	}
	clear(w.unsealed)
}

func (w *world) finishLoads() {
	for table := range w.head.Tables() {
		if w.loadless[table.Name()] == table {
			continue
		}
		loading := loadingIn(table)
		if len(loading) == 0 {
			w.loadless[table.Name()] = table
		}
		var loaded []placement.Segment
		for _, s := range loading {
			done := slices.DeleteFunc(without(s.Offline, s.Disabled), func(id serverID) bool {
				return w.broken[id] || w.head.ServerState(id) == placement.Down
			})
			if len(done) > 0 {
				s.Online, s.Offline = slices.Concat(s.Online, done), without(s.Offline, done)
				loaded = append(loaded, s)
			}
		}
		if len(loaded) > 0 {
			w.put(table.Name(), loaded...)
		}
	}
}

// loadingIn decodes only the segments that have a replica offline.
func loadingIn(table *placement.Table) (loading []placement.Segment) {
	table.Scan(placement.Filter{}, new(placement.Batch), func(b *placement.Batch) bool {
		for _, g := range b.Groups {
			for i := g.From; i < g.To && len(b.Offline(g)) > 0; i++ {
				loading = append(loading, b.Segment(int(i)))
			}
		}
		return true
	})
	return loading
}

// settle runs rounds until no planner is busy, and returns the first one's problems.
func (w *world) settle(planners ...*Planner) string {
	w.t.Helper()
	if len(planners) == 0 {
		planners = []*Planner{newPlanner()}
	}
	for range 5000 {
		if !w.round(50, planners...) {
			return strings.Join(planners[0].Status().Problems, "\n")
		}
	}
	w.t.Fatalf("it never settles: %+v, after adding %d and removing %d", planners[0].Status(), w.added, w.removed)
	return ""
}

// weights counts each server's replicas.
func (w *world) weights() []int {
	weights := make([]int, w.head.NextServerID())
	for table := range w.head.Tables() {
		for s := range table.All() {
			for _, id := range listingOf(&s).all() {
				weights[id]++
			}
		}
	}
	return weights
}

// want compares the replicas added and removed so far, and what each server has.
func (w *world) want(want string) {
	w.t.Helper()
	if got := fmt.Sprintf("+%d -%d %v", w.added, w.removed, w.weights()); got != want {
		w.t.Fatalf("got %s, want %s", got, want)
	}
}

// wantAbout lets each server be off by the tenth that levelling tolerates.
func (w *world) wantAbout(added, removed int, weights ...int) {
	w.t.Helper()
	near := func(got, want int) bool { return max(got-want, want-got) <= want/10 }
	if w.added != added || w.removed != removed || !slices.EqualFunc(w.weights(), weights, near) {
		w.want(fmt.Sprintf("+%d -%d about %v", added, removed, weights))
	}
}

func (w *world) says(got, want string) {
	w.t.Helper()
	if !strings.Contains(got, want) || want == "" && got != "" {
		w.t.Fatalf("it says %q, want %q", got, want)
	}
}
