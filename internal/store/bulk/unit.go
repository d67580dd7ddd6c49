package bulk

import (
	"encoding/json"
	"slices"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/store/ops"
	"github.com/tidemark/tidemark/internal/store/write/intake"
)

// undoOp is one op of a revert.
type undoOp struct {
	kind    client.OpKind
	encoded []byte
	name    string        // Of what it undoes, as in [client.Reverted.KeptNames].
	was     *ops.Identity // For a put.
	table   string        // For a put or a drop.
	moves   bool          // It is a put of the data that the name has now.
	returns bool          // It is a put of a name that is not in use.
	// renumbers marks a put that gives a name a partition which its present data does not have.
	renumbers bool
	// relabels marks a move that gives a segment another partition or range, which some settings must be ready for.
	relabels bool
	// lifts marks settings that end a table's requirement of a zone or a tier.
	lifts bool
	// uncounted marks an op that undoes nothing by itself.
	uncounted bool
	// strict marks a move in a strict table, and widen is its first pass, if it needs one.
	strict bool
	widen  *undoOp
}

func undoWith(op client.Op) undoOp {
	name := "table " + op.Table
	if op.Name != "" {
		name = op.Table + "/" + op.Name
	} else if op.Server != "" {
		name = "server " + op.Server
	}
	return undoOp{kind: op.Op, name: name, table: op.Table, encoded: encode(op)}
}

// unit is ops that must take effect in one version, in order of table.
type unit []undoOp

func (u unit) bytes() (n int) {
	for _, op := range u {
		n += len(op.encoded) + 1 + intake.IdentityBytes
	}
	return n
}

func (u unit) hasStrictMove() bool {
	return slices.ContainsFunc(u, func(op undoOp) bool { return op.strict })
}

// addTo adds the unit's ops to a change.
func (u unit) addTo(p *part) {
	for len(u) > 0 {
		end := slices.IndexFunc(u, func(op undoOp) bool { return op.table != u[0].table })
		if end < 0 {
			end = len(u)
		}
		u[:end].addTableTo(p)
		u = u[end:]
	}
}

// addTableTo adds ops of one table. Segments that take the place of others go
// as a replace, since only that op lets the store see whether the last copy of the
// rows would be given up.
func (u unit) addTableTo(p *part) {
	isDrop := func(op undoOp) bool { return op.kind == client.OpDrop }
	swaps := slices.ContainsFunc(u, isDrop) && slices.ContainsFunc(u, func(op undoOp) bool { return op.returns })
	replace := client.Op{Op: client.OpReplace}
	var replaceWas []ops.Identity
	for _, op := range u {
		if !swaps || (!isDrop(op) && !op.returns) {
			p.ops = append(p.ops, op.encoded)
			if op.was != nil {
				p.was = append(p.was, *op.was)
			}
			continue
		}
		var line client.Segment
		_ = json.Unmarshal(op.encoded, &line) // It was encoded from one.
		replace.Table = line.Table
		line.Table = ""
		if isDrop(op) {
			replace.Drop = append(replace.Drop, line.Name)
		} else {
			replace.Add = append(replace.Add, line)
			replaceWas = append(replaceWas, *op.was)
		}
	}
	if swaps {
		p.ops = append(p.ops, encode(replace))
		p.was = append(p.was, replaceWas...)
	}
}
