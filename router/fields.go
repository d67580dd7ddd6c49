package router

import (
	"slices"

	"github.com/go-faster/jx"

	"github.com/tidemark/tidemark/internal/protocol/datawire"
	"github.com/tidemark/tidemark/internal/query/merge"
)

// content is what a run has found, for an answer.
//
// The answer's result and plan are its fields. They are written before the verdict, since
// that takes a while and the verdict must be as late as possible.
type content struct {
	total    datawire.Sums
	failures []failure
	// The fields are the pieces in spilt, followed by fields.
	spilt  [][]byte
	fields jx.Writer
	table  *merge.Table // the merged rows, if they are wanted as Arrow and so are not a field
	route  *routeWriter // takes the place of spilt, if it is set
}

func (c *content) reset() { *c = content{fields: jx.Writer{Buf: emptied(c.fields.Buf)}} }

// spill sets aside what has been written of a long plan, once there is enough, and
// reports whether the budget had room for it. Growing one buffer to the whole would make
// five times its size in garbage, all before the budget had been asked.
func (j *job) spill() bool {
	piece := j.fields.Buf
	if len(piece) <= largeResults {
		return true
	}
	if j.route != nil {
		return j.route.send(j)
	}
	if len(piece) > 16*largeResults {
		j.fields.Buf = nil // One server's list is not worth copying.
	} else {
		piece = slices.Clone(piece)
		j.fields.Buf = j.fields.Buf[:0]
	}
	j.spilt = append(j.spilt, piece)
	return j.reserve(cap(piece))
}

// replySize returns the memory that the fields will hold until the client has read them.
func (c *content) replySize() int {
	size := len(c.fields.Buf)
	if c.lendsFields() {
		size = cap(c.fields.Buf)
	}
	for _, piece := range c.spilt {
		size += cap(piece)
	}
	if c.table != nil {
		size = 2*size + cap(c.table.Rest) // The fields are copied into its schema.
	}
	return size
}

// lendsFields reports whether the fields are too long to copy on the loop.
func (c *content) lendsFields() bool { return len(c.spilt) > 0 || len(c.fields.Buf) > largeResults }

func (c *content) dropFields() { c.spilt, c.table, c.fields.Buf = nil, nil, emptied(c.fields.Buf) }
