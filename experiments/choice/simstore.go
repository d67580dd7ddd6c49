package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/balance"
	"github.com/tidemark/tidemark/internal/store/ops"
	"github.com/tidemark/tidemark/internal/store/servers/pick"
	"github.com/tidemark/tidemark/placement"
)

// simStore edits a fleet's snapshot with the store's own ops, and has servers load new
// replicas one at a time.
type simStore struct {
	fleet    *fleet
	nextID   placement.SegmentID
	loadTime time.Duration
	loaders  []loader // by server
	// assign, if set, chooses the servers of writers' segments in place of the writer.
	assign func(table string, segment *placement.Segment) []placement.ServerID
	// allowance is nil if writers' segments inherit no extra replicas.
	allowance *pick.Allowance
	copied    copies
	// counted has each table's replicas, as they were last counted.
	counted map[*placement.Table]int
	// unlisted has the replicas that have gone, and what it would be to load each again.
	unlisted map[replica]occasion
}

type replica struct {
	segment placement.SegmentID
	server  placement.ServerID
}

// occasion is why the balancer had a replica loaded.
type occasion int

const (
	relief   occasion = iota // An old segment goes to a server that never had it.
	moved                    // It takes the place of another replica.
	newData                  // The segment is one that a writer added during the run.
	restored                 // A writer had unlisted the replica.
	churned                  // The balancer itself had.
	occasions
)

// copies counts loads.
type copies [occasions]int

func (c copies) total() int { return c[relief] + c[moved] + c[newData] + c[restored] + c[churned] }

func (c copies) String() string {
	return fmt.Sprintf("%d (relief %d moved %d new %d restored %d churned %d)", c.total(), c[relief], c[moved], c[newData], c[restored], c[churned])
}

// note remembers the replicas that a writer's change to a segment has unlisted.
func (s *simStore) note(before, after *placement.Segment) {
	for _, id := range slices.Concat(before.Online, before.Offline) {
		if !slices.Contains(after.Online, id) && !slices.Contains(after.Offline, id) {
			s.unlisted[replica{before.ID, id}] = restored
		}
	}
}

type loader struct {
	queue []client.SegmentRef
	spent time.Duration // on the first of them
}

// write makes a writer's change, whose replicas are loaded by the time that it commits.
// One that the balancer has made impossible is refused, as the store would.
func (s *simStore) write(change client.Change) {
	body, _ := json.Marshal(change)
	parsed, err := ops.Parse(body)
	if err != nil {
		panic(err)
	}
	parsed.Allowance = s.allowance
	draft, err := parsed.Evaluate(s.fleet.snapshot, s.nextID)
	s.nextID += placement.SegmentID(parsed.Lines)
	if err != nil {
		return
	}
	delta, err := draft.Delta(func(placement.ServerID, placement.SegmentID) bool { return true })
	if err != nil {
		return
	}
	for l := range draft.ExtraLoads() {
		s.loaders[l.Server].queue = append(s.loaders[l.Server].queue, client.SegmentRef{Table: l.Table, Name: l.Segment.Name})
		s.copied[newData]++
	}
	if s.assign != nil {
		s.overrule(delta)
	}
	s.seal(delta)
}

// overrule has the rule place a writer's new segments, and leaves the others where they are.
func (s *simStore) overrule(delta *placement.Delta) {
	for _, table := range delta.Tables {
		for i := range table.Put {
			put := &table.Put[i]
			if old, found := s.fleet.snapshot.Table(table.Name).Lookup(put.Name); found {
				put.Online, put.Offline, put.Disabled = old.Online, old.Offline, old.Disabled
			} else {
				put.Online, put.Offline, put.Disabled = slices.Sorted(slices.Values(s.assign(table.Name, put))), nil, nil
			}
		}
	}
}

// layOut places every segment afresh with assign, the oldest first. It takes no time, and counts no copies.
func (s *simStore) layOut() {
	type listed struct {
		table   string
		segment *placement.Segment
	}
	var delta placement.Delta
	var all []listed
	for table := range s.fleet.snapshot.Tables() {
		put := slices.AppendSeq(make([]placement.Segment, 0, table.Len()), table.All())
		delta.Tables = append(delta.Tables, placement.TableDelta{Name: table.Name(), Drop: true, Settings: table.Settings(), Put: put})
		for i := range put {
			all = append(all, listed{table.Name(), &put[i]})
		}
	}
	slices.SortFunc(all, func(a, b listed) int { return cmp.Compare(a.segment.Start, b.segment.Start) })
	for _, l := range all {
		l.segment.Online = slices.Sorted(slices.Values(s.assign(l.table, l.segment)))
	}
	s.seal(&delta)
}

func (s *simStore) seal(delta *placement.Delta) {
	next, err := s.fleet.snapshot.Seal(delta)
	if err != nil {
		panic(err)
	}
	s.fleet.snapshot = next
}

// edits gathers the changes of one version.
type edits map[client.SegmentRef]*placement.Segment

func (s *simStore) edit(e edits, ref client.SegmentRef) *placement.Segment {
	if e[ref] == nil {
		segment, found := s.fleet.snapshot.Table(ref.Table).Lookup(ref.Name)
		if !found {
			return new(placement.Segment)
		}
		e[ref] = &segment
	}
	return e[ref]
}

func (s *simStore) commit(e edits) {
	var delta placement.Delta
	at := map[string]int{}
	for ref, segment := range e {
		if _, found := at[ref.Table]; !found {
			at[ref.Table], delta.Tables = len(delta.Tables), append(delta.Tables, placement.TableDelta{Name: ref.Table})
		}
		slices.Sort(segment.Online)
		slices.Sort(segment.Offline)
		delta.Tables[at[ref.Table]].Put = append(delta.Tables[at[ref.Table]].Put, *segment)
	}
	if len(e) > 0 {
		s.seal(&delta)
	}
}

// carryOut lists a round's steps, and queues their loads.
func (s *simStore) carryOut(steps []balance.Step) {
	e := edits{}
	for _, step := range steps {
		ref := client.SegmentRef{Table: step.Table, Name: step.Segment}
		segment := s.edit(e, ref)
		for _, name := range step.Add {
			server, _ := s.fleet.snapshot.ServerByName(name)
			segment.Offline = append(segment.Offline, server.ID)
			s.loaders[server.ID].queue = append(s.loaders[server.ID].queue, ref)
			why, again := s.unlisted[replica{segment.ID, server.ID}]
			if !again && len(step.Remove) > 0 {
				why = moved
			} else if !again && segment.ID > placement.SegmentID(s.fleet.Spec.Segments) {
				why = newData
			}
			s.copied[why]++
		}
		for _, name := range step.Remove {
			if server, _ := s.fleet.snapshot.ServerByName(name); !slices.Contains(step.Replicas, name) {
				s.unlisted[replica{segment.ID, server.ID}] = churned
			}
		}
		unlisted := func(id placement.ServerID) bool { return !slices.Contains(step.Replicas, s.fleet.Servers()[id]) }
		for _, ids := range []*[]placement.ServerID{&segment.Online, &segment.Offline, &segment.Disabled} {
			*ids = slices.DeleteFunc(*ids, unlisted)
		}
	}
	s.commit(e)
}

// load lets some time pass, and lists what has been loaded in it as online.
func (s *simStore) load(elapsed time.Duration) {
	e := edits{}
	for i := range s.loaders {
		l, id := &s.loaders[i], placement.ServerID(i)
		if s.fleet.snapshot.ServerState(id) == placement.Down {
			continue
		}
		for l.spent += elapsed; len(l.queue) > 0 && l.spent >= s.loadTime; l.queue = l.queue[1:] {
			l.spent -= s.loadTime
			segment := s.edit(e, l.queue[0])
			if at := slices.Index(segment.Offline, id); at >= 0 && !slices.Contains(segment.Disabled, id) {
				segment.Online, segment.Offline = append(segment.Online, id), slices.Delete(segment.Offline, at, at+1)
			}
		}
		if len(l.queue) == 0 {
			l.spent = 0
		}
	}
	s.commit(e)
}

// replicas counts all that are listed.
func (s *simStore) replicas() (n int) {
	counted := map[*placement.Table]int{}
	var batch placement.Batch
	for table := range s.fleet.snapshot.Tables() {
		own, known := s.counted[table]
		if !known {
			table.Scan(placement.Filter{}, &batch, func(b *placement.Batch) bool {
				for _, g := range b.Groups {
					own += int(g.To-g.From) * (len(b.Online(g)) + len(b.Offline(g)))
				}
				return true
			})
		}
		counted[table] = own
		n += own
	}
	s.counted = counted
	return n
}
