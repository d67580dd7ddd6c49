package kafka

import (
	"testing"

	"github.com/tidemark/tidemark/internal/testkit"
)

// The table went back from offset 100. The first leader then returned, and the table read its epoch up to 150, and a later one up to 170.
func TestAThirdElectionRepeatsNoRecordOfTheFirstLeader(t *testing.T) {
	const first, later Epoch = 1, 3
	span := Span{From: Position{170, later}, left: Position{100, first}}
	testkit.KnownBug(t, "the table goes back to where it first left that epoch, and reads records again", span.partedFrom(Position{130, first}).Offset < 130)
}
