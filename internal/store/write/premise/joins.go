package premise

import (
	"strconv"

	"github.com/tidemark/tidemark/placement"
)

// Two tables may have shared rows until they became halves. So the store records when that was.

func factJoined(table string) string { return "joined/" + table }

// JoinFact returns the record that a version joined or converted a hybrid table. Version 0 ends it.
func JoinFact(table string, version uint64) placement.Fact {
	if version == 0 {
		return placement.Fact{Key: factJoined(table)}
	}
	return placement.Fact{Key: factJoined(table), Value: strconv.FormatUint(version, 10)}
}

// LastJoin returns that version, or 0 if there is none on record.
func LastJoin(s *placement.Snapshot, table string) uint64 {
	version, _ := strconv.ParseUint(s.Fact(factJoined(table)), 10, 64)
	return version
}
