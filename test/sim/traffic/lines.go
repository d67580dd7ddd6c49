package traffic

import (
	"cmp"
	"slices"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/test/sim/model"
)

// Line describes data in full.
func Line(d *model.Data, servers ...string) client.Segment {
	line := client.Segment{Table: d.Table, Name: d.Name, URI: d.URI, Content: d.URI, Growing: d.Growing, Replicas: servers}
	if !d.Growing && len(d.Rows) > 0 {
		byTime := func(a, b *model.Row) int { return cmp.Compare(a.Time, b.Time) }
		line.Start, line.End = new(slices.MinFunc(d.Rows, byTime).Time), new(slices.MaxFunc(d.Rows, byTime).Time+1)
		line.Rows = int64(len(d.Rows))
	}
	return line
}

// On returns an op on the segment that has some data.
func On(kind client.OpKind, d *model.Data) client.Op {
	return client.Op{Op: kind, Segment: client.Segment{Table: d.Table, Name: d.Name}}
}

// Move returns a move op.
func Move(d *model.Data, from, to string) client.Op {
	op := On(client.OpMove, d)
	op.From, op.To = from, to
	return op
}

// Replace returns a replace op.
func Replace(old []*model.Data, lines ...client.Segment) client.Op {
	op := client.Op{Op: client.OpReplace, Segment: client.Segment{Table: old[0].Table}}
	for _, d := range old {
		op.Drop = append(op.Drop, d.Name)
	}
	for _, line := range lines {
		line.Table = ""
		op.Add = append(op.Add, line)
	}
	return op
}

// Set returns a table op.
func Set(table string, settings map[string]string) client.Op {
	return client.Op{Op: client.OpTable, Segment: client.Segment{Table: table}, Settings: settings}
}
