package traffic

import (
	"slices"
	"strings"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/test/sim/model"
)

// fillerLines, each padded to 2 KiB, make an import too large for one change, so that it is staged and switched in.
const fillerLines = 520

func (c *caller) importFresh() error { return c.importEdited(0) }

func (c *caller) importLarge() error { return c.importEdited(fillerLines) }

func (c *caller) importStale() error {
	c.read = pick(c, c.exports[max(0, len(c.exports)-1<<c.IntN(6)-1):])
	return c.importEdited(0)
}

// importEdited makes one edit, or none, in the export of its table or of all, and imports that.
func (c *caller) importEdited(filler int) error {
	e := pick(c, []func() *edit{c.adding, c.dropping, c.compacting, c.splitting, c.splitting, c.refreshing, c.committing, c.moving})()
	if e == nil {
		return errNoChoice
	}
	table, whole := e.table(), c.oneIn(4)
	file := File{Version: c.read.Version}
	for _, line := range c.read.Lines {
		if (whole || line.Table == table) && !slices.Contains(e.old, c.model.Open(line.URI)) {
			file.Lines = append(file.Lines, line)
		}
	}
	for _, line := range e.lines {
		file.Lines = append(file.Lines, client.ExportLine{Segment: line, SwitchedOff: len(line.Offline) > 0 && c.oneIn(2)})
	}
	if !slices.ContainsFunc(file.Lines, func(line client.ExportLine) bool { return line.Table == table }) {
		return errNoChoice // A file cannot prune a table that it does not name.
	}
	if filler > 0 {
		if table != files && table != batch && table != stream {
			return errNoChoice
		}
		defer c.pad(&file, table, filler)()
	}
	return sendAndKeep(c.Import(e.Intent, file, e.freesAName() || c.oneIn(2)), &c.jobs)
}

// pad adds empty segments to a file, and returns what drops them again, so that later reads stay cheap.
func (c *caller) pad(file *File, table string, lines int) (drop func()) {
	padding, server := "#"+strings.Repeat("x", 1000), pick(c, c.servers)
	var drops []client.Op
	for range lines {
		data := c.model.Seal(table, c.newName(), nil)
		line := Line(data, server)
		line.URI, line.Content = line.URI+padding, line.Content+padding
		file.Lines = append(file.Lines, client.ExportLine{Segment: line})
		drops = append(drops, On(client.OpDrop, data))
	}
	return func() {
		if c.oneIn(3) {
			_ = c.revertOf(c.model.Head(), c.model.Head())
		}
		_, _ = c.Apply(model.Intent{}, drops...) // It is refused if they never came.
	}
}

func (c *caller) moving() *edit {
	return c.editOne(c.toMove(), func(s segment, e *edit) {
		s.Replicas, s.Offline = c.someServers(), nil
		e.lines = append(e.lines, s.Segment)
	})
}

func (e *edit) table() string {
	if len(e.old) > 0 {
		return e.old[0].Table
	}
	return e.lines[0].Table
}

// freesAName reports whether the edit needs an import to prune.
func (e *edit) freesAName() bool {
	return slices.ContainsFunc(e.old, func(d *model.Data) bool {
		return !slices.ContainsFunc(e.lines, func(line client.Segment) bool { return line.Name == d.Name })
	})
}

// revert undoes one version or a few, mostly recent ones.
func (c *caller) revert() error {
	back := c.Uint64N(1 << c.IntN(6))
	length := c.Uint64N(1 << c.IntN(4))
	if c.read.Version <= c.made+back+length {
		return errNoChoice
	}
	return c.revertOf(c.read.Version-back-length, c.read.Version-back)
}

func (c *caller) revertOf(from, to uint64) error { return sendAndKeep(c.Revert(from, to), &c.jobs) }
