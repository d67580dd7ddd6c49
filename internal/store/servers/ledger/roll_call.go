package ledger

import "github.com/tidemark/tidemark/placement"

const rollCallKey = Prefix + "roll_call"

// RollCall says why the store awaits an operator's word that every server has run with its own volume. A restore
// or the upgrade leaves it only the servers' reports to go by, and those say nothing of a volume that is away.
type RollCall string

// Until the roll call, any segment may be the successor of a copy on any server.
const (
	NotDue       RollCall = ""
	SinceUpgrade RollCall = "upgrade"
	// SinceRestore also says that a server with a new name and a new folder may be one that the store has forgotten.
	SinceRestore RollCall = "restore"
)

// RollCallOf returns the one that is due.
func RollCallOf(s *placement.Snapshot) RollCall { return RollCall(s.Fact(rollCallKey)) }

// Fact returns what records it.
func (c RollCall) Fact() placement.Fact { return placement.Fact{Key: rollCallKey, Value: string(c)} }
