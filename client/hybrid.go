package client

import "strconv"

// The ops by which a writer says what a hybrid table's history has. Table is the hybrid table.
const (
	// OpCover takes Table, From and To, and moves the boundary of a table that hands over by time. The
	// times are epoch milliseconds or RFC 3339. From is the present boundary, or empty if there is none yet.
	OpCover OpKind = "cover"
	// OpBackfill takes Table, which hands over by segments. It says that the live half has no row of the history that the change adds.
	OpBackfill OpKind = "backfill"
)

// Cover returns the op which says that a hybrid table's history has every row from one time to another, in
// epoch milliseconds. With equal times it says that the history which the change adds is not complete yet.
func Cover(table string, from, to int64) Op {
	return Op{Op: OpCover, Segment: Segment{Table: table}, From: strconv.FormatInt(from, 10), To: strconv.FormatInt(to, 10)}
}
