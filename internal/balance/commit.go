package balance

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"log/slog"
	"maps"
	"net/http"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
)

const (
	// stepsPerChange keeps a change small, since one writer's edit to any of its segments undoes it all.
	stepsPerChange = 100
	// maxChanges bounds the changes of one round, which are sent together. Segments that are lately written get as many again.
	maxChanges = 16
)

// HeatIDPrefix starts the id of each change that adds extra replicas for the load.
const HeatIDPrefix = "heat-"

// commit sends a round's steps. It returns an error only if trying again is useless.
func (r *runner) commit(ctx context.Context, steps []Step) error {
	// A change whose outcome is unknown does no harm: the next round plans on
	// whatever happened, and if_version stops it from landing on anything newer.
	ctx, cancel := context.WithTimeout(ctx, outageTimeout)
	defer cancel()
	// All are named before any is sent, since one that is made edits the planner's orders.
	changes := r.planner.Divide(steps)
	idPrefixes := make([]string, len(changes))
	for i, some := range changes {
		if r.planner.isForHeat(some[0]) {
			idPrefixes[i] = HeatIDPrefix
		}
	}
	var sending errgroup.Group
	for i, some := range changes {
		sending.Go(func() error { return r.send(ctx, idPrefixes[i], some) })
	}
	return sending.Wait()
}

// Divide makes changes of a round's steps.
func (p *Planner) Divide(steps []Step) (changes [][]Step) {
	var adding, forHeat, forNewHeat, removing []Step
	for _, s := range steps {
		switch {
		case len(s.Add) == 0: // It must be undone by any news of its segment, so it is no background change.
			removing = append(removing, s)
		case !p.isForHeat(s): // Those go apart, so that the log says why they were made.
			adding = append(adding, s)
		case p.written.has(ref{s.Table, s.Segment}):
			forNewHeat = append(forNewHeat, s)
		default:
			forHeat = append(forHeat, s)
		}
	}
	changes = slices.Collect(slices.Chunk(forNewHeat, len(forNewHeat)/maxChanges+1))
	for _, alike := range [][]Step{forHeat, adding, removing} {
		changes = slices.AppendSeq(changes, slices.Chunk(alike, max(stepsPerChange, len(steps)/maxChanges+1)))
	}
	return changes
}

// isForHeat reports whether all that a step adds are extra replicas, ordered for the load.
func (p *Planner) isForHeat(s Step) bool {
	ordered := p.fleet.names(p.orders[ref{table: s.Table, name: s.Segment}].add)
	return len(s.Add) > 0 && !slices.ContainsFunc(s.Add, func(server string) bool { return !slices.Contains(ordered, server) })
}

// send makes one change of some steps. If the store refuses one, it goes on without that
// step's table, so that one table never holds up another.
func (r *runner) send(ctx context.Context, idPrefix string, steps []Step) error {
	for len(steps) > 0 {
		change := changeOf(r.planner.snapshot, steps)
		change.ID = idPrefix + rand.Text()
		change.Base = change.IfVersion
		version, err := r.Store.Apply(ctx, change)
		if err == nil {
			r.sent.Lock()
			defer r.sent.Unlock()
			r.result.count(steps, version)
			for _, step := range steps {
				r.planner.Made(step)
			}
			return nil
		}
		slog.Debug("balance: a change failed", "error", err)
		reply, answered := errors.AsType[*client.Error](err)
		if !answered || reply.StatusCode >= http.StatusInternalServerError {
			return nil
		}
		var said struct {
			Code string
			Op   *int
		}
		_ = json.Unmarshal(reply.Body, &said) // Without a code, it is taken as final below.
		switch {
		case said.Op == nil && said.Code != "changed":
			return err // Such as a certificate that may not write.
		case said.Op == nil || *said.Op >= len(change.Ops):
			return nil
		case said.Code != "changed":
			r.sent.Lock()
			for i, step := range steps {
				// An op past the steps restates a table's settings, and takes the blame for its drops as a whole.
				if i == *said.Op || *said.Op >= len(steps) && step.Drop && step.Table == change.Ops[*said.Op].Table {
					r.planner.Refused(step, reply.Message)
					r.dropRefused = r.dropRefused || step.Drop
				}
			}
			r.sent.Unlock()
		}
		steps = slices.DeleteFunc(steps, func(s Step) bool { return s.Table == change.Ops[*said.Op].Table })
	}
	return nil
}

func (r *Result) count(steps []Step, version uint64) {
	r.Version = max(r.Version, version)
	for _, step := range steps {
		switch {
		case step.Drop:
			r.Dropped++
		case len(step.Add) > 0:
			r.Added += len(step.Add)
		default:
			r.Removed += len(step.Remove)
		}
	}
}

// changeOf makes a change that the store refuses unless all that the steps rest on
// is still as in the snapshot. It is never forced.
func changeOf(snapshot *placement.Snapshot, steps []Step) client.Change {
	change := client.Change{IfVersion: new(snapshot.Version()), Background: len(steps[0].Add) > 0}
	premises := map[string]map[string]string{}
	restOn := func(table, setting string) {
		if premises[table] == nil {
			premises[table] = map[string]string{}
		}
		premises[table][setting] = snapshot.Table(table).Settings()[setting]
	}
	for _, step := range steps {
		op := client.Op{Op: client.OpReplicas, Segment: client.Segment{Table: step.Table, Name: step.Segment, Replicas: step.Replicas}}
		if step.Drop {
			op.Op = client.OpDrop
			restOn(step.Table, plan.SettingRetention)
		} else if len(step.Add) == 0 {
			restOn(step.Table, plan.SettingReplicas)
			restOn(step.Table, plan.SettingPolicy)
			if snapshot.Table(step.Table).Settings()[plan.SettingAgeTiers] != "" {
				restOn(step.Table, plan.SettingAgeTiers)
			}
		}
		change.Ops = append(change.Ops, op)
	}
	// Setting a value to what it is changes nothing, but brings it under if_version.
	// So once an operator has lengthened a retention period, no drop by the old one lands.
	// It also tells the store that the drops are for retention, which it checks against a hybrid table's history.
	for _, table := range slices.Sorted(maps.Keys(premises)) {
		change.Ops = append(change.Ops, client.Op{Op: client.OpTable, Segment: client.Segment{Table: table}, Settings: premises[table]})
	}
	return change
}
