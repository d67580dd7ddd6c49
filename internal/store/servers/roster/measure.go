package roster

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tidemark/tidemark/bounds"
	"github.com/tidemark/tidemark/internal/backoff"
	"github.com/tidemark/tidemark/internal/store/upgrade"
	"github.com/tidemark/tidemark/placement"
)

// Most segments get their bounds in the change that loads them. This file has the others measured:
// those from before the table named its columns, and those whose servers were away or failed at it.
// An order for a replica that is held already loads nothing, and its confirmation brings the bounds.

const (
	// measuredAtOnce is how many replicas one server is asked about in one order, and measureWait how long it may take.
	measuredAtOnce = 32
	measureWait    = 5 * time.Minute
)

// measureBackoff paces a table that stays short of bounds, as it does for good on engines that measure nothing.
var measureBackoff = backoff.Policy{First: time.Second, Longest: 10 * time.Minute}

// unmeasured is a table that may have segments which lack its bounds.
type unmeasured struct {
	columns  string
	due      time.Time
	failures int
}

// noteUnmeasured follows a delta to a table.
func (l *lead) noteUnmeasured(table *placement.Table, td *placement.TableDelta) {
	columns := table.Settings()[bounds.Setting]
	if l == nil || columns == "" || l.unmeasured[table.Name()].columns == columns {
		return
	}
	lacks := func(s placement.Segment) bool { return s.ToMeasure(table.Settings()) != "" }
	if td.Settings != nil || td.Take || slices.ContainsFunc(td.Put, lacks) {
		l.unmeasured[table.Name()] = unmeasured{columns: columns}
		signal(l.wakeMeasure)
	}
}

func (r *Roster) measureLoop(ctx context.Context, l *lead) {
	snapshot, _ := r.unmeasuredTables(l)
	for table := range snapshot.Tables() {
		if columns := table.Settings()[bounds.Setting]; columns != "" {
			r.measureLater(l, table.Name(), unmeasured{columns: columns})
		}
	}
	for {
		_, tables := r.unmeasuredTables(l)
		for name, table := range tables {
			if time.Now().After(table.due) && !r.measureTable(ctx, l, name) {
				table.failures++
				table.due = time.Now().Add(measureBackoff.Pause(table.failures))
				r.measureLater(l, name, table)
			}
		}
		var again <-chan time.Time
		if len(tables) > 0 {
			again = time.After(measureBackoff.First)
		}
		select {
		case <-ctx.Done():
			return
		case <-l.wakeMeasure:
		case <-again:
		}
	}
}

func (r *Roster) unmeasuredTables(l *lead) (*placement.Snapshot, map[string]unmeasured) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.snapshot, maps.Clone(l.unmeasured)
}

// measureLater leaves alone a table that has since been noted with other columns, which is due at once.
func (r *Roster) measureLater(l *lead, name string, table unmeasured) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if noted, is := l.unmeasured[name]; !is || noted.columns == table.columns {
		l.unmeasured[name] = table
	}
}

// measureTable makes one pass over a table, and reports whether it left no segment without bounds.
func (r *Roster) measureTable(ctx context.Context, l *lead, name string) bool {
	r.mu.Lock()
	delete(l.unmeasured, name) // Any later version notes it again.
	snapshot := r.snapshot
	r.mu.Unlock()

	table, lacking := snapshot.Table(name), 0
	columns := table.Settings()[bounds.Setting]
	table.Scan(placement.Filter{}, new(placement.Batch), func(b *placement.Batch) bool {
		var rounds [][]Load
		asked := map[placement.ServerID]int{}
		for i := 0; i < b.Len() && columns != ""; i++ {
			if b.Growing(i) || b.Bounds(i).Columns() == columns {
				continue
			}
			lacking++
			segment := b.Segment(i)
			server, found := anyHolder(snapshot, &segment)
			if !found {
				continue
			}
			round := asked[server] / measuredAtOnce
			asked[server]++
			if round == len(rounds) {
				rounds = append(rounds, nil)
			}
			rounds[round] = append(rounds[round], Load{Server: server, Table: name, Segment: &segment, Settings: table.Settings()})
		}
		for _, loads := range rounds {
			lacking -= r.measure(ctx, l, loads)
		}
		return ctx.Err() == nil
	})
	return lacking == 0
}

// anyHolder draws a server that can be asked about a segment. Chance keeps a faulty one from being asked at every pass.
func anyHolder(snapshot *placement.Snapshot, segment *placement.Segment) (placement.ServerID, bool) {
	able := slices.DeleteFunc(slices.Clone(segment.Online), func(id placement.ServerID) bool {
		server, _ := snapshot.Server(id)
		return server.External || !server.Heard()
	})
	if len(able) == 0 {
		return 0, false
	}
	return able[rand.IntN(len(able))], true
}

// measure asks servers about replicas of one table, records their answers in one version, and counts the segments that gained bounds.
func (r *Roster) measure(ctx context.Context, l *lead, loads []Load) (recorded int) {
	// A pass is long, and an order would bring back a replica that has left. This also builds the name index while no change waits.
	latest, _ := r.unmeasuredTables(l)
	loads = slices.DeleteFunc(loads, func(load Load) bool {
		_, online := load.onlineIn(latest)
		return !online
	})
	ticket := r.Load(loads, true)
	defer ticket.Release()
	waiting, cancel := context.WithTimeout(ctx, measureWait)
	defer cancel()
	_ = ticket.Wait(waiting) // Those that have answered count.

	found := map[*Load]bounds.Set{}
	for i := range loads {
		if set := r.Report(loads[i].Server, loads[i].Segment.ID).Bounds; set != "" {
			found[&loads[i]] = set
		}
	}
	if len(found) == 0 {
		return 0
	}
	_, err := l.commit(ctx, Writer, func(head *placement.Snapshot) (*placement.Delta, error) {
		if err := upgrade.Require(head, upgrade.Format7, "recording bounds"); err != nil { // An early release took any setting.
			return nil, err
		}
		a := newAmendment(head)
		recorded = 0
		for load, set := range found {
			if segment, online := load.onlineIn(head); online && segment.ToMeasure(head.Table(load.Table).Settings()) == set.Columns() {
				segment.Bounds = set
				a.put(load.Table, &segment)
				recorded++
			}
		}
		return a.finish(), nil
	})
	if err != nil {
		return 0
	}
	return recorded
}

// onlineIn returns the load's segment as a snapshot has it, if that has the same data online on the load's server.
func (l *Load) onlineIn(snapshot *placement.Snapshot) (placement.Segment, bool) {
	segment, _ := snapshot.Table(l.Table).Lookup(l.Segment.Name)
	return segment, segment.ID == l.Segment.ID && slices.Contains(segment.Online, l.Server)
}
