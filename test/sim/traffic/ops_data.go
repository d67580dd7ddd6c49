package traffic

import (
	"reflect"
	"slices"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/test/sim/model"
)

// rewritten suits the segments that may be compacted or split.
var rewritten = sealedIn(files, batch, stream, salesLive, salesHistory, tripsLive, tripsHistory)

func (c *caller) adding() *edit {
	data := c.NewData(pick(c, []string{files, batch}), c.newName(), 2+c.IntN(3))
	return &edit{Intent: model.Intent{Brings: data.Rows}, lines: []client.Segment{c.line(data, nil)}}
}

func (c *caller) dropping() *edit {
	return c.editOne(sealedIn(files, batch, stream, tripsHistory), func(s segment, e *edit) { e.Deletes = s.data.Rows })
}

// successor describes a new file with rows of s. In the table that allows it, it may take the name of s.
func (c *caller) successor(s segment, rows []*model.Row, mayKeepName bool) client.Segment {
	name := c.newName()
	if mayKeepName && s.Table == batch && c.oneIn(2) {
		name = s.Name
	}
	return c.line(c.model.Seal(s.Table, name, rows), s.Partition)
}

func (c *caller) compacting() *edit {
	return c.editOne(rewritten, func(s segment, e *edit) {
		rows := s.data.Rows
		others := c.segments(func(o segment) bool {
			return sealedIn(s.Table)(o) && o.Name != s.Name && reflect.DeepEqual(o.Partition, s.Partition)
		})
		if len(others) > 0 {
			e.old, rows = append(e.old, others[0].data), slices.Concat(rows, others[0].data.Rows)
		}
		e.lines = append(e.lines, c.successor(s, rows, true))
	})
}

func (c *caller) splitting() *edit {
	splits := func(s segment) bool { return rewritten(s) && len(s.data.Rows) > 1 }
	return c.editOne(splits, func(s segment, e *edit) {
		half := len(s.data.Rows) / 2
		e.lines = append(e.lines, c.successor(s, s.data.Rows[:half], true), c.successor(s, s.data.Rows[half:], false))
	})
}

// refreshing gives a name other data: the same rows in a new file or from a new consumer, and perhaps one more.
func (c *caller) refreshing() *edit {
	return c.editOne(pick(c, []func(segment) bool{anySegment, growing, sealedIn(batch)}), func(s segment, e *edit) {
		write := c.model.Seal
		if s.Growing {
			write = c.model.Grow
		}
		if s.Table == batch {
			e.Brings = c.newRows(batch, c.IntN(2))
		}
		line := c.line(write(s.Table, s.Name, slices.Concat(s.data.Rows, e.Brings)), s.Partition)
		if s.Table != batch {
			line.Start, line.End = s.Start, s.End
		}
		e.lines = append(e.lines, line)
	})
}

// committing cuts some seconds back, so that the successor has rows to catch up on.
func (c *caller) committing() *edit {
	at := time.Now().Add(-c.upTo(15 * time.Second))
	return c.editOne(func(s segment) bool { return s.Growing && s.data.Rows[0].Entered.Before(at) }, func(s segment, e *edit) {
		sealed, next := c.Cut(s.data, at)
		e.lines = append(e.lines, c.line(sealed, s.Partition), c.line(next, s.Partition))
	})
}

// rebuild replaces a segment by all that the source has for its time, some while after it read the table.
// Another file of that time has been added meanwhile, so the store must refuse, or its row would count twice.
func (c *caller) rebuild() error {
	return c.withOne(sealedIn(files), func(s segment) error {
		extra := c.model.Seal(files, c.newName(), []*model.Row{c.model.NewRow(files, s.data.Rows[0].Time)})
		intent := model.Intent{Brings: extra.Rows}
		if err := c.send(intent, client.Op{Op: client.OpAdd, Segment: c.line(extra, nil)}); err != nil {
			return err
		}
		time.Sleep(c.upTo(8 * time.Second))
		op := Replace([]*model.Data{s.data}, c.successor(s, slices.Concat(s.data.Rows, extra.Rows), false))
		op.UnchangedSince = new(c.read.Version)
		return c.send(intent, op)
	})
}

// collide adds under a name that is taken, and then frees it. A late attempt at the refused add must not commit.
func (c *caller) collide() error {
	return c.withOne(sealedIn(batch), func(s segment) error {
		if _, err := c.Add(batch, s.Name, c.someServers()...); !refused(err) {
			return err
		}
		return c.send(model.Intent{Deletes: s.data.Rows}, On(client.OpDrop, s.data))
	})
}
