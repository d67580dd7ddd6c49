package ledger

import (
	"strconv"

	"github.com/tidemark/tidemark/placement"
)

const accountPrefix = Prefix + "account/"

// Account says that the listing and the ledger have every copy that a server keeps. A server
// with none may keep anything, as each may after a restore or an upgrade until it has reported.
type Account struct {
	// Epoch is the one in which the server reported. A restore may undo any entry, so it voids the account.
	Epoch uint64 `json:"epoch"`
	// Orphans says that some of the server's entries are orphans.
	Orphans bool    `json:"orphans,omitempty"`
	InDoubt InDoubt `json:"in_doubt,omitzero"`
}

// InDoubt sums up the copies that a server keeps in case the store has forgotten their commit, and whose data is not listed.
// They have no entries, since nothing is known of what came of them.
type InDoubt struct {
	Count int `json:"count"`
	First Ref `json:"first,omitzero"` // Zero if the server could describe none.
}

func accountKey(server placement.ServerID) string {
	return accountPrefix + strconv.FormatUint(uint64(server), 10)
}

// AccountOf returns a server's account, if it has one.
func AccountOf(s *placement.Snapshot, server placement.ServerID) (_ Account, given bool) {
	text := s.Fact(accountKey(server))
	return decode[Account](text), text != ""
}

// Accounted reports whether a server has an account.
func Accounted(s *placement.Snapshot, server placement.ServerID) bool {
	return s.Fact(accountKey(server)) != ""
}

// WithoutOrphans reports whether a server has an account, and no orphan.
func WithoutOrphans(s *placement.Snapshot, server placement.ServerID) bool {
	account, given := AccountOf(s, server)
	return given && !account.Orphans
}

// Of returns the fact that gives a server this account.
func (a Account) Of(server placement.ServerID) placement.Fact {
	return placement.Fact{Key: accountKey(server), Value: encode(a)}
}

// Doubt returns the fact that takes a server's account away.
func Doubt(server placement.ServerID) placement.Fact { return placement.Fact{Key: accountKey(server)} }

// EnterEpoch returns the facts with which a term begins. They void the accounts of every other epoch.
func EnterEpoch(s *placement.Snapshot, epoch uint64) (facts []placement.Fact) {
	for key, value := range s.Facts(accountPrefix) {
		if key != takeoverKey && decode[Account](value).Epoch != epoch {
			facts = append(facts, placement.Fact{Key: key})
		}
	}
	return append(facts, takeOver(s)...)
}
