package check

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/check/model"
	"github.com/tidemark/tidemark/internal/lab/check/recording"
)

// requests is what writers asked to have out of service, which needs no fault to explain it.
type requests struct {
	offline map[replicaRef]bool
	written map[uint64]bool // Versions that a writer made, in which a server's state is its word.
}

type replicaRef struct {
	segment *model.Segment
	server  *model.Server
}

func (c *checker) readWrites() (err error) {
	c.writes, err = recording.ReadAll[recording.Write](c.shards[0].Dir, recording.Writes)
	for _, t := range c.tasks {
		if t.Kind == recording.ChangeTask && t.Version != 0 {
			c.writes = append(c.writes, t.Write)
		}
	}
	var marks []mark
	for _, w := range c.writes {
		if w.Version != 0 {
			marks = append(marks, mark{w.Done, w.Version})
		}
	}
	c.acks = newTimeline(marks)
	slices.SortFunc(c.writes, func(a, b recording.Write) int { return cmp.Compare(a.Version, b.Version) })
	return err
}

// readStore builds the model, and checks the log against the writes.
func (c *checker) readStore() error {
	first := c.shards[0]
	c.model = model.New(first.Version)
	c.asked = requests{map[replicaRef]bool{}, map[uint64]bool{first.Version: true}}
	for table, values := range first.Settings {
		c.model.SetSettings(table, values)
	}
	for s, err := range recording.Read[client.Server](first.Dir, recording.Servers) {
		if err != nil {
			return err
		}
		c.model.SetServer(s.Name, s.State)
		c.model.Server(s.Name).External = s.External
		c.model.Server(s.Name).Labels = map[string]string{"zone": s.Zone, "tier": s.Tier}
	}
	for s, err := range recording.Read[client.Segment](first.Dir, recording.Placement) {
		if err != nil {
			return err
		}
		c.report.Segments++
		c.model.Put(s)
		c.askOffline(s.Table, s.Name, s.Offline...)
	}
	byID := make(map[string]*recording.Write, len(c.writes))
	for i := range c.writes {
		byID[c.writes[i].ID] = &c.writes[i]
	}
	logged := map[string]uint64{}
	restores, err := recording.ReadAll[recording.Restored](first.Dir, recording.Restores)
	if err != nil {
		return err
	}
	restored := restores
	restoreUpTo := func(version uint64) {
		for ; len(restores) > 0 && restores[0].Version < version; restores = restores[1:] {
			c.applyRestore(restores[0])
		}
	}
	for line, err := range recording.Read[client.LogLine](first.Dir, recording.Log) {
		if err != nil {
			return err
		}
		restoreUpTo(line.Version)
		if line.Version != c.model.Head+1 {
			c.flag(Durable, "the log goes from version %d to %d", c.model.Head, line.Version)
			if line.Version <= c.model.Head {
				continue
			}
		}
		c.model.Apply(line)
		c.report.Versions++
		if byBalancer(line) {
			c.balancing = append(c.balancing, touches{line.Version, touched(line), forHeat(line)})
		}
		if t := c.taskOf(line); t != nil {
			c.noteTaskLine(t, line, logged)
		} else {
			c.checkLine(line, byID[line.ID], logged)
		}
	}
	restoreUpTo(model.Forever)
	c.checkSourcesReturn(restored)
	c.checkWrites(logged)
	c.model.Index()
	return nil
}

func (c *checker) askOffline(table, segment string, servers ...string) {
	for _, server := range servers {
		c.asked.offline[replicaRef{c.model.Segment(table, segment), c.model.Server(server)}] = true
	}
}

// checkLine judges the line that has just become the model's head.
func (c *checker) checkLine(line client.LogLine, w *recording.Write, logged map[string]uint64) {
	defer c.noteDonors(line)
	if line.ID == "" {
		c.checkObservation(line)
		return
	}
	if earlier, twice := logged[line.ID]; twice {
		c.flag(Durable, "change %s was applied at both version %d and %d", line.ID, earlier, line.Version)
		return
	}
	logged[line.ID] = line.Version
	c.noteWritten(line)
	if w != nil {
		c.checkEffect(w, line)
		return
	}
	for _, s := range line.Put { // Another client's change: its word stands.
		c.askOffline(s.Table, s.Name, s.Offline...)
	}
}

// noteWritten records that a writer made the line, and not the store itself.
func (c *checker) noteWritten(line client.LogLine) {
	c.asked.written[line.Version] = true
	for name := range line.Servers {
		// A real server enters the log by registering, which is the store's own version.
		if server := c.model.Server(name); len(server.States) == 1 {
			server.External = true
		}
	}
}

func (c *checker) checkWrites(logged map[string]uint64) {
	for i := range c.writes {
		w := &c.writes[i]
		version, inLog := logged[w.ID]
		switch {
		case w.Rejected && inLog:
			c.flag(Durable, "change %s was rejected (%s), yet is in the log at version %d", w.ID, w.Error, version)
		case w.Rejected:
		case w.Version == 0:
			c.flag(Unexplained, "change %s, sent at %.3f s, was never acknowledged: %s", w.ID, seconds(w.Sent), w.Error)
		case version != w.Version:
			c.flag(Durable, "change %s was acknowledged at version %d, but the log has it at %d (0 is nowhere)", w.ID, w.Version, version)
		default:
			if earlier := c.acks.before(w.Sent); earlier.version >= w.Version {
				c.flag(Durable, "change %s got version %d, though %d was acknowledged before it was sent", w.ID, w.Version, earlier.version)
			}
		}
	}
}

// checkObservation judges a version that no writer asked for. It may only say
// which servers and replicas are up, and needs a fault to say that one is not. It may
// also give back a source that a restore could not find.
func (c *checker) checkObservation(line client.LogLine) {
	c.report.Observed++
	c.report.ObservedSegments += len(line.Put)
	if len(line.Remove) > 0 {
		c.flag(Durable, "version %d removes %s, and no change asked for it", line.Version, line.Remove[0].Name)
	}
	lost := map[string]string{}
	for _, s := range line.Put {
		before := c.stateAt(client.SegmentRef{Table: s.Table, Name: s.Name}, line.Version-1)
		if before != nil && c.regains(s, line.Version-1) {
			before.Content = model.ContentOf(s)
		}
		if !sameListing(before, c.stateAt(client.SegmentRef{Table: s.Table, Name: s.Name}, line.Version)) {
			c.flag(Durable, "version %d alters %s, and no change asked for it", line.Version, s.Name)
			continue
		}
		for _, server := range s.Offline {
			if before.online[server] && !c.fellBehind(s, server, line.Version) {
				lost[server] = "its replica of " + s.Name + " offline"
			}
		}
	}
	for name, state := range line.Servers {
		if was := c.model.Server(name).At(line.Version - 1); state == client.Down && was.State != client.Down && was.State != "" {
			lost[name] = "it down"
		} else if state == client.Down && c.asked.written[was.Since] {
			c.asked.written[line.Version] = true
		}
	}
	for _, server := range slices.Sorted(maps.Keys(lost)) {
		if when := c.committed(line.Version); !c.schedule.nodes[server].troubled.meets(when.from, when.to) {
			c.flag(Unexplained, "%s had no fault, yet version %d marks %s, after %.3f s", server, line.Version, lost[server], seconds(when.from))
		}
	}
}

// committed bounds when a version was committed, by the writes around it.
// The log's own times are on another machine's clock.
func (c *checker) committed(version uint64) span {
	when := span{-1 << 60, 1 << 60}
	i, _ := slices.BinarySearchFunc(c.writes, version, func(w recording.Write, v uint64) int { return cmp.Compare(w.Version, v) })
	if i > 0 && c.writes[i-1].Version != 0 {
		when.from = c.writes[i-1].Sent
	}
	if at, ok := c.acks.reaching(version); ok {
		when.to = at
	}
	return when
}

func seconds(t micros) float64 { return t.Duration().Seconds() }
