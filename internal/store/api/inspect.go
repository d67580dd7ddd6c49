package api

import (
	"maps"
	"reflect"
	"slices"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/protocol/logentry"
	"github.com/tidemark/tidemark/internal/store/log/history"
	"github.com/tidemark/tidemark/internal/store/log/lines"
	"github.com/tidemark/tidemark/internal/store/refusal"
	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
)

// maxSegmentChanges bounds the versions that a look-up lists.
const maxSegmentChanges = 20

func (a *API) segment(c call) error {
	ref := history.Ref{Table: c.query.Get("table"), Name: c.query.Get("segment")}
	if ref.Table == "" || ref.Name == "" {
		return refusal.New(refusal.Malformed, "parameters table and segment are both needed")
	}
	at, err := a.earlier(c, func(other history.Ref) bool { return other == ref })
	if err != nil {
		return err
	}
	defer at.Close()
	snapshot := at.Snapshot
	entries, head := a.History.All()
	found := client.Location{Version: snapshot.Version(), Leaving: leavingCopies(head, ref)} // The log gives no earlier ledger back.
	if s, ok := snapshot.Table(ref.Table).Lookup(ref.Name); ok {
		found.Segment = new(lines.Segment(ref.Table, &s, lines.NamesIn(snapshot)))
		found.Bounds = lines.Bounds(s.Bounds)
		var problems map[string]string
		if len(s.Offline) > 0 && !c.query.Has("version") {
			problems = a.problems(c.Context(), ref)
		}
		for i, id := range slices.Concat(s.Online, s.Offline) {
			server, _ := snapshot.Server(id)
			replica := client.Replica{Server: lines.Server(server), State: client.Offline, Disabled: slices.Contains(s.Disabled, id)}
			if i >= len(s.Online) {
				replica.Problem = problems[server.Name]
			} else {
				replica.State, replica.Barred = client.Online, !plan.RequirementOf(snapshot.Table(ref.Table).Settings()).AllowsSome(server.Attrs)
				found.Available = found.Available || server.State() != placement.Down && !replica.Barred
			}
			found.Replicas = append(found.Replicas, replica)
		}
	}
	found.Changes, err = rewinding(a, c, func() ([]client.LogLine, error) {
		return changesTo(ref, entries, snapshot.Version(), lines.LogNames(head, entries))
	})
	if err != nil {
		return err
	}
	if found.Segment == nil && len(found.Changes)+len(found.Leaving) == 0 {
		return refusal.New(refusal.NotFound, "table %q has no segment %q, and the log mentions none", ref.Table, ref.Name)
	}
	return c.reply(found)
}

// changesTo lists the latest entries, up to a version, that touched a segment.
func changesTo(ref history.Ref, entries []logentry.Entry, upTo uint64, name lines.Names) (changes []client.LogLine, _ error) {
	for _, e := range slices.Backward(entries) {
		if e.Version > upTo {
			continue
		}
		step, err := history.Scan(e)
		if err != nil {
			return nil, err
		}
		if step.Touches(ref) {
			changes = append(changes, lines.Excerpt(step, ref, name))
		}
		if len(changes) == maxSegmentChanges {
			break
		}
	}
	return changes, nil
}

func (a *API) diff(c call) error {
	from, err := c.requiredVersion("from")
	if err != nil {
		return err
	}
	later, latest, err := a.after(c, "to")
	if err != nil {
		return err
	}
	to := latest.Version() - uint64(len(later))
	if from > to {
		return refusal.New(refusal.Invalid, "version %d is later than version %d", from, to)
	}
	entries, head, err := a.since(from)
	if err != nil {
		return err
	}
	past, err := history.Sort(c.Context(), entries[:to-from], func(history.Ref) bool { return true }, a.Dir)
	if err != nil {
		return err
	}
	defer past.Close()
	at, err := a.rewind(c, latest, later, past.MayHave)
	if err != nil {
		return err
	}
	defer at.Close()
	return c.stream(to, func(out *stream) (failed error) {
		fleetDifferences(past, at.Snapshot, func(d client.Difference) bool {
			failed = out.value(d)
			return failed == nil
		})
		if failed != nil {
			return failed
		}
		return writeSegmentDifferences(out, past, at, lines.LogNames(head, entries))
	})
}

// fleetDifferences yields those of servers and tables.
func fleetDifferences(past *history.Sorted, now *placement.Snapshot, yield func(client.Difference) bool) {
	for _, id := range slices.Sorted(maps.Keys(past.Servers)) {
		after, exists := now.Server(id)
		pair := pairOf(past.Servers[id], &after, exists, func(s *placement.Server) client.Server { return lines.Server(*s) })
		if pair != nil && !yield(client.Difference{Server: pair}) {
			return
		}
	}
	for _, table := range slices.Sorted(maps.Keys(past.Tables)) {
		var before *placement.Attrs
		if settings := past.Tables[table]; settings != nil {
			before = &settings
		}
		pair := pairOf(before, new(now.Table(table).Settings()), now.Table(table) != nil, func(s *placement.Attrs) client.Table {
			return client.Table{Name: table, Settings: maps.Collect(maps.All(*s))}
		})
		if pair != nil && !yield(client.Difference{Table: pair}) {
			return
		}
	}
}

func writeSegmentDifferences(out *stream, past *history.Sorted, now *history.Earlier, name lines.Names) error {
	for ref, before := range past.Segments() {
		after, exists, err := now.Lookup(ref)
		if err != nil {
			return err
		}
		show := func(s *placement.Segment) client.Segment { return lines.Segment(ref.Table, s, name) }
		d := client.Difference{Segment: pairOf(before, &after, exists, show), OtherData: before != nil && exists && before.ID != after.ID}
		if d.Segment == nil && d.OtherData {
			d.Segment = &client.Pair[client.Segment]{Before: new(show(before)), After: new(show(&after))}
		}
		if d.Segment == nil {
			continue
		}
		if err := out.value(d); err != nil {
			return err
		}
	}
	return past.Err()
}

// pairOf shows a thing at two versions, or returns nil if it looks the same.
func pairOf[T, Line any](before, after *T, exists bool, show func(*T) Line) *client.Pair[Line] {
	pair := new(client.Pair[Line])
	if before != nil {
		pair.Before = new(show(before))
	}
	if exists {
		pair.After = new(show(after))
	}
	if reflect.DeepEqual(pair.Before, pair.After) {
		return nil
	}
	return pair
}
