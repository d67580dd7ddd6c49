package sequencer_test

import (
	"maps"
	"testing"
	"testing/synctest"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestARevertUndoesOrNamesADialectAndADate(t *testing.T) {
	for _, op := range []string{`{"op":"` + string(client.OpSQLDialect) + `","to":"duckdb"}`, `{"op":"date","to":"1999-01-01T00:00:00Z"}`} {
		synctest.Test(t, func(t *testing.T) {
			s := newStore(t, change(add("t", "day", 1)), change(op))
			facts := func() map[string]string {
				_, head := s.History.Head()
				return maps.Collect(head.Facts(""))
			}
			set := facts()
			done, err := s.Revert(t.Context(), client.Revert{From: s.base, To: s.base})
			testkit.KnownBug(t, "a revert passes over an op that sets only a fact", err == nil && done.Kept == 0 && maps.Equal(facts(), set))
		})
	}
}
